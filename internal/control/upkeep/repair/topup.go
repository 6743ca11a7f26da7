package repair

import (
	"context"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/plan"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
)

// TopUps makes whole the bundles that pushes build on. A commit may rest on a stored bundle only if that has all its
// shards, so a push asks for a top-up of each that lacks some. If it lacks only a few, the top-up writes them to three
// stagers, from where placement takes them to hosts. Otherwise it writes them straight to hosts.
type TopUps struct {
	tenure     *tenure.Tenure
	picture    func() *fleet.Picture
	dispatcher *dispatch.Dispatcher
	changes    Changes

	// What RepairPushed saw when it last ran.
	seen        *fleet.Picture
	seenChanges int64
}

// NewTopUps returns a TopUps that queues its work with d.
func NewTopUps(t *tenure.Tenure, picture func() *fleet.Picture, d *dispatch.Dispatcher, changes Changes) *TopUps {
	return &TopUps{tenure: t, picture: picture, dispatcher: d, changes: changes}
}

// Serve serves leaderapi.TopUpMethod.
func (u *TopUps) Serve(ctx context.Context, req leaderapi.TopUp) (out leaderapi.ToppedUp, err error) {
	if len(req.Gens) > leaderapi.MaxTopUp {
		return out, rpc.Errorf(http.StatusBadRequest, "a top-up can name at most %d generations", leaderapi.MaxTopUp)
	}
	u.dispatcher.NotePushed(req.Gens)
	for gens, until := req.Gens, time.Now().Add(leaderapi.PollWait); ; gens = out.Pending {
		began := time.Now()
		out, err = u.start(req.User.Share(), gens)
		if err != nil || !req.Wait || len(out.Pending) == 0 || len(out.Stuck) > 0 || began.After(until) {
			return out, err
		}
		if err := clock.Sleep(ctx, max(tenure.Tick/10, clock.Rest(began, 4, 2*time.Second))); err != nil {
			return out, err
		}
	}
}

// start queues a top-up for each generation that is not durable and has none yet.
func (u *TopUps) start(user catalog.UserID, gens []uint64) (out leaderapi.ToppedUp, err error) {
	var tasks []*dispatch.Task
	p := u.picture()
	err = u.tenure.Read(func(v *catalog.View) {
		for _, gen := range gens {
			g, exists := storage.GenerationByID(v, gen)
			if !exists || storage.HealthOf(v, g).Durable() {
				continue
			}
			if job, ok := plan.TopUp(p, &g); ok {
				t := dispatch.NewTask(p, job)
				if keeper, ok := kept.Keeper(p.Roster, gen); ok {
					t.Prefer(keeper.ID)
				}
				tasks = append(tasks, t)
			} else if len(g.Copies) == 0 && fleet.Count(&g, p.Counts).Durable() {
				out.Pending = append(out.Pending, gen) // the picture is behind the catalog, and the next will show what it lacks
			} else {
				out.Stuck = append(out.Stuck, gen)
			}
		}
	})
	if len(tasks) == 0 {
		return out, err
	}
	pending, stuck := u.dispatcher.OfferTopUps(user, tasks)
	return leaderapi.ToppedUp{Pending: append(out.Pending, pending...), Stuck: append(out.Stuck, stuck...)}, nil
}

// RepairPushed queues the repairs of recently pushed bundles if pieces have stopped counting since its last call, so
// that the next push finds them whole. A survey would find them too, but it queues only the weakest bundles.
// Only one goroutine may call it.
func (u *TopUps) RepairPushed() error {
	p, changes := u.picture(), u.changes.ChangeCount()
	nothingLost := u.seen != nil && changes == u.seenChanges && !lostSince(u.seen, p)
	u.seen, u.seenChanges = p, changes
	if nothingLost {
		return nil
	}
	for gens := range slices.Chunk(u.dispatcher.Pushed(), tenure.SnapshotGens) {
		var tasks []*dispatch.Task
		if err := u.tenure.Read(func(v *catalog.View) {
			for _, gen := range gens {
				g, _ := storage.GenerationByID(v, gen)
				if job, ok := plan.Job(p, &g, leaderapi.Repair); ok {
					tasks = append(tasks, dispatch.NewTaskIn(v, p, job))
				}
			}
		}); err != nil {
			return err
		}
		u.dispatcher.Offer(tasks...)
	}
	return nil
}

// lostSince reports whether p shows a node as lost or removed that an earlier picture did not.
func lostSince(earlier, p *fleet.Picture) bool {
	return slices.ContainsFunc(earlier.Nodes, func(was fleet.Node) bool {
		now := p.Node(was.ID)
		return was.ID != 0 && !was.Lost && (now.Lost || now.ID == 0)
	})
}
