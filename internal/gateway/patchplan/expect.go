package patchplan

import (
	"context"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
	"granary/internal/gateway/upload"
)

// announceWithin bounds the wait for a bundle's announcement. It counts from before the bundle's first byte is read.
const announceWithin = 2 * time.Second

// Announce has the leader keep a bundle back from the hosts, if there are weights of which it may be a new version. The bundle
// should be recorded only once the channel is closed. The leader goes on waiting for the upload until ctx ends.
func (p *Planner) Announce(ctx context.Context, to upload.Target, hash xet.Hash, size int64) <-chan struct{} {
	soon, announced := context.WithTimeout(ctx, announceWithin)
	if p.isOff() || size < leastSize {
		announced()
		return soon.Done()
	}
	go func() {
		defer announced()
		if p.hasPrevious(soon, to) {
			p.expect(soon, leaderapi.Expect{Repo: to.Repo, Hash: hash})
			go p.renew(ctx, to.Repo)
		}
	}()
	return soon.Done()
}

// KeepHolding tells the leader that the upload is making progress, until stop is called.
func (p *Planner) KeepHolding(ctx context.Context, to upload.Target) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	if !p.isOff() {
		go func() {
			p.expect(ctx, leaderapi.Expect{Repo: to.Repo})
			p.renew(ctx, to.Repo)
		}()
	}
	return cancel
}

// keepPlanning tells the leader that a commit's plans are coming, until ctx ends.
func (p *Planner) keepPlanning(ctx context.Context, repo catalog.RepoID, began time.Time) {
	for ctx.Err() == nil {
		p.expect(ctx, leaderapi.Expect{Repo: repo, Planning: time.Since(began)})
		clock.Sleep(ctx, leaderapi.PlanWithin/4)
	}
}

// IsHolding reports whether some of the repository's bundles await their plans.
func (p *Planner) IsHolding(ctx context.Context, to upload.Target) bool {
	if p.isOff() {
		return false
	}
	expected, _ := remote.Call(ctx, p.Cluster, leaderapi.ExpectedMethod, to.Repo)
	return len(expected) > 0
}

func (p *Planner) renew(ctx context.Context, repo catalog.RepoID) {
	for clock.Sleep(ctx, leaderapi.HoldFor/6) == nil {
		p.expect(ctx, leaderapi.Expect{Repo: repo})
	}
}

// expect ignores a failure, after which bundles are only placed sooner.
func (p *Planner) expect(ctx context.Context, e leaderapi.Expect) {
	_, _ = remote.Call(ctx, p.Cluster, leaderapi.ExpectMethod, e)
}
