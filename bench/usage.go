package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"granary/internal/dev/sim"
	"granary/internal/rpc"
	"granary/test/cluster"
)

// hubRoles are the roles whose processor time and memory are reported. The hosts are left out, since they are other
// people's machines.
var hubRoles = []string{"gateway", "stager", "control"}

// usage is what a cluster has spent so far.
type usage struct {
	hostIn, hostOut int64
	stagerIn        int64
	cpu             map[string]float64 // seconds by role
}

func (t *target) usage() (usage, error) {
	u := usage{cpu: map[string]float64{}}
	if t.cluster == nil {
		return u, nil
	}
	for _, n := range t.cluster.Nodes("") {
		if !t.local {
			break
		}
		u.cpu[n.Role] += cpuSeconds(t.pid(n))
		if n.Role == "stager" && t.cluster.Alive(n.Name) {
			counted, err := t.counters(n)
			if err != nil {
				return u, err
			}
			u.stagerIn += counted.BytesIn
		}
	}
	t.counting.Lock()
	defer t.counting.Unlock()
	sum, _, err := t.cluster.Stats()
	u.hostIn = sum.BytesIn + t.killed.hostIn
	u.hostOut = sum.BytesOut + t.killed.hostOut
	return u, err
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
	t.counting.Lock()
	defer t.counting.Unlock()
	hosts := t.cluster.Nodes("host")
	counted, err := t.counters(hosts[slices.IndexFunc(hosts, func(n cluster.Node) bool { return n.Name == name })])
	if err != nil {
		return err
	}
	t.killed.hostIn += counted.BytesIn
	t.killed.hostOut += counted.BytesOut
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
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, rest, ok := strings.Cut(string(stat), ") ")
	if !ok {
		return 0
	}
	fields := strings.Fields(rest)
	user, _ := strconv.ParseFloat(fields[11], 64)
	system, _ := strconv.ParseFloat(fields[12], 64)
	return (user + system) / 100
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

func (t *target) peakMemory(out *figures) {
	if peaks := t.peaks(); peaks != nil {
		for _, role := range hubRoles {
			out.set(role+"_peak_gb", gb(peaks[role]))
		}
	}
}
