package main

import (
	"context"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"granary/internal/clock"
)

// The kinds of fault.
const (
	throttled    = "slow"
	busy         = "busy"
	paused       = "paused"
	dead         = "dead"
	added        = "added"
	leaderKilled = "leader"
	slowLeader   = "slow-leader"
	missed       = "missed"
	crashed      = "crash"
	gatewayDown  = "gateway"
	churn        = "churn"

	alone   = "alone"
	late    = "late"
	saving  = "state"
	resumes = "resume"
)

var labKinds = []string{alone, late, saving, resumes}

var faultKinds = slices.Concat([]string{crashed, gatewayDown, churn}, labKinds, []string{throttled, busy, paused, dead, added, leaderKilled, slowLeader, missed})

// schedule holds the kinds of fault by step.
type schedule map[int][]string

func (f *schedule) UnmarshalText(text []byte) error {
	*f = schedule{}
	for _, fault := range strings.FieldsFunc(string(text), func(r rune) bool { return r == ',' }) {
		steps, kind, _ := strings.Cut(fault, ":")
		from, to, isRange := strings.Cut(steps, "-")
		if !isRange {
			to = from
		}
		first, _ := strconv.Atoi(from) // 0 is refused below
		last, _ := strconv.Atoi(to)
		if first < 1 || last < first || last > 1e6 || !slices.Contains(faultKinds, kind) {
			return fmt.Errorf("%q is not like 7:dead or 3-5:slow. The kinds are %s", fault, strings.Join(faultKinds, ", "))
		}
		for step := first; step <= last; step++ {
			(*f)[step] = append((*f)[step], kind)
		}
	}
	return nil
}

func (f schedule) has(step int, kind string) bool { return slices.Contains(f[step], kind) }

// first is the first step with that fault, or 0.
func (f schedule) first(kind string) (first int) {
	for step := range f {
		if f.has(step, kind) && (first == 0 || step < first) {
			first = step
		}
	}
	return first
}

// ofHub lists what befalls the hub in a step.
func (f schedule) ofHub(step int) []string {
	return slices.DeleteFunc(slices.Clone(f[step]), func(kind string) bool { return kind == missed })
}

// sleeps reports whether this is the server that is stopped during an episode. Having missed some steps, it sleeps
// through the next too, so that its catching up is timed alone.
func (c *scaleCmd) sleeps(s seat, e episode) bool {
	return c.lags(s) && e.Kind == oneStep && (c.Faults.has(e.Version, missed) || c.Faults.has(e.Version-1, missed))
}

func (c *scaleCmd) lags(s seat) bool { return s == seat{"server", c.Servers - 1} }

const (
	strikeAfter  = 200 * time.Millisecond // from the start of a push, so that calls are under way
	longestPause = 40 * time.Second
	// A slow stager runs for one such slice in three, and a slow leader for one in five.
	slowSlice = 10 * time.Millisecond
)

// suffer puts this place through its faults of a step that has just begun, until ctx ends. Those that strike do so after that time.
func (p *place) suffer(ctx context.Context, step int, leads bool, after time.Duration) {
	var all sync.WaitGroup
	defer all.Wait()
	on := func(kind string, victim bool, fault func()) {
		if victim && p.Faults.has(step, kind) {
			all.Go(fault)
		}
	}
	strike := func(signal syscall.Signal) {
		time.Sleep(after)
		p.probe.signal(signal)
	}
	on(leaderKilled, leads, func() { strike(syscall.SIGKILL) })
	on(crashed, p.seat == seat{"stager", 0}, func() { strike(syscall.SIGKILL) })
	on(gatewayDown, p.seat == seat{"gateway", p.Gateways - 1}, func() { strike(syscall.SIGKILL) })
	on(dead, p.seat == seat{"stager", 2}, func() {
		time.Sleep(after)
		p.stopNodes()
	})
	troubled := p.seat == seat{"stager", 1}
	on(paused, troubled, func() {
		strike(syscall.SIGSTOP)
		clock.Sleep(ctx, longestPause)
		p.probe.signal(syscall.SIGCONT)
	})
	throttle := func(stoppedFor time.Duration) {
		for ctx.Err() == nil {
			p.probe.signal(syscall.SIGSTOP)
			time.Sleep(stoppedFor)
			p.probe.signal(syscall.SIGCONT)
			time.Sleep(slowSlice)
		}
	}
	on(throttled, troubled, func() { throttle(2 * slowSlice) })
	on(slowLeader, leads, func() { throttle(4 * slowSlice) })
	for range 2 * runtime.NumCPU() {
		on(busy, troubled, func() {
			loop := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
			loop.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			_ = loop.Run() // it reports the kill
		})
	}
}
