package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"granary/internal/clock"
	"granary/internal/dev/up"
)

// place is one machine's part in a run.
type place struct {
	*scaleCmd
	seat
	index int
	hub   *deployCmd
	probe *probe
	ops   string // where its node or client serves metrics and profiles

	nodes     sync.WaitGroup
	stopNodes func()
	fail      func(error)

	port    int // for the peers of the first client. The next is for profiles.
	clients []*client

	// open is the account of the episode that is under way or last was. recording ends once it has its profile.
	open      *account
	recording sync.WaitGroup
	counted   counters // when that episode began
	logRead   int64
}

// machine is what a place has to work with.
type machine struct {
	seat
	Site            string
	Cores           int
	Floors          map[string]float64 // in CPU seconds for each GB
	RoundTrip, Link float64            // in seconds and in bytes a second; 0 if they were not measured
}

// account is what a place spent on an episode. The samples cover the episode, and the counts go on until the next
// begins, so that they include the work that the hub puts off.
type account struct {
	counters
	Leads   bool
	Samples []sample
	Stacks  []stacks
	Bundles []float64 `json:",omitempty"` // the seconds of a gateway's requests that brought a patch
	Profile []byte    `json:",omitempty"`
	Copies  []copyOf  `json:",omitempty"` // what was pulled, afterwards
}

func (c *scaleCmd) newPlace(index int) *place {
	p := &place{scaleCmd: c, seat: c.seatOf(index), index: index, hub: c.deployment(index), stopNodes: func() {}}
	p.probe = newProbe(c.shared, p.Role == "stager" || p.Role == "gateway")
	p.hub.Dir, p.hub.started = filepath.Join(c.Dir, p.String()), p.probe.watch
	p.hub.confine = p.confine
	if p.Role == "stager" {
		p.hub.Dir = filepath.Join(c.RAM, p.String())
	}
	if p.Role == "stager" && c.shared {
		p.hub.env = []string{fmt.Sprint("GOMAXPROCS=", p.cores())}
	}
	if p.Role != "hosts" {
		p.hub.logs = c.Dir
	}
	nodes := p.hub.plan()
	if i := slices.IndexFunc(nodes, func(n plannedNode) bool { return n.machine == index }); i < 0 {
		p.port = nodes[len(nodes)-1].port + 3 + 2*index
		p.ops = fmt.Sprint("http://127.0.0.1:", p.port+1)
	} else if p.Role != "hosts" {
		p.ops = nodes[i].Ops
	}
	return p
}

func (p *place) cores() int {
	cores := runtime.NumCPU()
	if p.pins() {
		cores = labCores[p.Role].count()
	}
	if p.shared && p.Role == "stager" && p.StagerCores > 0 {
		return min(cores, p.StagerCores)
	}
	return cores
}

func (p *place) meet(ctx context.Context, meeting string, w word) (cue, error) {
	w.Index, w.Meeting = p.index, meeting
	return meet(ctx, p.chairURL(), p.Secret, w)
}

// run tells machine 0 of a failure, which ends the run everywhere.
func (p *place) run(ctx context.Context, floors map[string]float64) error {
	ctx, p.fail = context.WithCancelCause(ctx)
	err := p.takePart(ctx, floors)
	if err != nil {
		err = fmt.Errorf("%s: %w", p.seat, errors.Join(context.Cause(ctx), err))
		telling, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		_, _ = p.meet(telling, "", word{Failure: err.Error()}) // machine 0 may have gone first
	}
	p.fail(nil)
	p.nodes.Wait()
	for _, c := range p.clients {
		c.stopFollowing()
	}
	return err
}

func (p *place) takePart(ctx context.Context, floors map[string]float64) error {
	seed, err := p.introduce(ctx, &machine{seat: p.seat, Site: p.site(), Cores: p.cores(), Floors: floors})
	if err != nil {
		return err
	}
	if p.isClient() {
		err = p.join(ctx, seed)
	} else if !p.isSpare() {
		p.startNodes(ctx)
	}
	for _, e := range p.episodes() {
		if err == nil {
			err = p.goThrough(ctx, e)
		}
	}
	return err
}

func (p *place) isClient() bool { return p.index < p.clientPlaces() }
func (p *place) isSpare() bool  { return p.Role == "stager" && p.Number >= p.Stagers }

func (p *place) site() string {
	if p.shared && p.Role == "server" {
		return p.away().String()
	}
	return p.Site
}

func (p *place) away() time.Duration { return p.Away[p.Number%len(p.Away)] }

// introduce tells machine 0 about this machine and its link, and returns the run's seed.
func (p *place) introduce(ctx context.Context, m *machine) (uint64, error) {
	waiting, cancel := context.WithTimeout(ctx, p.Patience)
	defer cancel()
	hello, err := p.meet(waiting, meetHello, word{Machine: m})
	if turn := slices.Index(hello.Probers, p.index); turn >= 0 {
		clock.Sleep(ctx, time.Duration(turn)*(linkProbe+time.Second))
		m.RoundTrip, m.Link, err = measureLink(ctx, p.chairURL())
	} else if p.shared && p.Role == "server" {
		m.RoundTrip, m.Link = p.away().Seconds(), float64(p.Link)
	}
	if err == nil {
		_, err = p.meet(ctx, meetLinks, word{Machine: m})
	}
	return hello.Seed, err
}

func (p *place) startNodes(ctx context.Context) {
	ctx, p.stopNodes = context.WithCancel(ctx)
	p.nodes.Go(func() {
		if err := p.hub.Run(ctx, &figures{}); err != nil {
			p.fail(err)
		}
	})
}

func (p *place) goThrough(ctx context.Context, e episode) error {
	if err := p.prepare(ctx, e); err != nil {
		return err
	}
	p.recording.Wait()
	if _, err := p.meet(ctx, meetReady, word{}); err != nil {
		return err
	}
	now := p.count()
	if p.open != nil {
		p.open.counters, p.open.Bundles = now.since(p.counted), p.bundleTimes()
	}
	begin, err := p.meet(ctx, meetAccount, word{Account: p.open})
	if err != nil || e.Kind == theEnd {
		return err
	}
	p.counted, p.open = now, &account{Leads: now.Metrics["granary_raft_leading"] == 1}
	ended, err := p.perform(ctx, e, begin)
	for _, c := range p.clients {
		if err == nil {
			err = c.noteCopy(ctx, ended.Commits[c.run.name])
		}
	}
	return err
}

// prepare does what is not timed.
func (p *place) prepare(ctx context.Context, e episode) error {
	if err := p.eachClient(func(c *client) error { return c.prepare(ctx, e) }); err != nil {
		return err
	}
	switch {
	case p.sleeps(p.seat, e):
		p.probe.signal(syscall.SIGSTOP)
	case p.isSpare() && e == episode{oneStep, p.Faults.first(added)}:
		p.startNodes(ctx)
		return clock.Retry(ctx, 300, clock.Steady(200*time.Millisecond), func() error { _, err := get(ctx, p.ops+"/readyz"); return err })
	}
	return nil
}

func (p *place) count() counters {
	c := p.probe.counters()
	if slices.Contains(hubRoles, p.Role) {
		c.Metrics = scrape(up.Node{Ops: p.ops})
	}
	return c
}

var loggedBundle = regexp.MustCompile(`path=\S+/patched/.* took=(\S+)`)

// bundleTimes reads what a gateway has logged since the last call. Its histogram is too coarse for a quantile.
func (p *place) bundleTimes() (times []float64) {
	log, err := os.Open(filepath.Join(p.Dir, p.String()+".log"))
	if err != nil {
		return nil
	}
	defer log.Close()
	text, _ := io.ReadAll(io.NewSectionReader(log, p.logRead, math.MaxInt32)) // the rest comes next time
	p.logRead += int64(len(text))
	for _, found := range loggedBundle.FindAllSubmatch(text, -1) {
		if took, err := time.ParseDuration(string(found[1])); err == nil {
			times = append(times, took.Seconds())
		}
	}
	return times
}

// perform does this place's work of an episode, if it has any. It takes samples until every place has done its own.
func (p *place) perform(ctx context.Context, e episode, begin cue) (ended cue, err error) {
	during, end := context.WithCancel(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer end()
	beside.Go(func() { p.open.Samples = p.probe.sampleUntil(during) })
	if p.ops != "" && e.Kind == oneStep {
		beside.Go(func() { p.open.Stacks = sampleStacks(during, p.ops, begin.Start) })
	}
	if p.Role != "saver" { // They begin earlier.
		clock.Sleep(ctx, time.Until(begin.Start))
	}
	profiled := e == episode{oneStep, p.ProfileStep} && (p.Number == 0 && p.Role != "control" && p.Role != "saver" && p.ops != "" || p.open.Leads)
	if profiled && p.Role != "rank" {
		url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", p.ops, math.Ceil(max(begin.Seconds, 1)))
		p.recording.Go(func() { p.open.Profile, _ = get(ctx, url) }) // an earlier release's server has none
	}
	if e.Kind == oneStep {
		beside.Go(func() { p.suffer(during, e.Version, p.open.Leads, p.peak(begin)) })
	}
	var mu sync.Mutex
	var works []*work
	if err := p.eachClient(func(c *client) error {
		done, err := c.perform(ctx, e, begin, profiled && c == p.clients[0])
		mu.Lock()
		defer mu.Unlock()
		if done != nil {
			done.Run, done.Place, works = c.run.name, p.index, append(works, done)
		}
		return err
	}); err != nil {
		return ended, err
	}
	if profiled && p.Role == "rank" {
		p.open.Profile, _ = os.ReadFile(p.profileFile()) // an earlier release writes none
	}
	return p.meet(ctx, meetDone, word{Works: works})
}
