package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"granary/internal/clock"
)

// probe asks the kernel what a place's processes and its machine have spent.
type probe struct {
	shared  bool // other places have this machine too, so only the processes' figures say anything
	sockets bool // add up what the processes' connections send

	mu   sync.Mutex
	live []*os.Process
	cpu  map[*os.Process]float64 // when each was last seen
	sent map[string]float64      // likewise, by socket
}

func newProbe(shared, countSent bool) *probe {
	return &probe{shared: shared, sockets: shared && countSent, cpu: map[*os.Process]float64{}, sent: map[string]float64{}}
}

func (p *probe) watch(process *os.Process) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.live = append(p.live, process)
}

// ended notes all the processor time of a process that has been waited for.
func (p *probe) ended(cmd *exec.Cmd) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cpu[cmd.Process] = (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
}

// signal sends a signal to the processes, and forgets those that have ended.
func (p *probe) signal(signal syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	live := p.live[:0]
	for _, process := range p.live {
		if process.Signal(signal) == nil {
			live = append(live, process)
		}
	}
	p.live = live
}

// sample is running totals, in seconds and bytes.
type sample struct {
	At                      time.Time
	Own                     float64 // the processes' time
	Busy, Stolen, All, Disk float64 // the time of all cores together, and the time that the busiest disk worked
	Sent                    float64
}

func (p *probe) sample() sample {
	p.signal(0)
	p.mu.Lock()
	defer p.mu.Unlock()
	s := sample{At: time.Now()}
	for _, process := range p.live {
		p.cpu[process] = max(p.cpu[process], cpuSeconds(process.Pid))
		if p.sockets {
			maps.Copy(p.sent, sentBySocket(process.Pid))
		}
	}
	s.Own, s.Sent = total(p.cpu), total(p.sent)
	if !p.shared {
		s.addMachine()
	}
	return s
}

func total[K comparable](values map[K]float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// addMachine leaves at 0 what the kernel does not tell. A tunnel's bytes cross two interfaces, so only the busiest counts.
func (s *sample) addMachine() {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	c := stat.CPUTotal
	s.Busy, s.Stolen = c.User+c.Nice+c.System+c.IRQ+c.SoftIRQ, c.Steal
	s.All = s.Busy + s.Stolen + c.Idle + c.Iowait
	links, _ := proc.NetDev()
	for name, link := range links {
		if name != "lo" {
			s.Sent = max(s.Sent, float64(link.TxBytes))
		}
	}
	block, _ := blockdevice.NewDefaultFS()
	disks, _ := block.ProcDiskstats()
	for _, disk := range disks {
		s.Disk = max(s.Disk, float64(disk.IOsTotalTicks)/1000)
	}
}

// sentBySocket returns what each of a child's open TCP connections has sent. That covers every route of every release.
func sentBySocket(pid int) map[string]float64 {
	sent := map[string]float64{}
	child, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return sent
	}
	defer unix.Close(child)
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	open, _ := os.ReadDir(dir) // the child has ended
	for _, entry := range open {
		name, _ := os.Readlink(dir + entry.Name()) // it has just been closed
		number, _ := strconv.Atoi(entry.Name())
		if !strings.HasPrefix(name, "socket:") {
			continue
		}
		socket, err := unix.PidfdGetfd(child, number, 0)
		if err != nil {
			continue
		}
		var stat unix.Stat_t // The number may have gone to another socket by now.
		if info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && unix.Fstat(socket, &stat) == nil {
			sent[fmt.Sprint(stat.Ino)] = float64(info.Bytes_sent - info.Bytes_retrans)
		}
		unix.Close(socket)
	}
	return sent
}

func (p *probe) sampleUntil(ctx context.Context) (all []sample) {
	// A long episode is sampled less often, so that its record stays small.
	for began := time.Now(); ctx.Err() == nil; clock.Sleep(ctx, max(100*time.Millisecond, time.Since(began)/150)) {
		all = append(all, p.sample())
	}
	return append(all, p.sample())
}

// counters is what a place's processes have spent, and what its node has counted.
type counters struct {
	CPU, Sent float64
	Metrics   series
}

func (p *probe) counters() counters {
	s := p.sample()
	return counters{CPU: s.Own, Sent: s.Sent}
}

// since leaves out histograms' buckets, and the metrics that have not changed. Those of a node that has restarted count from 0.
func (c counters) since(before counters) counters {
	const started = "process_start_time_seconds"
	if c.Metrics[started] != before.Metrics[started] {
		before.Metrics = nil
	}
	grown := counters{c.CPU - before.CPU, c.Sent - before.Sent, series{}}
	for name, value := range c.Metrics {
		wanted := strings.HasPrefix(name, "granary_") && !strings.Contains(name, "_bucket{")
		if more := value - before.Metrics[name]; wanted && more != 0 && math.Abs(more) < math.Inf(1) { // JSON has no NaN
			grown.Metrics[name] = more
		}
	}
	return grown
}

// stacks says how many more goroutines stood in each function, with its caller, than did before the episode.
type stacks struct {
	At    time.Time
	Where map[string]float64
}

const running = "(running, or in a system call)"

// sampleStacks looks about twice a second, and leaves out the times at which the process does not answer.
func sampleStacks(ctx context.Context, ops string, start time.Time) (all []stacks) {
	look := func() (map[string]float64, error) {
		text, err := get(ctx, ops+"/debug/pprof/goroutine?debug=1")
		return countStacks(string(text)), err
	}
	atRest, _ := look() // a rank has not started yet
	for clock.Sleep(ctx, time.Until(start)); ctx.Err() == nil; {
		clock.Sleep(ctx, 100*time.Millisecond+rand.N(700*time.Millisecond))
		at := time.Now()
		if where, err := look(); err == nil {
			for name := range where {
				where[name] -= atRest[name]
			}
			maps.DeleteFunc(where, func(_ string, more float64) bool { return more <= 0 })
			all = append(all, stacks{at, where})
		}
	}
	return all
}

// plumbing is the packages that do not tell what a goroutine waits for.
var plumbing = []string{"tlsrecord", "bulksend", "rpc", "clock", "parallel", "sim"}

// countStacks counts a profile's goroutines by the two innermost of Granary's functions.
func countStacks(profile string) map[string]float64 {
	type group struct {
		count      float64
		top, where string
	}
	var groups []group
	tops, parked := map[string]float64{}, ""
	_, profile, _ = strings.Cut(profile, "\n")
	for text := range strings.SplitSeq(profile, "\n\n") {
		var g group
		var ours []string
		_, _ = fmt.Sscanf(text, "%g @ %s", &g.count, &g.top) // the text after the last has no goroutines
		for line := range strings.Lines(text) {
			if fields := strings.Fields(line); len(fields) > 2 && len(ours) < 2 && strings.HasPrefix(fields[2], "granary/") {
				function, _, _ := strings.Cut(path.Base(fields[2]), "+0x")
				if in, _, _ := strings.Cut(function, "."); !slices.Contains(plumbing, in) {
					ours = append(ours, function)
				}
			}
		}
		g.where = strings.Join(ours, " < ")
		groups = append(groups, g)
		// The profile does not name the runtime's frames, but all that wait have the same address on top.
		tops[g.top] += g.count
		if tops[g.top] > tops[parked] {
			parked = g.top
		}
	}
	counts := map[string]float64{}
	for _, g := range groups {
		if g.where != "" && g.top == parked {
			counts[g.where] += g.count
		} else if g.where != "" {
			counts[running] += g.count
		}
	}
	return counts
}
