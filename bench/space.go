package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/control/leaderapi"
)

type spaceCmd struct {
	Data      dataFlags         `embed:""`
	Versions  int               `default:"50" help:"Versions to push."`
	Change    checkpoint.Change `default:"tensors" enum:"tensors,rows,layout,everything" help:"The kind of each change: ${enum}."`
	Grace     time.Duration     `default:"30s" help:"The cluster's --gc-grace. It must outlast a pass, or bundles of poor yield are compacted at once too."`
	Meanwhile string            `default:"" enum:",push,pull" help:"Time a push or a pull before, during and after the pass that compacts, in place of the other figures."`
	Target    targetFlags       `embed:""`
}

// Run takes the stored size of the first version as the size of the live data at any time, since all versions compress
// alike.
func (c *spaceCmd) Run(ctx context.Context, out *figures) error {
	if !c.Target.isNew() {
		return errors.New("this benchmark needs a cluster of its own")
	}
	c.Target.Up = append(c.Target.Up, "--gc-grace="+c.Grace.String())
	cp := c.Data.checkpoint(c.Data.random(out))
	return c.Target.with(func(t *target) error {
		if err := errors.Join(t.runControls(), t.awaitNodes(ctx)); err != nil { // for a deployment's background budget
			return err
		}
		f, err := t.folder(cp)
		if err != nil {
			return err
		}
		s := &spaceRun{spaceCmd: c, hub: t, user: t.researcher(t.repo()), folder: f, out: out}
		if _, err := s.user.upload(ctx, 0, f); err != nil {
			return err
		}
		if s.live, s.liveOnHosts, err = s.stored(); err != nil {
			return err
		}
		for range c.Versions - 2 {
			if _, err := s.pushNext(ctx); err != nil {
				return err
			}
		}
		if _, err := t.drain(); err != nil {
			return err
		}
		if err := s.timeClients(ctx, "before"); err != nil {
			return err
		}
		cleanUp := s.cleanUp
		if c.Meanwhile != "" {
			cleanUp = func() error { return s.timeDuringCompaction(ctx) }
		}
		if err := errors.Join(t.client(0, nil).Squash(ctx, s.user.repo), cleanUp()); err != nil {
			return err
		}
		return s.timeClients(ctx, "after")
	})
}

type spaceRun struct {
	*spaceCmd
	hub               *target
	user              *researcher
	folder            *folder
	out               *figures
	live, liveOnHosts float64
}

func (s *spaceRun) pushNext(ctx context.Context) (seconds float64, _ error) {
	if err := s.folder.change(s.Change); err != nil {
		return 0, err
	}
	return s.user.upload(ctx, 0, s.folder)
}

// timeClients pushes one more version, and pulls it from cold caches. With --meanwhile it does only one
// of them, since emptying the caches for a pull would slow the next push.
func (s *spaceRun) timeClients(ctx context.Context, when string) error {
	if s.Meanwhile != "pull" {
		if err := s.timePush(ctx, when); err != nil || s.Meanwhile == "push" {
			return err
		}
	}
	if err := s.hub.dropCaches(); err != nil {
		return err
	}
	var pulled float64
	spent, err := s.hub.measureUsage(func() (err error) {
		pulled, err = s.hub.download(ctx, 1, s.user.repo, digests(s.folder.Checkpoint))
		return err
	})
	s.out.set(when+"_cold_pull_s", pulled)
	if when != "during" {
		s.out.set(when+"_pull_host_bytes_x", float64(spent.hostOut)/s.live)
	}
	return err
}

func (s *spaceRun) timePush(ctx context.Context, when string) error {
	var pushed float64
	spent, err := s.hub.measureUsage(func() (err error) {
		if pushed, err = s.pushNext(ctx); err == nil {
			_, err = s.hub.drain()
		}
		return err
	})
	s.out.set(when+"_push_s", pushed)
	if when != "during" {
		s.out.set(when+"_push_host_bytes_x", float64(spent.hostOut)/s.live)
	}
	return err
}

// stored returns the bundles' size, and what the hosts hold.
func (s *spaceRun) stored() (unique, onHosts float64, _ error) {
	status, err := s.hub.drain()
	if err != nil {
		return 0, 0, err
	}
	sum, _, err := s.hub.cluster.Stats()
	return float64(status.UniqueBytes), float64(sum.StoredBytes), err
}

// cleanUp runs four cleanup passes, with the grace period between them. The first retires the unused bundles and
// chunks. The second deletes whole bundles, and compacts those in which that frees the most. The third compacts the
// rest, and the last deletes their old generations. For a pass that compacts, it reports what the hosts sent and
// received for each byte that was freed on them.
func (s *spaceRun) cleanUp() error {
	for i, name := range []string{"retired", "by_yield", "overdue", "end"} {
		if i > 0 {
			time.Sleep(s.Grace)
		}
		var r leaderapi.GCReport
		spent, err := s.hub.measureUsage(func() error { return s.hub.cluster.JSON(&r, "gc", "--json") })
		if err != nil {
			return err
		}
		unique, onHosts, err := s.stored()
		if err != nil {
			return err
		}
		fmt.Printf("%-9s %+v\n", name, r)
		s.out.set(name+"_bundles_x", unique/s.live)
		s.out.set(name+"_hosts_x", onHosts/s.liveOnHosts)
		if freed := float64(r.CompactedBytes) * s.liveOnHosts / s.live; freed > 0 {
			s.out.set(name+"_read_per_freed", float64(spent.hostOut)/freed)
			s.out.set(name+"_written_per_freed", float64(spent.hostIn)/freed)
		}
	}
	return nil
}

// timeDuringCompaction runs the cleanup pass that retires unused data. It then starts the pass that compacts, and times
// the clients while that runs.
func (s *spaceRun) timeDuringCompaction(ctx context.Context) error {
	if _, err := s.hub.cluster.Granary("gc"); err != nil {
		return err
	}
	time.Sleep(s.Grace)
	began, passEnded := time.Now(), make(chan error, 1)
	go func() {
		_, err := s.hub.cluster.Granary("gc")
		passEnded <- err
	}()
	time.Sleep(time.Second)
	if err := s.timeClients(ctx, "during"); err != nil || len(passEnded) > 0 {
		return errors.Join(err, errors.New("the clients did not finish within the pass"), <-passEnded)
	}
	err := <-passEnded
	s.out.set("pass_s", time.Since(began).Seconds())
	return err
}
