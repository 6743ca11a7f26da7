package upkeep

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/piece"
)

// recordFindings puts what a job learnt about pieces into the catalog. lives holds each node's Starts as of the
// start of the job.
func (l *leader) recordFindings(ctx context.Context, r leaderapi.Result, lives map[catalog.NodeID]uint32) error {
	l.queue.writes.add(r.Written, time.Now())
	l.distrust(r.Unkept)
	if err := l.recordVerdicts(ctx, r); err != nil {
		return err
	}
	bad := r.Bad
	// A shard also counts as bad if its host answers probes but will not give it. If most other hosts did answer the
	// stager, the fault cannot be the stager's.
	if len(r.Good) >= storage.Shards-storage.ShardsNeeded {
		for _, at := range r.Silent {
			if l.picture.Load().node(at.Node).up && at.Index != storage.CopyIndex {
				bad = append(bad, at)
			}
		}
	}
	bad, err := l.matching(bad, notMissing)
	if err != nil {
		return err
	}
	if _, err := l.markMissing(ctx, bad); err != nil {
		return err
	}
	for _, at := range bad {
		l.mu.Lock()
		run := l.live.strike(at, time.Now())
		l.mu.Unlock()
		if run&(run-1) == 0 { // log only at each power of two
			slog.Warn("piece is absent or corrupt", "on", l.picture.Load().node(at.Node).Name, "piece", piece.NameAt(at).String(), "lately", run)
		}
	}
	found, err := l.matching(r.Good, func(p storage.Piece) bool { return p.Missing && !p.Wrong })
	if err == nil && len(found) > 0 {
		_, err = remote.Do(ctx, l.Cluster, storage.RestorePieces{Pieces: found, NodeStarts: lives})
		l.marks.Add(1)
	}
	return err
}

// recordVerdicts puts the outcome of comparing shards with their bundle into the
// catalog. No host is blamed: it cannot make a wrong shard that authenticates.
func (l *leader) recordVerdicts(ctx context.Context, r leaderapi.Result) error {
	wrong, err := l.matching(r.Wrong, func(p storage.Piece) bool { return !p.Wrong })
	if err != nil {
		return err
	}
	right, err := l.matching(r.Right, func(p storage.Piece) bool { return p.Wrong })
	if err != nil || len(wrong)+len(right) == 0 {
		return err
	}
	if len(wrong) > 0 {
		slog.Error("shards authenticate, but do not match their bundle", "generation", wrong[0].Gen, "shards", len(wrong), "lost", r.Broken)
	}
	if l.Cluster.Version() < catalog.V2 {
		return nil // a repair now would seal the right bytes with the key and nonces of the wrong ones
	}
	if _, err := l.markMissing(ctx, wrong); err != nil {
		return err
	}
	defer l.marks.Add(1)
	_, err = remote.Do(ctx, l.Cluster, storage.JudgeShards{Wrong: wrong, Right: right})
	return err
}

// matching keeps the pieces that the catalog lists and that pass the test.
func (l *leader) matching(pieces []storage.Location, test func(storage.Piece) bool) (kept []storage.Location, err error) {
	if len(pieces) == 0 {
		return nil, nil
	}
	err = l.read(func(v *catalog.View) {
		for _, at := range pieces {
			if p, ok := storage.PieceAt(v, at); ok && test(p) {
				kept = append(kept, at)
			}
		}
	})
	return kept, err
}

// distrust makes a host sick at once if it acknowledged a shard and did not keep it. Stagers avoid such a host
// from then on, so it might never return the three bad pieces that it usually takes.
func (l *leader) distrust(unkept []storage.Location) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, at := range unkept {
		if run := l.live.strike(at, time.Now()); run > 0 && run <= sickAt {
			l.live.nodes[at.Node].strikes = sickAt
			slog.Warn("host acknowledged a shard and did not keep it", "on", l.live.nodes[at.Node].Name, "piece", piece.NameAt(at).String())
		}
	}
}

func notMissing(p storage.Piece) bool { return !p.Missing }

// welcomeBack takes pieces that are marked as missing and are in the node's listing again. Those that were only
// absent from a listing count again at once. Those that failed a read, or were marked before V2, must first pass a
// read.
func (l *leader) welcomeBack(ctx context.Context, n storage.Node, pieces []storage.Location) error {
	for batch := range slices.Chunk(pieces, stepPieces) {
		var back []storage.Location
		var reads []*task
		err := l.read(func(v *catalog.View) {
			for _, at := range batch {
				if piece, listed := storage.PieceAt(v, at); piece.OnlyAbsent() {
					back = append(back, at)
				} else if listed && !n.Verified {
					g, _ := storage.GenerationByID(v, at.Gen)
					reads = append(reads, l.picture.Load().check(&g, leaderapi.Recheck, []storage.Location{at}, rebuilt))
				}
			}
		})
		if l.offer(reads...); err == nil && len(back) > 0 {
			_, err = remote.Do(ctx, l.Cluster, storage.RecordListing{NodeStarts: n.Starts, Back: back})
			l.marks.Add(1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// markMissing stops counting those of the pieces that are still listed, and says how many that is.
func (l *leader) markMissing(ctx context.Context, pieces []storage.Location) (marked int, err error) {
	return l.mark(ctx, pieces, func(batch []storage.Location) catalog.Command[struct{}] { return storage.MarkPieces{Missing: batch} })
}

// markAbsent is markMissing for pieces that a later listing may bring back.
func (l *leader) markAbsent(ctx context.Context, pieces []storage.Location) (marked int, err error) {
	if m, err := l.meta(); err != nil || m.Version < catalog.V2 {
		return l.markMissing(ctx, pieces)
	}
	return l.mark(ctx, pieces, func(batch []storage.Location) catalog.Command[struct{}] { return storage.RecordListing{Absent: batch} })
}

func (l *leader) mark(ctx context.Context, pieces []storage.Location, command func([]storage.Location) catalog.Command[struct{}]) (marked int, err error) {
	for batch := range slices.Chunk(pieces, stepPieces) {
		if batch, err = l.matching(batch, notMissing); err == nil && len(batch) > 0 {
			_, err = remote.Do(ctx, l.Cluster, command(batch))
			l.marks.Add(1)
		}
		if err != nil {
			return marked, err
		}
		marked += len(batch)
		l.badPieces.Add(int64(len(batch)))
		piecesMissing.Add(float64(len(batch)))
	}
	return marked, nil
}
