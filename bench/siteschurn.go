package main

// This file is `bench sites --churn`: steps in a fleet whose servers freeze, die and join.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/pull"
	"granary/internal/clock"
)

// mishap is what befalls one follower of each site in a step. A machine that dies sends nothing more, and so is like a frozen process.
type mishap struct {
	name   string
	signal syscall.Signal
	isLate bool // it comes during the pull, and not before the push
}

var mishaps = []mishap{{"frozen_before", syscall.SIGSTOP, false}, {"frozen_during", syscall.SIGSTOP, true},
	{"killed_before", syscall.SIGKILL, false}, {"killed_during", syscall.SIGKILL, true}}

func (r *sitesRun) churn(ctx context.Context) error {
	for i := range r.Churn {
		if err := errors.Join(clock.Sleep(ctx, r.Pause), r.churnStep(ctx, mishaps[i%len(mishaps)])); err != nil {
			return err
		}
	}
	last := r.sites[len(r.Away)]
	if err := r.join(ctx, last); err != nil {
		return err
	}
	if err := r.joinInMidRun(ctx, last); err != nil {
		return err
	}
	return r.lose(ctx, last)
}

// churnStep strikes one follower of each site, and starts another in its place. It notes the others' times.
func (r *sitesRun) churnStep(ctx context.Context, m mishap) (err error) {
	var victims, joiners, others followers
	others = append(others, r.sites[0].servers...)
	for _, s := range r.sites[1:] {
		place := r.rng.IntN(len(s.servers))
		victims = append(victims, s.servers[place])
		if s.servers[place], err = r.startFollower(ctx, s, place); err != nil {
			return err
		}
		joiners, others = append(joiners, s.servers[place]), append(append(others, s.servers[:place]...), s.servers[place+1:]...)
	}
	defer victims.destroy()
	if !m.isLate {
		victims.signal(m.signal)
	}
	if err := r.pushNext(ctx); err != nil {
		return err
	}
	if m.isLate {
		time.Sleep(seconds(r.rng.Float64() * r.median("calm_pull_s") / 2))
		victims.signal(m.signal)
	}
	pulls, err := others.awaitCommit(r.commit)
	if err != nil {
		return err
	}
	for _, p := range pulls[1:] {
		r.add("churn_pull_s", p.Seconds.Switched)
		r.add(m.name+"_pull_s", p.Seconds.Switched)
	}
	if _, err := joiners.awaitCommit(r.commit); err != nil {
		return err
	}
	for _, s := range r.sites[1:] {
		r.add("churn_parts_x", float64(s.parts.Load())/float64(r.sites[0].parts.Load()))
	}
	return append(others, joiners...).check(r.saved)
}

// joinInMidRun starts a follower just before a step, and ships steps until it has the latest.
func (r *sitesRun) joinInMidRun(ctx context.Context, s *site) error {
	var everybody followers
	for _, s := range r.sites {
		everybody = append(everybody, s.servers...)
	}
	if err := errors.Join(clock.Sleep(ctx, r.Pause), r.addFollower(ctx, s)); err != nil {
		return err
	}
	joiner, began := s.servers[len(s.servers)-1], time.Now()
	var latest atomic.Value
	var isCurrent atomic.Bool
	var joining errgroup.Group
	joining.Go(func() error {
		defer isCurrent.Store(true)
		release := r.throttle(ctx, followers{joiner})
		for fromHub := int64(0); ; {
			p, err := joiner.next()
			release()
			fromHub += p.Bytes.Hub
			if err != nil || p.Commit == latest.Load() {
				r.add("mid_run_join_s", time.Since(began).Seconds())
				r.add("mid_run_joiner_x", float64(fromHub)/float64(r.Data.Size))
				return err
			}
		}
	})
	var err error
	for err == nil && !isCurrent.Load() {
		if err = r.pushNext(ctx); err == nil {
			latest.Store(r.commit)
			r.add("steps_while_joining", 1)
			_, err = everybody.awaitCommit(r.commit)
			clock.Sleep(ctx, r.Beat)
		}
	}
	if err != nil {
		joiner.stop()
	}
	return errors.Join(err, joining.Wait(), everybody.check(r.saved))
}

// throttle slows the followers down as SlowJoin says, until release is called.
func (r *sitesRun) throttle(ctx context.Context, slowed followers) (release func()) {
	ctx, release = context.WithCancel(ctx)
	go func() {
		for r.SlowJoin > 1 && clock.Sleep(ctx, slowSlice) == nil {
			slowed.signal(syscall.SIGSTOP)
			clock.Sleep(ctx, time.Duration(r.SlowJoin-1)*slowSlice)
			slowed.signal(syscall.SIGCONT)
		}
	}()
	return release
}

// lose replaces all of a site's followers at once.
func (r *sitesRun) lose(ctx context.Context, s *site) (err error) {
	s.servers.destroy()
	s.servers = nil
	s.link.down.Store(0)
	for range r.Servers {
		err = errors.Join(err, r.addFollower(ctx, s))
	}
	if err != nil {
		return err
	}
	took, err := timed(func() error { _, err := s.servers.await(); return err })
	r.add("lost_site_s", took)
	r.add("lost_site_x", float64(s.link.down.Load())/float64(r.saved.Size()))
	return errors.Join(err, s.servers.check(r.saved))
}

func (r *sitesRun) setChurnFigures(out *figures) {
	calm, churning := r.quantile("calm_pull_s", 0.95), r.quantile("churn_pull_s", 0.95)
	out.set("calm_p95_s", calm)
	out.set("churn_p95_s", churning)
	out.set("churn_over_calm_x", churning/calm)
	out.set("mid_run_join_x", r.median("mid_run_join_s")/(r.median("join_s")+r.median("calm_pull_s")))
	out.set("mid_run_steps", r.count("steps_while_joining"))
	out.set("mid_run_joiner_x", r.median("mid_run_joiner_x"))
	out.set("lost_site_x", r.median("lost_site_x"))
}

// next returns once the follower has announced one more version.
func (f follower) next() (said pull.Result, _ error) {
	line, err := f.line()
	if err != nil {
		return said, err
	}
	return said, json.Unmarshal(line, &said)
}

// awaitCommit returns each follower's pull of that commit.
func (all followers) awaitCommit(commit string) (_ []pull.Result, err error) {
	pulls := make([]pull.Result, len(all))
	for i, f := range all {
		for pulls[i].Commit != commit {
			if pulls[i], err = f.next(); err != nil {
				return nil, fmt.Errorf("waiting for commit %s: %w", commit, err)
			}
		}
	}
	return pulls, nil
}

func (all followers) signal(s syscall.Signal) {
	for _, f := range all {
		_ = f.cmd.Process.Signal(s) // it may have ended already
	}
}

// destroy ends the followers without a word to the hub, and frees their files.
func (all followers) destroy() {
	all.signal(syscall.SIGKILL)
	for _, f := range all {
		f.stop()
		_ = os.RemoveAll(filepath.Dir(f.dir)) // the run's folder goes at its end
	}
}
