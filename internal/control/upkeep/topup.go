package upkeep

import (
	"context"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/kept"
	"granary/internal/rpc"
)

// A top-up is a repair that a push needs before it may commit. It writes only the shards that do not
// count, to three stagers, from where placement takes them to hosts. It waits in a lane
// of its own, which has no budget and in which users take turns.

const (
	// topUpTries is how many failures in a row make a push give up on the hosts.
	topUpTries = 2
	// maxHeld is the most shards of one bundle that go to stagers first. More would take more room than staging it again.
	maxHeld = storage.ShardsNeeded
	// maxPushed is how many generations of recent pushes the leader remembers. That is 16 TB of full bundles.
	maxPushed = 1 << 18
)

// planTopUp returns the job that would give g all its shards, if there is one that could succeed now.
// Unlike a repair, it waits for no inventory.
func (p *picture) planTopUp(g *storage.Generation) (job leaderapi.Job, ok bool) {
	job = leaderapi.Job{Ticket: leaderapi.Ticket{Kind: leaderapi.Repair, Gen: g.Ref.Gen}, Generation: *g}
	for i, piece := range g.Shards {
		if !p.counts(piece) {
			job.Write = append(job.Write, uint8(i))
		}
	}
	near := health(g, func(piece storage.Piece) bool { return p.counts(piece) && p.node(piece.Node).up })
	job.Hold = len(job.Write) <= maxHeld && len(p.stagers) >= storage.Copies
	return job, len(job.Write) > 0 && !health(g, p.counts).Durable() && len(g.Copies) == 0 && !p.cutOff && near.Readable() && p.room(g) >= len(job.Write)
}

// topUp serves leaderapi.TopUpMethod.
func (l *leader) topUp(ctx context.Context, req leaderapi.TopUp) (out leaderapi.ToppedUp, err error) {
	if len(req.Gens) > leaderapi.MaxTopUp {
		return out, rpc.Errorf(http.StatusBadRequest, "a top-up can name at most %d generations", leaderapi.MaxTopUp)
	}
	for _, gen := range req.Gens {
		l.queue.pushed.Add(gen, struct{}{})
	}
	for gens, until := req.Gens, time.Now().Add(pollHold); ; gens = out.Pending {
		began := time.Now()
		if out, err = l.startTopUps(req.User.Share(), gens); err != nil || !req.Wait || len(out.Pending) == 0 || len(out.Stuck) > 0 || began.After(until) {
			return out, err
		}
		if err := clock.Sleep(ctx, max(tick/10, clock.Rest(began, 4, 2*time.Second))); err != nil {
			return out, err
		}
	}
}

// startTopUps queues a top-up for each generation that is not durable and has none yet.
func (l *leader) startTopUps(user catalog.UserID, gens []uint64) (out leaderapi.ToppedUp, err error) {
	var tasks []*task
	p := l.picture.Load()
	err = l.read(func(v *catalog.View) {
		for _, gen := range gens {
			g, exists := storage.GenerationByID(v, gen)
			if !exists || storage.HealthOf(v, g).Durable() {
				continue
			}
			if job, ok := p.planTopUp(&g); ok {
				t := p.task(job)
				if keeper, ok := kept.Keeper(p.roster, gen); ok {
					t.holders = append(t.holders, keeper.ID) // it is likely to have the bundle on its own disk
				}
				tasks = append(tasks, t)
			} else if len(g.Copies) == 0 && health(&g, p.counts).Durable() {
				out.Pending = append(out.Pending, gen) // the next picture will show what it lacks
			} else {
				out.Stuck = append(out.Stuck, gen)
			}
		}
	})
	if len(tasks) == 0 {
		return out, err
	}
	defer l.dispatch()
	l.mu.Lock()
	defer l.mu.Unlock()
	pending, stuck := l.queue.want(user, tasks, time.Now())
	return leaderapi.ToppedUp{Pending: append(out.Pending, pending...), Stuck: append(out.Stuck, stuck...)}, nil
}

// want makes top-ups of these repairs, unless they are top-ups already or keep failing. A repair that is
// running may be waiting for a slow host, so a top-up runs beside it.
//
// Each gets a turn that is later than its user's last by the size of that one, and no earlier than
// the turn now being served. So users get equal shares, and a small push passes a large one.
func (q *queue) want(user catalog.UserID, repairs []*task, now time.Time) (pending, stuck []uint64) {
	promoted := false
	for _, t := range repairs {
		old := q.unique[taskKey{t.Kind, t.Gen}]
		if old != nil && old.failures >= topUpTries && now.Before(old.notBefore) {
			stuck = append(stuck, t.Gen)
			continue
		}
		pending = append(pending, t.Gen)
		if old != nil && old.topUp || len(q.waiting[topUps]) >= maxWaiting && q.nextTurn[user] > q.turn {
			continue
		}
		if old != nil && old.worker == nil {
			old.holders = t.holders
			t, promoted = old, true
		}
		t.topUp, t.turn = true, max(q.nextTurn[user], q.turn)
		q.nextTurn[user] = t.turn + t.Memory
		q.wait(t)
	}
	if promoted {
		q.waiting[leaderapi.Repair] = slices.DeleteFunc(q.waiting[leaderapi.Repair], func(t *task) bool { return t.topUp })
	}
	return pending, stuck
}

// pushedRepairs returns a step that queues the repairs of recently pushed bundles whenever pieces
// have stopped counting. A census would find them too, but it queues only the weakest.
func (l *leader) pushedRepairs() func() error {
	var seen *picture
	var marks int64
	return func() error {
		p, m := l.picture.Load(), l.marks.Load()
		if seen != nil && m == marks && !p.lostSince(seen) {
			seen = p
			return nil
		}
		seen, marks = p, m
		for gens := range slices.Chunk(l.queue.pushed.Keys(), walkGens) {
			var tasks []*task
			if err := l.read(func(v *catalog.View) {
				for _, gen := range gens {
					g, _ := storage.GenerationByID(v, gen)
					if job, ok := p.plan(&g, leaderapi.Repair); ok {
						tasks = append(tasks, p.task(job))
					}
				}
			}); err != nil {
				return err
			}
			l.offer(tasks...)
		}
		return nil
	}
}

// lostSince reports whether a node is lost or removed that was not in an earlier picture.
func (p *picture) lostSince(earlier *picture) bool {
	return slices.ContainsFunc(earlier.nodes, func(was standing) bool {
		now := p.node(was.ID)
		return was.ID != 0 && !was.Lost && (now.Lost || now.ID == 0)
	})
}
