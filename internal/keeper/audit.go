package keeper

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/cluster"
	"granary/internal/rpc"
)

const (
	maxSuspects = 1 << 12 // in one report
	cleanRun    = 64      // good pieces in a row that end the search of a host for more bad ones
	quietAfter  = 30 * time.Second
)

// The ranks of audits.
const (
	forOperator = iota
	forSickHost
	forRoutine
)

func (s *spell) suspect(_ context.Context, pieces []catalog.Location) (none struct{}, err error) {
	if len(pieces) > maxSuspects {
		return none, rpc.Errorf(http.StatusBadRequest, "a report names at most %d pieces", maxSuspects)
	}
	var tasks []*task
	p := s.picture.Load()
	err = s.read(func(v *catalog.View) {
		for _, at := range pieces {
			if piece, ok := v.Piece(at); ok && p.reaches(piece) {
				g, _ := v.Generation(at.Gen)
				tasks = append(tasks, p.check(&g, Recheck, []catalog.Location{at}, false))
			}
		}
	})
	s.offer(tasks...)
	return none, err
}

// check makes a task that reads the given pieces.
func (p *picture) check(g *catalog.Generation, kind Kind, pieces []catalog.Location, rebuild bool) *task {
	t := p.task(Job{Ticket: Ticket{Kind: kind, Gen: g.Ref.Gen}, Generation: *g, Check: pieces, Rebuild: rebuild})
	t.check, t.rebuild = pieces, rebuild
	return t
}

// readable lists g's pieces on nodes that are up, and on one node only unless that is 0.
func (p *picture) readable(g *catalog.Generation, only catalog.NodeID) (pieces []catalog.Location) {
	for at := range g.Pieces() {
		if n := p.node(at.Node); n.up && !n.Lost && (only == 0 || only == at.Node) {
			pieces = append(pieces, at)
		}
	}
	return pieces
}

// recordFindings puts what a job learnt about pieces into the catalog. The
// lives are those that the nodes were in before the job began.
func (s *spell) recordFindings(ctx context.Context, r Result, lives map[catalog.NodeID]uint32) error {
	bad := r.Bad
	// A host that answers probes and withholds a shard is lying too. That most
	// other hosts did answer shows that the fault is not the stager's.
	if len(r.Good) >= catalog.Shards-catalog.ShardsNeeded {
		for _, at := range r.Silent {
			if s.picture.Load().node(at.Node).up && at.Index != catalog.CopyIndex {
				bad = append(bad, at)
			}
		}
	}
	bad, err := s.listed(bad, false)
	if err != nil {
		return err
	}
	if _, err := s.markMissing(ctx, bad); err != nil {
		return err
	}
	for _, at := range bad {
		s.mu.Lock()
		run := s.live.strike(at, time.Now())
		s.mu.Unlock()
		if run&(run-1) == 0 { // ever more rarely
			slog.Warn("piece is absent or corrupt", "on", s.picture.Load().node(at.Node).Name, "piece", PieceName(at).String(), "lately", run)
		}
	}
	found, err := s.listed(r.Good, true)
	if err == nil && len(found) > 0 {
		_, err = cluster.Do(ctx, s.Cluster, catalog.RestorePieces{Pieces: found, Lives: lives})
		s.marks.Add(1)
	}
	return err
}

// auditor returns a step that reads every shard once in AuditEvery. It goes
// round the generations from a random start, since no leader may last a round.
// A pace above the default is kept only while no user is being served.
func (s *spell) auditor() func() error {
	var next uint64
	var owed float64 // bundles
	last := time.Now()
	return func() error {
		m, err := s.meta()
		if err != nil || m.Bundles == 0 {
			return err
		}
		s.mu.Lock()
		period, now := s.AuditEvery, time.Now()
		if now.Sub(s.busyAt) < quietAfter {
			period = max(period, defaultAuditEvery)
		}
		s.mu.Unlock()
		owed = min(owed+float64(m.Bundles)*now.Sub(last).Seconds()/period.Seconds(), auditsAtOnce)
		if last = now; owed < 1 {
			return nil
		}
		if next == 0 {
			next = rand.Uint64N(m.LastID)
		}
		var tasks []*task
		p, due := s.picture.Load(), int(owed)
		next, err = s.walk(next, due, func(_ *catalog.View, g *catalog.Generation) {
			if pieces := p.readable(g, 0); len(pieces) > 0 && !p.cutOff {
				tasks = append(tasks, p.check(g, Audit, pieces, false))
			}
		})
		owed, next = owed-float64(due), max(next, 1)
		s.auditAll(s.ctx, tasks, forRoutine, func(*task, Result) {})
		return err
	}
}

const auditsAtOnce = 64

// auditAll runs the tasks, a bounded number at once, and calls each with one result at a time.
func (s *spell) auditAll(ctx context.Context, tasks []*task, rank int, each func(*task, Result)) {
	type outcome struct {
		t *task
		r Result
	}
	done := make(chan outcome, auditsAtOnce)
	for running := 0; len(tasks) > 0 || running > 0; {
		if len(tasks) > 0 && running < auditsAtOnce {
			t := tasks[0]
			t.rank, t.report = rank, func(r Result) { done <- outcome{t, r} }
			tasks, running = tasks[1:], running+1
			s.offer(t)
			continue
		}
		select {
		case o := <-done:
			running--
			s.audited.Add(1)
			each(o.t, o.r)
		case <-ctx.Done():
			return
		}
	}
}

// auditSuspects looks for more bad shards on each host that has had one, since rot seldom comes alone.
func (s *spell) auditSuspects() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, n := range s.live.nodes {
		if from := n.badGen; from != 0 && n.Role == catalog.Host && !n.searching && s.searches < inventories {
			n.badGen, n.searching = 0, true
			s.searches++
			s.work.Go(func() {
				s.failed("auditing a host", s.searchHost(id, from))
				s.mu.Lock()
				defer s.mu.Unlock()
				n.searching = false
				s.searches--
			})
		}
	}
	return nil
}

// searchHost goes once round the host's shards from the given generation, or until they look sound.
func (s *spell) searchHost(id catalog.NodeID, start uint64) (err error) {
	good, wrapped := 0, false
	for from := start; !wrapped || from < start; {
		var tasks []*task
		p := s.picture.Load()
		if from, err = s.walk(from, walkGens, func(_ *catalog.View, g *catalog.Generation) {
			sound := slices.ContainsFunc(g.Shards, func(piece catalog.Piece) bool { return piece.Node == id && p.reaches(piece) })
			if sound && (!wrapped || g.Ref.Gen < start) {
				tasks = append(tasks, p.check(g, Audit, p.readable(g, id), false))
			}
		}); err != nil {
			return err
		}
		for batch := range slices.Chunk(tasks, 4) { // they all go to one host
			s.auditAll(s.ctx, batch, forSickHost, func(_ *task, r Result) {
				if good++; len(r.Bad) > 0 {
					good = 0
				}
			})
			if good >= cleanRun || s.ctx.Err() != nil {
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
