package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/progress"
	"granary/internal/must"
	"granary/internal/rpc"
)

// gateways are boards that call each other directly. One that is dead is nil.
type gateways struct {
	*testing.T
	boards    map[string]*Board
	roster    view
	knowsDead bool   // the roster lacks those that are dead
	cutOff    string // names one that reaches no other
	moved     uint64 // the command that last moved the tag
	delivered atomic.Int64
}

var errDead = errors.New("dead")

func overTheWire[T any](sent T) (received T) {
	must.Do(cbor.Unmarshal(must.Get(cbor.Marshal(sent)), &received))
	return received
}

func newGateways(t *testing.T, n int) *gateways {
	gs := &gateways{T: t, boards: map[string]*Board{}}
	for i := range n {
		gs.roster = append(gs.roster, newGateway(rpc.Peer{Name: fmt.Sprint(i)}, 0))
		gs.restart(i)
	}
	gs.settle()
	return gs
}

func (gs *gateways) restart(i int) {
	gs.roster[i].boot++
	self := gs.roster[i].Name
	isReached := func(to rpc.Peer) bool { return gs.boards[to.Name] != nil && self != gs.cutOff && to.Name != gs.cutOff }
	gs.boards[self] = newBoard(0, network{
		self: self,
		up: func() view {
			return slices.DeleteFunc(slices.Clone(gs.roster), func(g gateway) bool { return gs.knowsDead && gs.boards[g.Name] == nil })
		},
		deliver: func(_ context.Context, to rpc.Peer, d delivery) error {
			if !isReached(to) {
				return errDead
			}
			gs.delivered.Add(int64(len(d.Rows)))
			gs.boards[to.Name].take(overTheWire(d))
			return nil
		},
		ask: func(ctx context.Context, to rpc.Peer, q question) (answer, error) {
			if !isReached(to) {
				return answer{}, errDead
			}
			return overTheWire(gs.boards[to.Name].serve(ctx, overTheWire(q))), nil
		},
		roster: func() (all []remote.Member) {
			for _, g := range gs.roster {
				all = append(all, remote.Member{Node: storage.Node{Name: g.Name, Starts: uint32(g.boot)}, Up: gs.boards[g.Name] != nil})
			}
			return all
		},
		lastMove: func(context.Context, catalog.RepoID, string) (uint64, error) { return gs.moved, nil },
	})
}

// deliver gives each gateway one round of deliveries.
func (gs *gateways) deliver() {
	for _, g := range gs.roster {
		if b := gs.boards[g.Name]; b != nil {
			var running sync.WaitGroup
			b.startDeliveries(gs.Context(), &running)
			running.Wait()
		}
	}
}

// settle lets the gateways deliver all that they have.
func (gs *gateways) settle() {
	var before int64
	for range 5 {
		time.Sleep(redeliverAfter)
		before = gs.delivered.Load()
		gs.deliver()
		for _, b := range gs.boards {
			b.filled.Store(true)
		}
	}
	if gs.delivered.Load() != before {
		gs.Error("rows move for ever")
	}
}

const numServers, numFailed = 300, 30

// report has each server begin at one gateway and end at another.
func (gs *gateways) report() {
	for second, state := range []progress.State{progress.Pulling, progress.Finished} {
		for i := range numServers {
			r := following(said(fmt.Sprint(i), 0, second, state, 0))
			if second > 0 && i < numFailed {
				r.Report.State = progress.Failed
			}
			gs.boards[fmt.Sprint((i+second)%len(gs.boards))].Record(r.User, false, r.Repo, r.Repo, 1, r.Report)
		}
	}
}

// check asks every gateway that is alive. One that is dead may have held reports back, so until the roster knows, a status is partial.
func (gs *gateways) check(when string) {
	gs.Helper()
	for name, b := range gs.boards {
		tag := b.Tag(gs.Context(), "admin/model", 1, "prod", progress.Head{Commit: commit(0)}, MostNamed)
		if f := tag.Live; tag.Partial != (len(gs.boards) < len(gs.roster) && !gs.knowsDead) || f.Followers != numServers || f.Finished() != numServers-numFailed || len(f.Stragglers) != numFailed {
			gs.Fatalf("%s, gateway %s says %s, names %d, and is partial: %t", when, name, f.Counts(), len(f.Stragglers), tag.Partial)
		}
		all, _ := b.gather(gs.Context(), question{Releases: true, Followed: true})
		got := listReleases(all.Releases, time.Now())
		if len(got) != 1 || got[0].Begun != numServers || got[0].Failed != numFailed || len(got[0].Stragglers) != maxNamed ||
			mostFollowed(all.Followed)[0].Reports != numServers {
			gs.Fatalf("%s, gateway %s lists %+v and %+v", when, name, got, all.Followed)
		}
	}
}

func TestReportsOutliveEveryPairOfGatewaysInTurn(t *testing.T) {
	for _, n := range []int{3, 8} {
		synctest.Test(t, func(t *testing.T) {
			gs := newGateways(t, n)
			gs.report()
			gs.settle()
			if got := gs.delivered.Load(); got > 2*numServers*numKeepers {
				t.Errorf("%d rows were delivered", got)
			}
			for i := range n {
				delete(gs.boards, fmt.Sprint(i))
				delete(gs.boards, fmt.Sprint((i+1)%n))
				gs.check("with two dead")
				gs.restart(i)
				gs.restart((i + 1) % n)
				gs.check("with two empty")
				gs.settle()
				gs.check("with all back")
			}
			gs.knowsDead = true
			delete(gs.boards, "0")
			delete(gs.boards, "1")
			gs.settle()
			gs.check("with two that are known to be dead")
		})
	}
}

func TestReportsOutliveRestartsThatAreQuickerThanTheRoster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gs := newGateways(t, 8)
		gs.report()
		gs.settle()
		for i, g := range gs.roster {
			gs.restart(i)
			gs.boards[g.Name].refill(t.Context(), false)
		}
		gs.settle()
		gs.check("after all have restarted")
	})
}

func TestAKeeperThatWasOutOfReachGetsItsReportsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gs := newGateways(t, 8)
		away := gs.boards["7"]
		delete(gs.boards, "7")
		gs.report()
		gs.settle()
		gs.boards["7"] = away
		gs.settle()
		gs.check("once it is back")

		for _, name := range []string{"1", "2", "3"} {
			delete(gs.boards, name)
		}
		if !away.Tag(t.Context(), "admin/model", 1, "prod", progress.Head{}, 0).Partial {
			t.Error("with three gateways dead, the status passes for whole")
		}
	})
}
