package upkeep

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/rpc"
)

const (
	maxSuspects = 1 << 12 // the most pieces that one report may name
	cleanRun    = 64      // good pieces in a row that end the search of a host for more bad ones
	maxSearches = 8       // hosts that are searched at once
	quietAfter  = 30 * time.Second
)

// The ranks of audits, from the most urgent to the least.
const (
	forOperator = iota
	forSickHost
	forRoutine
)

func (l *leader) suspect(_ context.Context, pieces []storage.Location) (none struct{}, err error) {
	if len(pieces) > maxSuspects {
		return none, rpc.Errorf(http.StatusBadRequest, "a report names at most %d pieces", maxSuspects)
	}
	var tasks []*task
	p, doubted := l.picture.Load(), map[uint64][]storage.Location{}
	err = l.read(func(v *catalog.View) {
		for _, at := range pieces {
			if piece, ok := storage.PieceAt(v, at); ok && p.reaches(piece) {
				doubted[at.Gen] = append(doubted[at.Gen], at)
			}
		}
		for gen, pieces := range doubted {
			g, _ := storage.GenerationByID(v, gen)
			tasks = append(tasks, p.check(&g, leaderapi.Recheck, pieces, rebuilt))
		}
	})
	l.offer(tasks...)
	return none, err
}

// check makes a task that reads the given pieces.
func (p *picture) check(g *storage.Generation, kind leaderapi.Kind, pieces []storage.Location, d depth) *task {
	t := p.task(leaderapi.Job{Ticket: leaderapi.Ticket{Kind: kind, Gen: g.Ref.Gen}, Generation: *g, Check: pieces, Rebuild: d == rebuilt})
	t.check, t.depth = pieces, d
	return t
}

// readable lists g's pieces on nodes that are up. If only is not 0, it lists just those on that node.
func (p *picture) readable(g *storage.Generation, only catalog.NodeID) (pieces []storage.Location) {
	for at := range g.Pieces() {
		if n := p.node(at.Node); n.up && !n.Lost && (only == 0 || only == at.Node) {
			pieces = append(pieces, at)
		}
	}
	return pieces
}

// auditor returns a step that compares every shard with its bundle once in AuditEvery. It goes on where the last
// leader stopped. Before V2 the catalog cannot say where that was, so it starts at a random generation.
func (l *leader) auditor() func() error {
	var at storage.AuditPosition // its Round is 0 before V2
	var owed float64             // bundles
	var noted time.Time
	last := time.Now()
	return func() error {
		var m catalog.Meta
		var stored storage.AuditPosition
		var age time.Duration
		now, p := time.Now(), l.picture.Load()
		if err := l.read(func(v *catalog.View) {
			m, age = *v.Meta(), unauditedAge(v, clock.Now())
			stored, _ = storage.AuditProgress(v)
			if m.Version >= catalog.V2 && at.Round == 0 {
				at = cmp.Or(stored, storage.AuditPosition{Round: 1, Next: 1})
			} else if at.Next == 0 {
				at.Next = max(storage.IssuedID(v, rand.Float64()), 1)
			}
		}); err != nil || m.Bundles == 0 || p.cutOff {
			return err
		}
		if grain := l.AuditEvery / 64; at.Round > 0 && at != stored && now.Sub(noted) >= min(grain, time.Minute) {
			if _, err := remote.Do(l.ctx, l.Cluster, storage.NoteAudit{Position: at, Grain: grain}); err != nil {
				return err
			}
			noted = now
		}
		owed = min(owed+auditPace(m.Bundles, l.auditPeriod(now), age)*now.Sub(last).Seconds(), auditBatch)
		last = now
		if owed < 1 {
			return nil
		}
		var tasks []*task
		due := int(owed)
		next, err := l.walk(at.Next, due, func(_ *catalog.View, g *storage.Generation) {
			if pieces := p.readable(g, 0); len(pieces) > 0 {
				tasks = append(tasks, p.check(g, leaderapi.Audit, pieces, rebuilt))
			}
		})
		if err != nil {
			return err
		}
		l.auditAll(l.ctx, tasks, forRoutine, func(*task, leaderapi.Result) {})
		if l.ctx.Err() != nil || l.picture.Load().cutOff {
			return nil // the batch may not have been read
		}
		owed, at.Next = owed-float64(due), max(next, 1)
		if next == 0 && at.Round > 0 {
			at.Round++
		}
		return nil
	}
}

// auditPeriod is AuditEvery, but no shorter than the default while users are being served.
func (l *leader) auditPeriod(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.busyAt) < quietAfter {
		return max(l.AuditEvery, defaultAuditEvery)
	}
	return l.AuditEvery
}

// auditPace is how many bundles to audit each second. It doubles when the oldest is nearly due, which makes up for
// growth and for lost time.
func auditPace(bundles int64, period, oldest time.Duration) float64 {
	pace := float64(bundles) / period.Seconds()
	if oldest > period-period/20 {
		return 2 * pace
	}
	return pace
}

// unauditedAge is the longest that a bundle may have gone without an audit, or zero if the catalog has no record.
func unauditedAge(v *catalog.View, now time.Time) time.Duration {
	_, since := storage.AuditProgress(v)
	if since.IsZero() || v.Meta().Bundles == 0 {
		return 0
	}
	return max(v.Age(since, now), 0)
}

const (
	auditsAtOnce = 64
	auditBatch   = 8 * auditsAtOnce // large enough that little time goes in waiting for a batch's slowest host
)

// auditAll is runAll for checks, which it counts.
func (l *leader) auditAll(ctx context.Context, tasks []*task, rank int, each func(*task, leaderapi.Result)) {
	l.runAll(ctx, tasks, rank, func(t *task, r leaderapi.Result) {
		l.audited.Add(1)
		each(t, r)
	})
}

// runAll runs the tasks in order, a bounded number at once. It passes their results to each, one at a time.
func (l *leader) runAll(ctx context.Context, tasks []*task, rank int, each func(*task, leaderapi.Result)) {
	type outcome struct {
		t *task
		r leaderapi.Result
	}
	done := make(chan outcome, auditsAtOnce)
	for running := 0; len(tasks) > 0 || running > 0; {
		if len(tasks) > 0 && running < auditsAtOnce {
			t := tasks[0]
			t.rank, t.report = rank, func(r leaderapi.Result) { done <- outcome{t, r} }
			tasks, running = tasks[1:], running+1
			l.offer(t)
			continue
		}
		select {
		case o := <-done:
			running--
			each(o.t, o.r)
		case <-ctx.Done():
			return
		}
	}
}

// auditSuspects starts the spot checks that are due, and looks for more bad
// shards on each host that has had one, since rot seldom comes alone.
func (l *leader) auditSuspects() error {
	if err := l.spotCheck(time.Now()); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, n := range l.live.nodes {
		if from := n.badGen; from != 0 && n.Role == storage.Host && !n.searching && l.searches < maxSearches {
			n.badGen, n.searching = 0, true
			l.searches++
			l.work.Go(func() {
				l.failed("auditing a host", l.searchHost(id, from))
				l.mu.Lock()
				defer l.mu.Unlock()
				n.searching = false
				l.searches--
			})
		}
	}
	return nil
}

// searchHost reads each of a host's shards, starting at the given generation and wrapping around. It stops early
// after cleanRun good shards in a row.
func (l *leader) searchHost(id catalog.NodeID, start uint64) error {
	x, err := l.currentIndex(l.ctx)
	if err != nil {
		return err
	}
	good, firsts := 0, x.firsts()
	for _, part := range [][2]uint64{{start, math.MaxUint64}, {0, start}} {
		for _, first := range firsts {
			gens := slices.DeleteFunc(x.gensOn(id, first), func(gen uint64) bool { return gen < part[0] || gen >= part[1] })
			for batch := range slices.Chunk(gens, 4) { // few at a time, since every read goes to one host
				var tasks []*task
				p := l.picture.Load()
				if err := l.readGens(l.ctx, batch, func(_ *catalog.View, g *storage.Generation) {
					if slices.ContainsFunc(g.Shards, func(piece storage.Piece) bool { return piece.Node == id && p.reaches(piece) }) {
						tasks = append(tasks, p.check(g, leaderapi.Audit, p.readable(g, id), wholePiece))
					}
				}); err != nil {
					return err
				}
				l.auditAll(l.ctx, tasks, forSickHost, func(_ *task, r leaderapi.Result) {
					good++
					if len(r.Bad) > 0 {
						good = 0
					}
				})
				if good >= cleanRun {
					return nil
				}
			}
		}
	}
	return nil
}
