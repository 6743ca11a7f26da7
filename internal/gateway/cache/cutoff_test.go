package cache

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"granary/internal/catalog/remote"
)

// The owner's read of the origin hangs, while its own client and another gateway's wait for it.
func TestFillsLeaveAnOwnerThatStepsAside(t *testing.T) {
	r := newRig(t)
	owner, other := r.join(256*mib), r.join(256*mib)
	s := r.ownedBy(owner, 2*PageLen)
	var hung atomic.Bool
	r.onPage(func(ctx context.Context, _ int64) error {
		if !hung.Swap(true) {
			<-ctx.Done()
		}
		return ctx.Err()
	})
	ctx, cancel := context.WithTimeout(r.ctx, giveUpAfter*3/4)
	defer cancel()
	var reads sync.WaitGroup
	for _, n := range []*node{owner, other} {
		reads.Go(func() {
			if err := n.readRange(ctx, s, 0, len(s.body)); err != nil {
				t.Errorf("%s: %v", n.self.Name, err)
			}
		})
	}
	r.await("the owner's read hangs", hung.Load)
	r.await("the other gateway borrows", other.locked(func() bool { return other.has(keyOf(s.ref, 0)) }))
	members := slices.Clone(r.roster.Load().Members)
	members[0].CutFrom = remote.Hosts
	r.roster.Store(remote.NewRoster(members, 0))
	reads.Wait()
	r.wantSent(2 * PageLen)
	if got := other.Stats().FromOrigin; got != 2*PageLen {
		t.Errorf("the other gateway read %d bytes from the origin", got)
	}
}
