package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"granary/internal/must"
	"granary/internal/rpc"
)

// disputedCluster has one range for each of its keys, and a follower whose last key is wrong.
func disputedCluster(t *testing.T, keys int) (c *testCluster, wrong int, key string) {
	c = newCluster(t, 5)
	c.compareEvery, c.rangeBytes = time.Hour, 1
	for i := range 5 {
		c.boot(i, true, c.peers)
	}
	for i := range keys {
		key = fmt.Sprintf("k%03d", i)
		c.set(key, "v")
	}
	c.settle()
	wrong = (c.leader() + 1) % 5
	c.fork(wrong, key, "wrong")
	return c, wrong, key
}

// compareAll compares a range until all five have answered.
func (c *testCluster) compareAll(key string) (found Comparison) {
	c.onLeader("a comparison", func(ctx context.Context, n *Node) (err error) {
		if found, err = n.compareRange(ctx, []byte("\x10"+key)); len(found.Silent) > 0 {
			return errors.New("some are slow")
		}
		return err
	})
	return found
}

func TestTheSearchForADonorGoesOnWhereItWasCutShort(t *testing.T) {
	t.Parallel()
	const keys = 40
	c, wrong, key := disputedCluster(t, keys)
	found := c.compareAll(key)
	// Each range takes a log entry. A try ends after at most about a quarter of them, and the lead then moves.
	tries := 0
	c.eventually("the mending", func() bool {
		tries++
		leader := c.node(c.leader())
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		last := leader.Status().Applied + uint64(keys/4-tries%3) // varied, so that the search's end is not always hit
		go func() {
			for ctx.Err() == nil && leader.Status().Applied < last {
				time.Sleep(time.Millisecond)
			}
			cancel()
		}()
		_ = leader.mendOne(ctx, found)
		leader.HandOver(found.Agree)
		return c.node(wrong).Status().Voting && lookup(c.node(wrong).store.Load().db, key) == "v"
	})
}

func TestADisputeOutlastsLeadersAndRestarts(t *testing.T) {
	t.Parallel()
	c, _, key := disputedCluster(t, 3)
	c.compareAll(key)
	c.compareAll("k000") // as the search for a donor does
	for i := range 5 {
		must.Do(c.node(i).store.Load().sync())
	}
	c.kill(0, 1, 2, 3, 4)
	c.start(0, 1, 2, 3, 4)
	c.eventually("all to vote", func() bool {
		for i := range 5 {
			if !c.node(i).Status().Voting {
				return false
			}
		}
		return true
	})
	if found := c.node(c.leader()).findings(); len(found.Disputes) != 1 {
		t.Fatalf("the new leader knows %+v", found)
	}
	c.onLeader("the mending", func(ctx context.Context, n *Node) error {
		found, err := n.compareNext(ctx)
		if err != nil || len(found.Differ) == 0 {
			return errors.New("not yet")
		}
		return n.mendOne(ctx, found)
	})
	c.settle()
	c.expect(key, "v")
}

func TestOnlyAgreementOnAllItsKeysEndsADispute(t *testing.T) {
	var members seats
	for i, name := range []string{"a", "b", "c"} {
		members = append(members, seat{Peer: rpc.Peer{Name: name}, Voter: uint64(i + 1)})
	}
	all := []string{"a", "b", "c"}
	f := findings{}.after(Comparison{from: []byte("k1"), Next: []byte("k5"), Agree: all[:2], Differ: all[2:], members: members})
	for _, c := range []Comparison{
		{from: []byte("k1"), Next: []byte("k5"), Agree: all[:2], Silent: all[2:]},
		{from: []byte("k2"), Next: []byte("k9"), Agree: all},
		{from: []byte("k1"), Next: []byte("k3"), Agree: all},
	} {
		c.members = members
		if f = f.after(c); len(f.Disputes) != 1 {
			t.Fatalf("%+v has ended the dispute", c)
		}
	}
	if _, upTo := f.furthest(members); upTo != nil || !bytes.Equal(f.disputedFrom()[0], []byte("k3")) {
		t.Errorf("found %+v", f)
	}
	if f = f.after(Comparison{from: []byte("k3"), Agree: all, members: members}); len(f.Disputes) > 0 {
		t.Errorf("found %+v", f)
	}
}
