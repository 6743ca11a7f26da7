package shardio

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/dev/sim"
	"granary/internal/format/erasure"
	"granary/internal/must"
	"granary/internal/piece"
)

const testBody = 2*erasure.StripeLen + 1234

func TestPlaceGoesRoundBadHosts(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 40)
			for id := range catalog.NodeID(10) {
				fault(r.hosts[id+1])
			}
			g, _ := r.placeNew(testBody)
			if slices.ContainsFunc(g.Shards, func(p storage.Piece) bool { return p.Node <= 10 }) {
				t.Fatalf("a bad host has a shard: %v", g.Shards)
			}
		})
	}
}

func TestPlaceObeysTheRoster(t *testing.T) {
	r := newRig(t, 60)
	for i := range 40 {
		r.members[i].Domain = fmt.Sprint("provider-", i%2)
	}
	r.members[54].Up = false
	r.members[55].Lost = true
	r.members[56].Draining = true
	r.members[57].Used = r.members[57].Capacity - 1
	r.members[58].Role = storage.Stager
	r.members[59].BootID++
	faults["stalled"](r.hosts[1])
	faults["failing"](r.hosts[2])
	g, _ := r.placeNew(testBody)
	inDomain := map[string]int{}
	for _, p := range g.Shards {
		inDomain[r.members[p.Node-1].Domain]++
		if p.Node > 54 {
			t.Errorf("%+v has a shard", r.members[p.Node-1])
		}
	}
	if inDomain["provider-0"] != 8 || inDomain["provider-1"] != 8 {
		t.Fatalf("shards by domain: %v", inDomain)
	}
}

func TestPlaceOnTwentyNineHostsFailsAndCanBeFinished(t *testing.T) {
	r := newRig(t, 30)
	faults["failing"](r.hosts[7])
	g, stored := r.newBundle(100)
	first, err := r.Place(r.ctx, g, r.lastID, stored, nil)
	if !errors.Is(err, ErrTooFewHosts) || len(first.Receipts) != 29 {
		t.Fatalf("%d receipts and %v", len(first.Receipts), err)
	}
	g.Shards = make(storage.Pieces, erasure.Shards)
	for _, receipt := range first.Receipts {
		g.Shards[receipt.Index] = storage.Piece{Node: receipt.Node, Attempt: r.lastID}
	}
	r.hosts[7].Reset()
	r.lastID++
	r.record(g, must.Get(r.Place(r.ctx, g, r.lastID, stored, []int{slices.Index(g.Shards, storage.Piece{})})))
}

func TestAHostThatWasOnlyOvertakenComesBeforeOneThatHasFailed(t *testing.T) {
	overtaken, bad := &candidate{tries: maxHostTries}, &candidate{tries: 1}
	hosts := []*candidate{bad, overtaken}
	next := func() *candidate {
		c, _ := cheapest(hosts, time.Now(), func(*candidate) bool { return true })
		return c
	}
	if next() != bad {
		t.Fatal("a host that has used up its tries is chosen")
	}
	noteFailure(hosts, bad, errStalled)
	if next() != overtaken {
		t.Fatal("the host that has failed is chosen again")
	}
	overtaken.tries++
	if next() != bad {
		t.Fatal("one failure has given more than one try")
	}
}

func TestPlaceEndsWithItsContext(t *testing.T) {
	r := newRig(t, 31)
	for _, h := range r.hosts {
		faults["stalled"](h)
	}
	ctx, cancel := context.WithTimeout(r.ctx, 300*time.Millisecond)
	defer cancel()
	g, stored := r.newBundle(testBody)
	if p, err := r.Place(ctx, g, 9, stored, nil); !errors.Is(err, context.DeadlineExceeded) || len(p.Receipts) > 0 {
		t.Fatalf("%d receipts and %v", len(p.Receipts), err)
	}
	for name, h := range r.puts.hosts {
		if h.active != 0 {
			t.Errorf("%s still counts as loaded", name)
		}
	}
}

func TestStagersShareTheHostsEvenly(t *testing.T) {
	var members []remote.Member
	for id := range catalog.NodeID(6) {
		members = append(members, remote.Member{Node: storage.Node{ID: id + 1, Role: storage.Stager}, Up: id < 5})
	}
	owners := map[catalog.NodeID]int{}
	for _, stager := range members[:5] {
		ours, n := (&Fleet{Self: func() catalog.NodeID { return stager.ID }}).share(remote.NewRoster(members, 8)), 0
		for host := range catalog.NodeID(600) {
			if ours(host + 7) {
				n, owners[host] = n+1, owners[host]+1
			}
		}
		if n < 115 || n > 125 {
			t.Errorf("stager %d has %d of 600 hosts", stager.ID, n)
		}
	}
	if len(owners) != 600 || slices.Max(slices.Collect(maps.Values(owners))) != 1 {
		t.Errorf("%d hosts have an owner, or one has two", len(owners))
	}
}

func TestCheckAndCopy(t *testing.T) {
	r := newRig(t, 31)
	g, stored := r.placeNew(testBody)
	must.Get(r.Check(r.ctx, g, 17))
	r.lastID++
	moved := r.record(g, must.Get(r.Copy(r.ctx, g, r.lastID, 17)))
	if moved.Shards[17].Node == g.Shards[17].Node {
		t.Fatal("the shard did not move")
	}
	r.expectRead(moved, stored, 0, len(stored))

	r.hostOf(g, 1).Set(sim.Change{Corrupt: new(1.0)})
	r.hostOf(g, 2).store.Delete(shardName(g, 2))
	faults["failing"](r.hostOf(g, 3))
	for index, damaged := range map[int]bool{1: true, 2: true, 3: false} {
		_, copyErr := r.Copy(r.ctx, g, 99, index)
		_, checkErr := r.Check(r.ctx, g, index)
		for _, err := range []error{checkErr, copyErr} {
			if err == nil || Damaged(err) != damaged {
				t.Errorf("shard %d: got %v", index, err)
			}
		}
	}
}

func TestPlacementsThatStartTogetherChooseDifferentHosts(t *testing.T) {
	r := newRig(t, 2*erasure.Shards)
	for round := range 10 {
		r.forget()
		r.puts.usual.pace = 1 // so that a host with a second shard is surely the dearer
		ctx, cancel := context.WithCancel(r.ctx)
		var placing, writing sync.WaitGroup
		writing.Add(2 * erasure.Shards)
		start, indexes := make(chan struct{}), make([]int, erasure.Shards)
		for i := range indexes {
			indexes[i] = i
		}
		for range 2 {
			g, _ := r.newBundle(1000)
			var began [erasure.Shards]sync.Once
			placing.Go(func() {
				<-start
				r.place(ctx, g, 1, indexes, func(_ io.Writer, index int) error {
					began[index].Do(writing.Done)
					<-ctx.Done()
					return ctx.Err()
				})
			})
		}
		close(start)
		writing.Wait()
		if slices.ContainsFunc(r.members, func(m remote.Member) bool { return r.puts.active(m.Name) == 0 }) {
			t.Errorf("round %d: a host is idle, so another has two shards", round)
		}
		cancel()
		placing.Wait()
	}
}

func TestAPlacementReportsItsProgress(t *testing.T) {
	r := newRig(t, 30)
	g, stored := r.newBundle(8 << 20)
	for _, h := range r.hosts {
		h.Set(sim.Change{Bandwidth: new(int64(1 << 20))})
	}
	var moved atomic.Int64
	must.Get(r.Place(piece.WithProgress(r.ctx, func(n int) { moved.Add(int64(n)) }), g, 9, stored, nil))
	if moved.Load() < g.Ref.Len()/10 { // far more than reading the last blocks back brings
		t.Errorf("only %d bytes were reported", moved.Load())
	}
}

func TestAHostThatBrokeOneWriteComesBeforeOneThatIsKnownToBeSlow(t *testing.T) {
	for failure, wantFirst := range map[error]bool{io.ErrUnexpectedEOF: true, errStalled: false} {
		stalling, once := &candidate{cost: 8}, &candidate{tries: 1, cost: 1}
		hosts := []*candidate{stalling, once}
		isNext := func() bool {
			c, _ := cheapest(hosts, time.Now(), func(*candidate) bool { return true })
			return c == once
		}
		noteFailure(hosts, once, failure)
		if isNext() != wantFirst {
			t.Errorf("after %v, it comes first: %v", failure, !wantFirst)
		}
		noteFailure(hosts, once, failure)
		if isNext() {
			t.Errorf("after %v twice, it still comes first", failure)
		}
	}
}
