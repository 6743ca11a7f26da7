package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"granary/internal/clock"
)

// idle sends nothing, and notes how much of a core the leader and a follower take.
func (c *runCmd) idle(ctx context.Context, leader int, note *notes) error {
	c.stopWriters()
	defer c.startWriters(ctx)
	c.idling.Store(true)
	defer c.idling.Store(false)
	follower := (leader + 1) % len(c.controls.procs)
	byLeader, byFollower := c.controls.cpu(leader), c.controls.cpu(follower)
	err := clock.Sleep(ctx, c.Steady)
	cores := func(node int, before time.Duration) float64 {
		return float64(c.controls.cpu(node)-before) / float64(c.Steady)
	}
	note.add("leader_cores=%.3f follower_cores=%.3f", cores(leader, byLeader), cores(follower, byFollower))
	return err
}

// cpu is the processor time that a running node has used.
func (c *controls) cpu(node int) time.Duration {
	const userField, tick = 13, 10 * time.Millisecond
	fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", c.procs[node].Process.Pid)))))
	var user, system int64
	must(fmt.Sscan(strings.Join(fields[userField:], " "), &user, &system))
	return time.Duration(user+system) * tick
}
