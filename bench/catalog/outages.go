package main

import (
	"context"
	"os"
	"syscall"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/piece"
)

const signalTime = 5 * time.Millisecond // for a signal to land

// failOver kills or freezes the leader five times, and times the next command.
func (c *runCmd) failOver(ctx context.Context, leader int, signal syscall.Signal, note *notes) error {
	var pauses []int64
	for range 5 {
		start := time.Now()
		_ = c.controls.procs[leader].Process.Signal(signal)
		time.Sleep(signalTime)
		if _, err := remote.Do(ctx, c.catalog, storage.CloseAttempts{}); err != nil {
			return err
		}
		pauses = append(pauses, time.Since(start).Milliseconds())
		c.controls.kill(leader)
		c.controls.start(leader)
		leader, _ = c.controls.settle(ctx)
	}
	note.add("failover_ms=%v", pauses)
	return nil
}

// elect kills the leader, and times how long the next one takes until it can plan repairs.
func (c *runCmd) elect(ctx context.Context, leader int, note *notes) error {
	c.controls.kill(leader)
	if _, err := remote.Do(ctx, c.catalog, storage.CloseAttempts{}); err != nil {
		return err
	}
	note.lap("elected")
	c.awaitStatus(ctx, func(st leaderapi.Status) bool { return !st.Pending.Census })
	note.lap("census")
	c.controls.start(leader)
	return nil
}

func (c *runCmd) wipe(ctx context.Context, node int) error {
	c.controls.kill(node)
	err := os.RemoveAll(c.controls.nodeDir(node))
	c.controls.start(node)
	c.controls.settle(ctx)
	return err
}

// restartHost restarts the host that reads a real disk.
func (c *runCmd) restartHost(ctx context.Context, note *notes) {
	host := c.fleet.hosts[:1]
	host[0].restart()
	c.awaitNodes(ctx, host, func(n storage.Node) bool { return n.BootID == host[0].boot() })
	note.lap("noticed")
	c.awaitNodes(ctx, host, isVerified)
	note.lap("verified")
}

func (c *runCmd) loseHost(ctx context.Context, note *notes) {
	host := c.fleet.hosts[:1]
	setDown(host, true)
	c.awaitNodes(ctx, host, func(n storage.Node) bool { return n.Lost })
	note.lap("declared_lost")
	c.awaitStatus(ctx, func(st leaderapi.Status) bool {
		return st.Repair.Waiting > int64(c.bundles()/hosts) // far more than the bundles that were written without the host
	})
	note.lap("planned")
	setDown(host, false)
	c.awaitNodes(ctx, host, isVerified)
	c.awaitHealth(ctx)
	note.lap("back")
}

// cutOff has every host fall silent for a while, and times how long the status takes to be right again.
func (c *runCmd) cutOff(ctx context.Context, note *notes) {
	setDown(c.fleet.hosts[:], true)
	time.Sleep(20 * time.Second)
	setDown(c.fleet.hosts[:], false)
	note.restart()
	c.awaitHealth(ctx)
	note.lap("healthy")
}

// scatter deletes one shard from each bucket of each host, and times an inventory of all hosts. Every bucket differs
// from the catalog in this way after restoring a backup that is older than the last cleanup pass. The damage is not
// repaired, so this event must come last.
func (c *runCmd) scatter(ctx context.Context, note *notes) {
	for _, h := range c.fleet.hosts {
		var names []piece.Name
		for gen := uint64(firstGen); gen < c.fleet.endOfLoad(); gen++ {
			if p, ok := shardOn(h.number, gen); ok && p.Name.Index == 0 {
				names = append(names, p.Name)
				gen |= 1<<bucketBits - 1 // Skip the rest of the bucket.
			}
		}
		must(h.delete(ctx, names))
	}
	note.restart()
	for _, h := range c.fleet.hosts {
		h.restart()
	}
	for _, h := range c.fleet.hosts {
		c.awaitNodes(ctx, []*fakeHost{h}, func(n storage.Node) bool { return n.BootID == h.boot() && isVerified(n) })
	}
	note.lap("verified")
}

func setDown(hosts []*fakeHost, down bool) {
	for _, h := range hosts {
		h.down.Store(down)
	}
}

func isVerified(n storage.Node) bool { return !n.Lost && n.Verified }

func (c *runCmd) awaitNodes(ctx context.Context, hosts []*fakeHost, ok func(storage.Node) bool) {
	until(ctx, func() bool {
		nodes, err := remote.Read(ctx, c.catalog, storage.ListNodes{})
		for _, h := range hosts {
			if err != nil || !ok(nodes[h.number]) {
				return false
			}
		}
		return true
	})
}

func (c *runCmd) awaitStatus(ctx context.Context, ok func(leaderapi.Status) bool) {
	until(ctx, func() bool {
		time.Sleep(100 * time.Millisecond)
		st, err := remote.Call(ctx, c.catalog, leaderapi.StatusMethod, struct{}{})
		return err == nil && ok(st)
	})
}

// awaitHealth waits for a census that begins after the call and finds every bundle whole.
func (c *runCmd) awaitHealth(ctx context.Context) {
	start := time.Now()
	c.awaitStatus(ctx, func(st leaderapi.Status) bool {
		return !st.Pending.Census && st.CensusAgeSeconds < time.Since(start).Seconds() && st.Bundles.Degraded+st.Bundles.Lost+st.Repair.Waiting == 0
	})
}
