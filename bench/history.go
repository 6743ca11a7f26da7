package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"granary/test/faults"
)

type recordCmd struct {
	History  string        `arg:"" help:"The file to write. Keep it on a machine that will not fail."`
	Seed     uint64        `default:"${seed}" help:"Decides the traffic and names the repositories. Give each machine its own."`
	Duration time.Duration `default:"1m" help:"How long to run. SIGINT or SIGTERM ends it sooner."`
	Clients  int           `default:"8" help:"Concurrent clients."`
	Size     size          `default:"8MB" help:"Size of the largest checkpoint."`
	Think    time.Duration `default:"50ms" help:"A client's mean pause between calls."`
	Target   targetFlags   `embed:""`
}

func (c *recordCmd) Run(ctx context.Context, out *figures) error {
	return c.Target.with(func(t *target) error {
		f, err := os.OpenFile(c.History, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		h := &faults.History{Log: f}
		ctx, cancel := context.WithTimeout(ctx, c.Duration)
		defer cancel()
		(&faults.Workload{Endpoints: t.endpoints, User: t.user, Token: t.token, Seed: c.Seed,
			Clients: c.Clients, Size: int64(c.Size), Think: c.Think, History: h}).Run(ctx)
		out.set("seed", c.Seed)
		return errors.Join(judge(h, nil, out), h.Err(), f.Close())
	})
}

type auditCmd struct {
	History  string        `arg:"" type:"existingfile" help:"What the record command wrote on this machine."`
	Patience time.Duration `default:"5m" help:"How long to try again after retryable errors."`
	Target   targetFlags   `embed:""`
}

func (c *auditCmd) Run(ctx context.Context, out *figures) error {
	f, err := os.Open(c.History)
	if err != nil {
		return err
	}
	defer f.Close()
	h, err := faults.ReadHistory(f)
	if err != nil {
		return err
	}
	return c.Target.with(func(t *target) error {
		if err := t.dropCaches(); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, c.Patience)
		defer cancel()
		commits, violations := (&faults.Workload{Endpoints: t.endpoints, Token: t.token, History: h}).ReadBack(ctx)
		out.set("commits_read_back", commits)
		return judge(h, violations, out)
	})
}

func judge(h *faults.History, violations []faults.Violation, out *figures) error {
	violations = append(faults.Check(h.Events()), violations...)
	for _, v := range violations[:min(len(violations), 20)] {
		fmt.Println(v)
	}
	counts := h.Summary()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		out.set(name, counts[name])
	}
	var longest, last int64
	for _, e := range h.Events() {
		if e.Kind == faults.Commit && e.Outcome == faults.OK {
			if last != 0 {
				longest = max(longest, e.Return-last)
			}
			last = e.Return
		}
	}
	out.set("longest_commit_gap_s", time.Duration(longest).Seconds())
	out.set("violations", len(violations))
	switch {
	case len(violations) > 0:
		return errors.New("the hub broke a promise")
	case last == 0:
		return errors.New("no commit succeeded, so nothing was checked")
	}
	return nil
}
