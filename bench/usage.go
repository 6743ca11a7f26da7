package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"granary/internal/dev/sim"
	"granary/internal/rpc"
	"granary/test/cluster"
)

// hubRoles are the roles whose processor time and memory are reported. The hosts are left out, since they are other
// people's machines.
var hubRoles = []string{"gateway", "stager", "control"}

// usage is what a cluster has spent so far. A figure that cannot be had from this cluster is NaN, or 0 if it is an integer.
type usage struct {
	hostIn, hostOut int64
	stagerIn        int64
	moved           float64            // bytes, between all nodes and clients
	cpu             map[string]float64 // seconds by role
	hubKernel       float64            // the seconds of the hub's roles that were spent in the kernel
	hubWritten      float64            // bytes that they wrote to disks, which leaves tmpfs out
}

func unknownCPU() map[string]float64 {
	return map[string]float64{"gateway": math.NaN(), "stager": math.NaN(), "control": math.NaN(), "host": math.NaN()}
}

func (t *target) usage() (usage, error) {
	u := usage{moved: t.movedBytes(), cpu: unknownCPU(), hubKernel: math.NaN(), hubWritten: math.NaN()}
	if t.cluster == nil {
		return u, nil
	}
	if t.local {
		t.countProcesses(&u)
	} else {
		for _, role := range hubRoles {
			u.cpu[role] = 0
			for _, n := range t.cluster.Nodes(role) {
				u.cpu[role] += scrape(n)["process_cpu_seconds_total"]
			}
		}
	}
	for _, n := range t.cluster.Nodes("stager") {
		counted, _ := t.counters(n) // a stager that is down counts as 0
		u.stagerIn += counted.BytesIn
	}
	t.hosts.mu.Lock()
	defer t.hosts.mu.Unlock()
	_, live, err := t.cluster.Stats()
	for _, h := range live {
		t.hosts.note(h.Name, h.BytesIn, h.BytesOut)
	}
	u.hostIn, u.hostOut = t.hosts.in, t.hosts.out
	return u, err
}

// countProcesses asks this machine's kernel about the nodes. One that has ended counts as 0.
func (t *target) countProcesses(u *usage) {
	const ticksPerSecond = 100
	u.cpu, u.hubKernel, u.hubWritten = map[string]float64{}, 0, 0
	for _, n := range t.cluster.Nodes("") {
		process, err := procfs.NewProc(t.pid(n))
		if err != nil {
			continue
		}
		stat, _ := process.Stat()
		u.cpu[n.Role] += stat.CPUTime()
		if n.Role != "host" {
			io, _ := process.IO()
			u.hubKernel += float64(stat.STime) / ticksPerSecond
			u.hubWritten += float64(io.WriteBytes)
		}
	}
}

// bytesOnHosts adds up the files in all hosts' folders, so it includes hosts that are restarting or lost.
func (t *target) bytesOnHosts() (total int64, err error) {
	for _, host := range t.cluster.Nodes("host") {
		err = errors.Join(err, filepath.Walk(host.Dir+"/", func(_ string, info fs.FileInfo, err error) error {
			if errors.Is(err, fs.ErrNotExist) {
				return nil // it has just been deleted or renamed
			}
			if err == nil && info.Mode().IsRegular() {
				total += info.Size()
			}
			return err
		}))
	}
	return total, err
}

// hostCounts adds up the bytes of pieces that hosts have moved, although each host counts from 0 when it restarts.
type hostCounts struct {
	mu      sync.Mutex
	last    map[string][2]int64
	in, out int64
}

func (c *hostCounts) note(host string, in, out int64) {
	last := c.last[host]
	if in < last[0] || out < last[1] {
		last = [2]int64{}
	}
	c.in, c.out = c.in+in-last[0], c.out+out-last[1]
	if c.last == nil {
		c.last = map[string][2]int64{}
	}
	c.last[host] = [2]int64{in, out}
}

func (t *target) pid(n cluster.Node) int {
	if cmd := t.replaced[n.Name]; cmd != nil {
		return cmd.Process.Pid
	}
	return n.PID
}

// counters asks one host or stager for the bytes of pieces that it has moved since it started.
func (t *target) counters(n cluster.Node) (sim.Stats, error) {
	_, secret, err := t.connectAsNode()
	if err != nil {
		return sim.Stats{}, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return sim.GetStats.Call(ctx, rpc.NewClient(secret, "bench"), rpc.Peer{Name: n.Name, URL: n.PeerURL}, struct{}{})
}

// killHost kills a host. It first saves the host's counters, which would be lost with it.
func (t *target) killHost(name string) error {
	t.hosts.mu.Lock()
	defer t.hosts.mu.Unlock()
	hosts := t.cluster.Nodes("host")
	counted, err := t.counters(hosts[slices.IndexFunc(hosts, func(n cluster.Node) bool { return n.Name == name })])
	if err != nil {
		return err
	}
	t.hosts.note(name, counted.BytesIn, counted.BytesOut)
	delete(t.hosts.last, name)
	return t.cluster.Kill(name)
}

// measureUsage runs job, and returns what the cluster used meanwhile.
func (t *target) measureUsage(job func() error) (usage, error) {
	before, err := t.usage()
	if err != nil {
		return usage{}, err
	}
	if err := job(); err != nil {
		return usage{}, err
	}
	u, err := t.usage()
	u.hostIn -= before.hostIn
	u.hostOut -= before.hostOut
	u.stagerIn -= before.stagerIn
	u.moved -= before.moved
	u.hubKernel -= before.hubKernel
	u.hubWritten -= before.hubWritten
	for role, s := range before.cpu {
		u.cpu[role] -= s
	}
	return u, err
}

func (u usage) hubCPU() (seconds float64) {
	for _, role := range hubRoles {
		seconds += u.cpu[role]
	}
	return seconds
}

// cpuSeconds is a process's user and system time, or 0 if it has ended.
func cpuSeconds(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return stat.CPUTime()
}

// peaks returns, for each role, the most memory that any of its nodes has had resident.
func (t *target) peaks() map[string]int64 {
	if !t.local {
		return nil
	}
	peaks := map[string]int64{}
	for _, role := range hubRoles {
		for _, n := range t.cluster.Nodes(role) {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", t.pid(n)))
			_, rest, _ := strings.Cut(string(status), "VmHWM:")
			var kB int64
			_, _ = fmt.Sscan(rest, &kB) // a node that has ended counts as 0
			peaks[role] = max(peaks[role], kB<<10)
		}
	}
	return peaks
}

func (s *samples) addPeaks(fleet string, t *target) {
	for role, bytes := range t.peaks() {
		s.add(fleet+"_"+role+"_peak_gb", gb(bytes))
	}
}

func (t *target) peakMemory(out *figures) {
	if peaks := t.peaks(); peaks != nil {
		for _, role := range hubRoles {
			out.set(role+"_peak_gb", gb(peaks[role]))
		}
	}
}
