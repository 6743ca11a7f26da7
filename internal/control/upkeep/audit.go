package upkeep

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/rpc"
)

const (
	maxSuspects = 1 << 12 // the most pieces that one report may name
	cleanRun    = 64      // good pieces in a row that end the search of a host for more bad ones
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

// auditor returns a step that compares every shard with its bundle once in AuditEvery. It starts at a random
// generation, since leaders may change before a round is done. It goes faster than the default pace only while no
// user is being served.
func (l *leader) auditor() func() error {
	var next uint64
	var owed float64 // bundles
	last := time.Now()
	return func() error {
		m, err := l.meta()
		if err != nil || m.Bundles == 0 {
			return err
		}
		l.mu.Lock()
		period, now := l.AuditEvery, time.Now()
		if now.Sub(l.busyAt) < quietAfter {
			period = max(period, defaultAuditEvery)
		}
		l.mu.Unlock()
		owed = min(owed+float64(m.Bundles)*now.Sub(last).Seconds()/period.Seconds(), auditsAtOnce)
		if last = now; owed < 1 {
			return nil
		}
		if next == 0 {
			if err := l.read(func(v *catalog.View) { next = storage.IssuedID(v, rand.Float64()) }); err != nil {
				return err
			}
		}
		var tasks []*task
		p, due := l.picture.Load(), int(owed)
		next, err = l.walk(next, due, func(_ *catalog.View, g *storage.Generation) {
			if pieces := p.readable(g, 0); len(pieces) > 0 && !p.cutOff {
				tasks = append(tasks, p.check(g, leaderapi.Audit, pieces, rebuilt))
			}
		})
		owed, next = owed-float64(due), max(next, 1)
		l.auditAll(l.ctx, tasks, forRoutine, func(*task, leaderapi.Result) {})
		return err
	}
}

const auditsAtOnce = 64

// auditAll runs the tasks, a bounded number at once. It passes their results to each, one at a time.
func (l *leader) auditAll(ctx context.Context, tasks []*task, rank int, each func(*task, leaderapi.Result)) {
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
			l.audited.Add(1)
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
		if from := n.badGen; from != 0 && n.Role == storage.Host && !n.searching && l.searches < inventories {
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
func (l *leader) searchHost(id catalog.NodeID, start uint64) (err error) {
	good, wrapped := 0, false
	for from := start; !wrapped || from < start; {
		var tasks []*task
		p := l.picture.Load()
		if from, err = l.walk(from, walkGens, func(_ *catalog.View, g *storage.Generation) {
			sound := slices.ContainsFunc(g.Shards, func(piece storage.Piece) bool { return piece.Node == id && p.reaches(piece) })
			if sound && (!wrapped || g.Ref.Gen < start) {
				tasks = append(tasks, p.check(g, leaderapi.Audit, p.readable(g, id), wholePiece))
			}
		}); err != nil {
			return err
		}
		for batch := range slices.Chunk(tasks, 4) { // few at a time, since every read goes to one host
			l.auditAll(l.ctx, batch, forSickHost, func(_ *task, r leaderapi.Result) {
				if good++; len(r.Bad) > 0 {
					good = 0
				}
			})
			if good >= cleanRun || l.ctx.Err() != nil {
				return nil
			}
		}
		if from == 0 && wrapped {
			break
		} else if from == 0 {
			from, wrapped = 1, true
		}
	}
	return nil
}
