package faults

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/pull"
	"granary/internal/client/stockmimic"
	"granary/internal/clock"
	"granary/internal/format/progress"
	"granary/internal/gateway/rollout"
	"granary/internal/must"
)

const followedTag = "prod"

// rollouts prepares, releases and rolls back the fleet's commits, to two followers that are killed and frozen at every step.
// Nobody else moves the tag, so it knows exactly what the tag must name, and what the followers may announce.
type rollouts struct {
	user
	fleet     *fleet
	followers []*follower

	hub      *hubcall.Client
	released []string // the tag's commit, and then those that a rollback returns to
}

// follower is a server that keeps `granary pull --follow` running.
type follower struct {
	*server
	process atomic.Pointer[os.Process]

	mu        sync.Mutex
	announced []pull.Result // since the last step
}

func (f *fleet) newRollouts() *rollouts {
	r := &rollouts{user: f.mover.newUser(fleetStream + 100), fleet: f}
	for i := range 2 {
		s := f.newServer(servers + 1 + i)
		s.flags = []string{"--json", "--listen=127.0.0.1:0", "--name", s.name, "--follow", "--revision", followedTag, "--keep=2"}
		if i == 1 {
			s.localDir = filepath.Join(s.client.Home, "model")
			s.flags = append(s.flags[:len(s.flags)-1], "--local-dir", s.localDir)
		}
		r.followers = append(r.followers, &follower{server: s})
	}
	return r
}

func (r *rollouts) run(ctx context.Context) {
	connections := must.Get(hubapi.NewHTTP(""))
	defer connections.CloseIdleConnections()
	for repo := range r.fleet.mover.repos(ctx) {
		r.hub, r.released = &hubcall.Client{Token: func() string { return r.token(repo) }, Type: "model", Repo: repo, HTTP: connections}, nil
		r.runInRepo(ctx, repo)
	}
}

func (r *rollouts) runInRepo(ctx context.Context, repo string) {
	var all sync.WaitGroup
	defer all.Wait()
	ctx, stop := context.WithCancel(ctx)
	all.Go(func() {
		defer stop()
		for r.fleet.mover.isCurrent(repo) && clock.Sleep(ctx, 10*time.Millisecond) == nil {
			continue
		}
	})
	for step := 0; ctx.Err() == nil; r.think(500 * time.Millisecond) {
		req := progress.Release{Tag: followedTag, Revision: "main", Prepare: step%4 == 1, Request: r.rng.Uint64() | 1}
		if step%4 == 2 {
			req.Revision = "prepared"
		} else if step%4 == 3 && len(r.released) > 1 {
			req.Revision, req.Back = "", true
		}
		err := r.release(ctx, req)
		for _, f := range r.followers {
			if step == 0 {
				f.announced = nil
				all.Go(func() { f.keepRunning(ctx, repo) })
			} else if p := f.process.Load(); p != nil {
				f.harm(ctx, p, 200*time.Millisecond)
			}
		}
		for _, f := range r.followers {
			if err == nil {
				err = f.await(ctx, r.released[0])
			}
		}
		if err != nil && ctx.Err() == nil {
			r.fleet.found(violated(AllOrNone, "releasing in %s: %v", repo, err))
			<-ctx.Done()
		}
		step++
	}
}

// atAnyGateway repeats a call until it has a final answer.
func (r *rollouts) atAnyGateway(ctx context.Context, call func(context.Context) error) (err error) {
	for ctx.Err() == nil {
		r.hub.Endpoint = r.Endpoints[r.rng.IntN(len(r.Endpoints))]
		ctx, cancel := context.WithTimeout(ctx, away)
		err = call(ctx)
		cancel()
		if err == nil || !hubapi.Transient(err) {
			return err
		}
	}
	return ctx.Err()
}

// release sends a request until it is answered, and checks the answer, and the tag before, during and after. The revision "prepared"
// stands for the prepared commit, or for main if there is none.
func (r *rollouts) release(ctx context.Context, req progress.Release) error {
	var tag rollout.TagStatus
	var done progress.Released
	var meanwhile []string
	if err := r.atAnyGateway(ctx, func(ctx context.Context) error { return r.hub.TagStatus(ctx, followedTag, false, &tag) }); err != nil {
		return err
	}
	if len(r.released) > 0 && tag.Live.Commit != r.released[0] {
		return fmt.Errorf("the tag names %q after the releases %q", tag.Live.Commit, r.released)
	}
	req.SeenCommit, req.SeenSerial = tag.Live.Commit, tag.Serial
	if req.Revision == "prepared" {
		req.Revision = cmp.Or(tag.Prepared.Commit, "main")
	}
	stopLooking := repeat(func() error {
		meanwhile = append(meanwhile, r.lookUpTag(ctx)...)
		return clock.Sleep(ctx, 20*time.Millisecond)
	})
	err := r.atAnyGateway(ctx, func(ctx context.Context) (err error) {
		done, err = r.hub.Release(ctx, req)
		return err
	})
	switch err = errors.Join(err, stopLooking()); {
	case err != nil:
		return fmt.Errorf("%+v: %w", req, err)
	case req.Prepare:
		r.fleet.count("prepared")
	case !req.Back:
		r.released = append([]string{done.Commit}, slices.DeleteFunc(r.released, func(c string) bool { return c == done.Commit })...)
		r.released = r.released[:min(len(r.released), 3)]
		r.fleet.count("released")
	case done.Commit != r.released[1]:
		return fmt.Errorf("a rollback went to %s after the releases %q", done.Commit, r.released)
	default:
		r.released = r.released[1:]
		r.fleet.count("rolled back")
	}
	was, is := tag.Live.Commit, r.released[0]
	if after := r.lookUpTag(ctx); !allAmong(meanwhile, was, is) || !allAmong(after, is) {
		return fmt.Errorf("as the tag went from %q to %q lookups found %q, and afterwards %q", was, is, meanwhile, after)
	}
	if was != "" && was != is {
		return r.loseRace(ctx, req)
	}
	return nil
}

func allAmong(seen []string, allowed ...string) bool {
	return !slices.ContainsFunc(seen, func(s string) bool { return !slices.Contains(allowed, s) })
}

// lookUpTag asks every gateway at once, and returns the commits that they name. A final refusal counts as "".
func (r *rollouts) lookUpTag(ctx context.Context) (commits []string) {
	ctx, cancel := context.WithTimeout(ctx, away)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	for i := range r.Endpoints {
		all.Go(func() {
			if commit, err := r.client(i, r.hub.Repo).Revision(ctx, r.hub.Repo, followedTag); err == nil || !stockmimic.Retryable(err) {
				mu.Lock()
				defer mu.Unlock()
				commits = append(commits, commit)
			}
		})
	}
	all.Wait()
	return commits
}

// loseRace sends the release of somebody who saw the tag as the winner did, just before that moved it. It must fail.
func (r *rollouts) loseRace(ctx context.Context, winner progress.Release) error {
	ctx, cancel := context.WithTimeout(ctx, away)
	defer cancel()
	loser := progress.Release{Tag: followedTag, Revision: winner.SeenCommit, SeenCommit: winner.SeenCommit, SeenSerial: winner.SeenSerial}
	if _, err := r.hub.Release(ctx, loser); err == nil {
		return fmt.Errorf("two releases at once both succeeded: %+v and %+v", winner, loser)
	} else if !hubapi.Transient(err) {
		r.fleet.count("overtaken")
	}
	return nil
}

// keepRunning starts the follower again whenever it ends, as systemd would.
func (f *follower) keepRunning(ctx context.Context, repo string) {
	defer os.RemoveAll(cmp.Or(f.localDir, f.cache(repo))) // A pull does not replace another repository's files.
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, 100*time.Millisecond) {
		cmd := f.client.PullCommand(ctx, append([]string{repo}, f.flags...)...)
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		stdout, err := cmd.StdoutPipe()
		if errors.Join(err, cmd.Start()) != nil {
			continue
		}
		f.process.Store(cmd.Process)
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			var result pull.Result
			_ = json.Unmarshal(lines.Bytes(), &result) // Any other line names no commit, which await reports.
			f.mu.Lock()
			f.announced = append(f.announced, result)
			f.mu.Unlock()
		}
		_ = cmd.Wait() // It has been killed, or could not reach the hub at its start.
	}
}

// await returns once the follower has announced the commit, whose files must then be whole. Until then it may announce only
// the commit that it had at the last step.
func (f *follower) await(ctx context.Context, commit string) error {
	for clock.Sleep(ctx, 10*time.Millisecond) == nil {
		f.mu.Lock()
		lines := slices.CompactFunc(slices.Clone(f.announced), func(a, b pull.Result) bool { return a.Commit == b.Commit })
		hasCome := len(lines) > 0 && lines[len(lines)-1].Commit == commit
		if hasCome {
			f.announced = slices.Clone(lines[len(lines)-1:])
		}
		f.mu.Unlock()
		if len(lines) > 2 || len(lines) == 2 && !hasCome {
			return fmt.Errorf("on its way to %s, %s announced %v", commit, f.name, lines)
		} else if hasCome {
			_, err := tunedOnDisk(lines[len(lines)-1].Path)
			return err
		}
	}
	return ctx.Err()
}
