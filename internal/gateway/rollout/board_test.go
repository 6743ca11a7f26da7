package rollout

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/format/progress"
	"granary/internal/must"
	"granary/internal/rpc"
)

// gateways are boards that call each other directly. One that is dead is nil.
type gateways struct {
	*testing.T
	boards    map[string]*Board
	roster    view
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
	gs.boards[gs.roster[i].Name] = newBoard(0, network{
		self: gs.roster[i].Name,
		up:   func() view { return append(view{}, gs.roster...) },
		deliver: func(_ context.Context, to rpc.Peer, d delivery) error {
			if gs.boards[to.Name] == nil {
				return errDead
			}
			gs.delivered.Add(int64(len(d.Rows)))
			gs.boards[to.Name].take(overTheWire(d))
			return nil
		},
		ask: func(_ context.Context, to rpc.Peer, q question) (answer, error) {
			if gs.boards[to.Name] == nil {
				return answer{}, errDead
			}
			return overTheWire(gs.boards[to.Name].answer(overTheWire(q))), nil
		},
	})
}

// settle lets the gateways deliver all that they have.
func (gs *gateways) settle() {
	var before int64
	for range 5 {
		time.Sleep(redeliverAfter)
		before = gs.delivered.Load()
		for _, b := range gs.boards {
			var running sync.WaitGroup
			b.startDeliveries(gs.Context(), &running)
			running.Wait()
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
			gs.boards[fmt.Sprint((i+second)%len(gs.boards))].Record(r.User, r.Repo, 1, r.Report)
		}
	}
}

// check asks every gateway that is alive.
func (gs *gateways) check(when string) {
	gs.Helper()
	for name, b := range gs.boards {
		tag := b.Tag(gs.Context(), "admin/model", 1, "prod", progress.Head{Commit: commit(0)}, MostNamed)
		if f := tag.Live; tag.Partial || f.Followers != numServers || f.Finished() != numServers-numFailed || len(f.Stragglers) != numFailed {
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
			gs.boards[g.Name].refill(t.Context())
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
