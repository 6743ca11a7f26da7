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
	if err := l.blame(ctx, r.Unkept); err != nil {
		return err
	}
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
	if _, err := l.markMissing(ctx, bad); err != nil {
		return err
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
	if _, err := l.mark(ctx, wrong, l.recordMissing); err != nil {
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

// blame counts pieces against the nodes that have lost or damaged them, and puts those that are hosts on trial.
// It comes before the pieces are marked, so that neither their repair nor the next leader trusts those hosts.
func (l *leader) blame(ctx context.Context, lost []storage.Location) error {
	if len(lost) == 0 {
		return nil
	}
	var lapses []storage.Location
	if err := l.read(func(v *catalog.View) {
		if v.Version() >= catalog.V3 {
			lapses = slices.DeleteFunc(slices.Clone(lost), func(at storage.Location) bool { return !storage.IsLapse(v, at) })
		}
	}); err != nil {
		return err
	}
	for _, at := range lost {
		l.mu.Lock()
		run := l.live.strike(at, time.Now())
		l.mu.Unlock()
		if run&(run-1) == 0 { // log only at each power of two
			slog.Warn("piece is absent or corrupt", "on", l.picture.Load().node(at.Node).Name, "piece", piece.NameAt(at).String(), "lately", run)
		}
	}
	if len(lapses) == 0 {
		return nil
	}
	if _, err := remote.Do(ctx, l.Cluster, storage.OpenTrials{Lost: lapses, ForgiveEvery: trialTerms{l.HostLostAfter}.forgiveEvery()}); err != nil {
		return err
	}
	return l.refresh()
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
		l.offer(reads...)
		if err == nil && len(back) > 0 {
			_, err = remote.Do(ctx, l.Cluster, storage.RecordListing{NodeStarts: n.Starts, Back: back})
			l.marks.Add(1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// markMissing stops counting those of the pieces that are still listed, blames their nodes, and says how many that is.
func (l *leader) markMissing(ctx context.Context, pieces []storage.Location) (marked int, err error) {
	return l.mark(ctx, pieces, l.blame, l.recordMissing)
}

// markAbsent is markMissing for pieces that a later listing may bring back.
func (l *leader) markAbsent(ctx context.Context, pieces []storage.Location) (marked int, err error) {
	if m, err := l.meta(); err != nil || m.Version < catalog.V2 {
		return l.markMissing(ctx, pieces)
	}
	return l.mark(ctx, pieces, l.blame, l.recordAbsent)
}

func (l *leader) recordMissing(ctx context.Context, pieces []storage.Location) error {
	_, err := remote.Do(ctx, l.Cluster, storage.MarkPieces{Missing: pieces})
	return err
}

func (l *leader) recordAbsent(ctx context.Context, pieces []storage.Location) error {
	_, err := remote.Do(ctx, l.Cluster, storage.RecordListing{Absent: pieces})
	return err
}

// mark takes the steps for each batch of those pieces that are listed and not yet missing.
func (l *leader) mark(ctx context.Context, pieces []storage.Location, steps ...func(context.Context, []storage.Location) error) (marked int, err error) {
	for batch := range slices.Chunk(pieces, stepPieces) {
		batch, err = l.matching(batch, notMissing)
		for _, step := range steps {
			if err == nil && len(batch) > 0 {
				err = step(ctx, batch)
				l.marks.Add(1)
			}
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
