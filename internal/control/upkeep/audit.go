package upkeep

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/piece"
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
	p, doubted := s.picture.Load(), map[uint64][]catalog.Location{}
	err = s.read(func(v *catalog.View) {
		for _, at := range pieces {
			if piece, ok := v.Piece(at); ok && p.reaches(piece) {
				doubted[at.Gen] = append(doubted[at.Gen], at)
			}
		}
		for gen, pieces := range doubted {
			g, _ := v.Generation(gen)
			tasks = append(tasks, p.check(&g, Recheck, pieces, rebuilt))
		}
	})
	s.offer(tasks...)
	return none, err
}

// check makes a task that reads the given pieces.
func (p *picture) check(g *catalog.Generation, kind Kind, pieces []catalog.Location, d depth) *task {
	t := p.task(Job{Ticket: Ticket{Kind: kind, Gen: g.Ref.Gen}, Generation: *g, Check: pieces, Rebuild: d == rebuilt})
	t.check, t.depth = pieces, d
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
	s.queue.writes.add(r.Written, time.Now())
	s.distrust(r.Unkept)
	if err := s.recordVerdicts(ctx, r); err != nil {
		return err
	}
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
			slog.Warn("piece is absent or corrupt", "on", s.picture.Load().node(at.Node).Name, "piece", piece.NameAt(at).String(), "lately", run)
		}
	}
	found, err := s.matching(r.Good, func(p catalog.Piece) bool { return p.Missing && !p.Wrong })
	if err == nil && len(found) > 0 {
		_, err = remote.Do(ctx, s.Cluster, catalog.RestorePieces{Pieces: found, Lives: lives})
		s.marks.Add(1)
	}
	return err
}

// recordVerdicts puts the outcome of comparing shards with their bundle into the
// catalog. No host is blamed: it cannot make a wrong shard that authenticates.
func (s *spell) recordVerdicts(ctx context.Context, r Result) error {
	wrong, err := s.matching(r.Wrong, func(p catalog.Piece) bool { return !p.Wrong })
	if err != nil {
		return err
	}
	right, err := s.matching(r.Right, func(p catalog.Piece) bool { return p.Wrong })
	if err != nil || len(wrong)+len(right) == 0 {
		return err
	}
	if len(wrong) > 0 {
		slog.Error("shards authenticate, but do not match their bundle", "generation", wrong[0].Gen, "shards", len(wrong), "lost", r.Broken)
	}
	if s.Cluster.Version() < catalog.V2 {
		return nil // a repair now would seal the right bytes with the key and nonces of the wrong ones
	}
	if _, err := s.markMissing(ctx, wrong); err != nil {
		return err
	}
	defer s.marks.Add(1)
	_, err = remote.Do(ctx, s.Cluster, catalog.JudgeShards{Wrong: wrong, Right: right})
	return err
}

// matching keeps the pieces that the catalog lists and that pass the test.
func (s *spell) matching(pieces []catalog.Location, test func(catalog.Piece) bool) (kept []catalog.Location, err error) {
	if len(pieces) == 0 {
		return nil, nil
	}
	err = s.read(func(v *catalog.View) {
		for _, at := range pieces {
			if p, ok := v.Piece(at); ok && test(p) {
				kept = append(kept, at)
			}
		}
	})
	return kept, err
}

// distrust makes hosts sick at once for shards that they acknowledged and did not keep.
// Stagers avoid such a host from then on, so it might never get the usual three strikes.
func (s *spell) distrust(unkept []catalog.Location) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, at := range unkept {
		if run := s.live.strike(at, time.Now()); run > 0 && run <= sickAt {
			s.live.nodes[at.Node].strikes = sickAt
			slog.Warn("host acknowledged a shard and did not keep it", "on", s.live.nodes[at.Node].Name, "piece", piece.NameAt(at).String())
		}
	}
}

// auditor returns a step that compares every shard with its bundle once in AuditEvery. It
// goes round the generations from a random start, since no leader may last a round.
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
			if err := s.read(func(v *catalog.View) { next = v.IssuedID(rand.Float64()) }); err != nil {
				return err
			}
		}
		var tasks []*task
		p, due := s.picture.Load(), int(owed)
		next, err = s.walk(next, due, func(_ *catalog.View, g *catalog.Generation) {
			if pieces := p.readable(g, 0); len(pieces) > 0 && !p.cutOff {
				tasks = append(tasks, p.check(g, Audit, pieces, rebuilt))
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

// auditSuspects starts the spot checks that are due, and looks for more bad
// shards on each host that has had one, since rot seldom comes alone.
func (s *spell) auditSuspects() error {
	if err := s.spotCheck(time.Now()); err != nil {
		return err
	}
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
				tasks = append(tasks, p.check(g, Audit, p.readable(g, id), wholePiece))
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
