package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/erasure"
	"granary/internal/piece"
	"granary/internal/shardio"
)

func idsOf(kept []storage.Backup) (ids []uint64) {
	for _, b := range kept {
		ids = append(ids, b.ID)
	}
	return ids
}

// Mend rebuilds the shards that the kept backups have lost, and gives their indexes to the hosts that lack them.
// It renews the Report as it goes, also if it fails. If deep, it waits for slow hosts, reads every piece,
// and takes a damaged one for lost until it has been written again or read as good.
func (w *Writer) Mend(ctx context.Context, deep bool) error {
	on := fanOut(onMost)
	if deep {
		on = onEach
	}
	return errors.Join(w.mend(ctx, on, deep))
}

// mend does the work of Mend, and calls the hosts through on. It returns two errors, because hosts that did not answer
// are a reason to try again, but not to warn the operator.
func (w *Writer) mend(ctx context.Context, on fanOut, deep bool) (unanswered, failure error) {
	w.mending.Lock()
	defer w.mending.Unlock()
	state, _, err := w.local()
	if err != nil || len(state.Kept) == 0 {
		return nil, err
	}
	if err := w.cfg.Cluster.Refresh(ctx); err != nil {
		return nil, err
	}
	all, up := w.hosts()
	s := newClaims(w.store, w.cfg.Keys)
	if answered := s.ask(ctx, on, up); answered < len(up) {
		unanswered = fmt.Errorf("%d hosts do not say which backups they have: %w", len(up)-answered, s.lastErr)
	}
	var knownDamage []storage.Location
	if err := w.read(func(v *catalog.View) error {
		knownDamage = storage.BackupDamage(v)
		mayPrune := prunable(v)
		maps.DeleteFunc(s.pieces, func(name piece.Name, _ []claim) bool { return mayPrune(name) })
		maps.DeleteFunc(w.indexes, func(id uint64, _ index) bool { return mayPrune(indexName(id)) })
		return nil
	}); err != nil {
		return unanswered, err
	}
	maps.Copy(s.indexes, w.indexes)
	s.openIndexes(ctx)
	s.forgetDeleted(idsOf(state.Kept)...)
	w.indexes = s.indexes
	failure = w.adoptLate(ctx, s)
	damaged := knownDamage
	if deep {
		damaged, err = w.audit(ctx, s, knownDamage)
		failure = errors.Join(failure, err)
	}
	s.disbelieve(damaged)

	layouts := make([]layout, len(state.Kept))
	for i, kept := range state.Kept {
		layouts[i].Backup, layouts[i].holders = kept, s.holders(kept.ID)
		for segment := range s.indexes[kept.ID].Segments {
			g, _ := w.shortfall(s, s.indexes[kept.ID], segment)
			layouts[i].segments = append(layouts[i].segments, g.Shards)
		}
	}
	publish := func(settled bool) {
		if ctx.Err() == nil { // otherwise hosts whose calls were cut short would be reported as lacking shards
			w.report.Store(w.Report().next(layouts, all, s.asked, settled))
		}
	}
	publish(false)
	defer func() { publish(w.keepsOnly(state.Kept)) }()
	for i, kept := range slices.Backward(state.Kept) {
		if err := w.mendBackup(ctx, s, &layouts[i]); err != nil {
			failure, layouts[i].stuck = errors.Join(failure, fmt.Errorf("backup %d: %w", kept.ID, err)), true
		}
		publish(false)
	}
	failure = errors.Join(failure, w.noteDamage(ctx, s, layouts, knownDamage, damaged))
	// Each host takes the indexes at its own pace, and one that is cut short gets the rest next time.
	sealed := map[uint64][]byte{}
	for _, kept := range state.Kept {
		if x, ok := s.indexes[kept.ID]; ok {
			sealed[kept.ID] = x.seal(w.cfg.Keys)
		}
	}
	up = slices.DeleteFunc(up, func(n storage.Node) bool { return !s.asked[n.Name] })
	errs := on(ctx, up, func(ctx context.Context, host storage.Node) (err error) {
		for id, index := range sealed {
			if err == nil && !slices.ContainsFunc(s.pieces[indexName(id)], func(h claim) bool { return h.host.ID == host.ID }) {
				err = w.put(ctx, host, indexName(id), index)
			}
		}
		return err
	})
	return errors.Join(unanswered, cmp.Or(errs...)), failure
}

// keepsOnly reports whether these are all the backups, with no other being written or looked for.
func (w *Writer) keepsOnly(kept []storage.Backup) bool {
	if w.writing.Load() { // this is read before the catalog, since a new backup is recorded there before this turns false
		return false
	}
	state, _, err := w.local()
	return err == nil && state.Unsearched == 0 && slices.Equal(idsOf(state.Kept), idsOf(kept))
}

// mendBackup mends each segment of a backup, and updates its layout. It goes on after a segment fails, since each of
// the others may be about to lose a shard.
func (w *Writer) mendBackup(ctx context.Context, s *claims, l *layout) (failure error) {
	x, ok := s.indexes[l.ID]
	if !ok {
		return errors.New("no host gives its index")
	}
	for segment := range x.Segments {
		var err error
		if l.segments[segment], err = w.mendSegment(ctx, s, x, segment); err != nil && failure == nil {
			failure = fmt.Errorf("part %d: %w", segment+1, err)
		}
	}
	return failure
}

// mendSegment writes the shards that a segment lacks. It returns where its shards lie afterwards, also if it fails.
func (w *Writer) mendSegment(ctx context.Context, s *claims, x index, segment int) (storage.Pieces, error) {
	g, wanted := w.shortfall(s, x, segment)
	if len(wanted) == 0 {
		return g.Shards, nil
	}
	if len(shardio.Locations(s.locate(x, segment))) < storage.ShardsNeeded {
		return g.Shards, shardio.ErrUnreadable
	}
	data, err := s.read(ctx, w.fleet, x, segment, make([]byte, g.Ref.BodyLen))
	g, wanted = w.shortfall(s, x, segment) // the read may have found more shards damaged
	if err != nil || len(wanted) == 0 {
		return g.Shards, err
	}
	placed, err := w.answering(s).Place(ctx, g, segmentAttempt(segment), data, wanted)
	for _, r := range placed.Receipts {
		g.Shards[r.Index] = storage.Piece{Node: r.Node}
	}
	return g.Shards, err
}

// answering returns a fleet of only those hosts that have just said which backups they have.
//
// The ordinary fleet will not do. It replaces a stalled host with a spare, but when no spare is left it waits about a
// minute for that host, and like every placement it keeps to the hosts that it began with. This fleet fails at once
// instead, so that tend soon starts again, with the hosts that have come back meanwhile.
func (w *Writer) answering(s *claims) *shardio.Fleet {
	return shardio.NewWithRoster(w.cfg.Cluster.RPC, func() *remote.Roster {
		now := w.cfg.Cluster.Roster()
		members := slices.Clone(now.Members)
		for i, m := range members {
			members[i].Up = m.Up && s.asked[m.Name]
		}
		return remote.NewRoster(members, now.DomainCap)
	})
}

// shortfall returns a segment as it lies now, and the shards to write. Like a
// bundle's, a shard is not rebuilt while the host that first took it is only absent, unless it is known to be damaged.
func (w *Writer) shortfall(s *claims, x index, segment int) (g storage.Generation, wanted []int) {
	size := erasure.ShardLen(x.Segments[segment].Ref)
	for i := range storage.Shards {
		name := shardName(x.ID, segment, i)
		s.pieces[name] = slices.DeleteFunc(s.pieces[name], func(h claim) bool { return h.size != size })
	}
	g, roster := s.locate(x, segment), w.cfg.Cluster.Roster()
	g.Placed = true // the write then counts as a repair, and may use the room that hosts keep for those
	for i, p := range g.Shards {
		if p.Node == 0 {
			first := x.Segments[segment].Shards[i]
			if host, known := roster.Member(first.Node); known && !host.Lost && !s.asked[host.Name] && !s.damaged[shardName(x.ID, segment, i).On(first.Node)] {
				g.Shards[i] = first
			}
		}
		if host, known := roster.Member(g.Shards[i].Node); !known || host.Draining {
			wanted = append(wanted, i)
		}
	}
	return g, wanted
}
