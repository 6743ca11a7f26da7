package cache

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
)

// stagedRig has four gateways, and bundles that the stagers have.
func stagedRig(t *testing.T) (r *rig, gateways []*node, bundles []stored, size int64) {
	r = newRig(t)
	r.isStaged.Store(true)
	for range 4 {
		gateways = append(gateways, r.join(256<<20))
	}
	bundles, size = r.storeMany(6, 3*PageLen+100)
	return r, gateways, bundles, size
}

// lent is the bytes of bodies, and of a few tables, that gateways have sent each other.
func lent(gateways []*node) (sum int64) {
	for _, n := range gateways {
		sum += n.Stats().ToPeers
	}
	return sum
}

func TestStagedBytesThatOneGatewayWantsPassThroughNoOther(t *testing.T) {
	r, gateways, bundles, size := stagedRig(t)
	for i, s := range bundles {
		gateways[i%len(gateways)].pull(s)
	}
	if r.sent.Load() != size || lent(gateways) > size/100 {
		t.Errorf("of %d bytes, the stagers sent %d and gateways %d", size, r.sent.Load(), lent(gateways))
	}
}

func TestACrowdCostsTheStagersTwoCopiesAndTheHostsOne(t *testing.T) {
	for isStaged, copies := range map[bool]int64{true: 2, false: 1} {
		r, gateways, bundles, size := stagedRig(t)
		r.isStaged.Store(isStaged)
		var crowd sync.WaitGroup
		for _, n := range append(gateways, gateways...) {
			crowd.Go(func() { n.pull(bundles...) })
		}
		crowd.Wait()
		if r.sent.Load() > copies*size {
			t.Errorf("staged: %v; the origin sent %d bytes for %d", isStaged, r.sent.Load(), size)
		}
	}
}

func TestWhatAnOwnerHasCachedIsNotReadFromStagers(t *testing.T) {
	r, gateways, _, _ := stagedRig(t)
	s := r.ownedBy(gateways[0], 3*PageLen)
	for _, n := range gateways {
		n.pull(s)
	}
	if r.sent.Load() != int64(len(s.body)) {
		t.Errorf("the stagers sent %d bytes for %d", r.sent.Load(), len(s.body))
	}
}

func TestTheOwnerFinishesAReferredReadThatFailsOrStalls(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		r, gateways, _, _ := stagedRig(t)
		s := r.ownedBy(gateways[0], 3*PageLen)
		var pages atomic.Int64
		r.onPage(func(ctx context.Context, _ int64) error {
			if pages.Add(1) != 2 {
				return nil
			} else if stalls {
				<-ctx.Done()
			}
			return errors.New("the stager has failed")
		})
		gateways[1].pull(s)
		if r.sent.Load() != int64(len(s.body)) || lent(gateways) < 2*PageLen {
			t.Errorf("of %d bytes, the origin sent %d and the owner %d", len(s.body), r.sent.Load(), lent(gateways))
		}
	}
}
