package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/erasure"
	"granary/internal/piece"
	"granary/internal/shardio"
)

const (
	tendEvery = 200 * time.Millisecond
	// patientAfter is how many mendings must fail before one waits for the slowest hosts, in case it needs them.
	patientAfter = 5
)

// tend looks after the backups that exist, until ctx ends. It mends them as soon as a backup is added or dropped, or
// a host has been lost, restarted, added or set to drain. It also does so every hour, and sooner after a failure.
func (w *Writer) tend(ctx context.Context) {
	var seenHosts []storage.Node
	var seenState storage.Backups
	var wasWriting, failed bool
	var due time.Time
	for failures := 0; clock.Sleep(ctx, tendEvery) == nil; {
		writing := w.writing.Load()
		state, hosts, err := w.local()
		unchanged := slices.Equal(hosts, seenHosts) && reflect.DeepEqual(state, seenState) && writing == wasWriting
		if unchanged && time.Now().Before(due) {
			continue
		}
		seenHosts, seenState, wasWriting = hosts, state, writing
		if !writing && (state.Unsearched != 0 || state.Unfinished()) {
			w.taking.Lock()
			_, err = w.settle(ctx)
			w.taking.Unlock()
		}
		on := fanOut(onMost)
		if unchanged && failed && failures >= patientAfter {
			on = onEach
		}
		unanswered, failure := w.mend(ctx, on, false)
		err = errors.Join(err, failure)
		failed = err != nil
		if !failed && unanswered == nil {
			failures, due = 0, time.Now().Add(usualPeriod)
			// Mend goes by the roster, which trails the catalog. A change that it has not seen needs another turn.
			if report := w.Report(); report != nil && len(state.Kept) > 0 {
				seenHosts = report.hosts
			}
		} else if ctx.Err() == nil {
			if failed { // some hosts of a large fleet are always slow, which is worth another try but no warning
				slog.Warn("looking after the catalog's backups failed", "err", errors.Join(unanswered, err))
			}
			failures++
			due = time.Now().Add(clock.Doubling(time.Second, time.Minute)(failures))
		}
	}
}

func idsOf(kept []storage.Backup) (ids []uint64) {
	for _, b := range kept {
		ids = append(ids, b.ID)
	}
	return ids
}

// Mend rebuilds the shards that the kept backups have lost, and gives their indexes to the hosts that lack them.
// It renews the Report as it goes, also if it fails. If deep, it waits for slow hosts, reads every piece,
// and takes a damaged one for lost.
func (w *Writer) Mend(ctx context.Context, deep bool) error {
	on := fanOut(onMost)
	if deep {
		on = onEach
	}
	return errors.Join(w.mend(ctx, on, deep))
}

// mend tells apart the hosts that did not answer from a failure of the mending itself.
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
	if err := w.read(func(v *catalog.View) error {
		mayPrune := prunable(v)
		maps.DeleteFunc(s.pieces, func(name piece.Name, _ []claim) bool { return mayPrune(name) })
		maps.DeleteFunc(w.indexes, func(id uint64, _ index) bool { return mayPrune(indexName(id)) })
		return nil
	}); err != nil {
		return unanswered, err
	}
	maps.Copy(s.indexes, w.indexes)
	s.openIndexes(ctx)
	w.indexes = s.indexes
	failure = w.adoptLate(ctx, s)
	if deep {
		failure = errors.Join(failure, w.audit(ctx, s))
	}

	layouts := make([]layout, len(state.Kept))
	for i, kept := range state.Kept {
		layouts[i].Backup = kept
		for segment := range s.indexes[kept.ID].Segments {
			g, _ := w.shortfall(s, s.indexes[kept.ID], segment)
			layouts[i].segments = append(layouts[i].segments, g.Shards)
		}
	}
	publish := func(settled bool) {
		if ctx.Err() == nil { // or hosts would be blamed for calls that were cut short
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
				err = w.putIndex(ctx, host, id, index)
			}
		}
		return err
	})
	return errors.Join(unanswered, cmp.Or(errs...)), failure
}

// keepsOnly reports whether these are all the backups, with no other being written or looked for.
func (w *Writer) keepsOnly(kept []storage.Backup) bool {
	if w.writing.Load() { // asked first, since a backup is recorded before this turns false
		return false
	}
	state, _, err := w.local()
	return err == nil && state.Unsearched == 0 && slices.Equal(idsOf(state.Kept), idsOf(kept))
}

// mendBackup goes on after a segment fails, since each of the others may be about to lose a shard.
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

// mendSegment returns where the segment's shards lie afterwards, also if it fails.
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

// answering is a fleet of the hosts that said which backups they have. A placement that needed a stalled one would wait a
// minute for it, and meanwhile see none of the hosts that came back.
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
// bundle's, a shard is not rebuilt while the host that first took it is only absent.
func (w *Writer) shortfall(s *claims, x index, segment int) (g storage.Generation, wanted []int) {
	size := erasure.ShardLen(x.Segments[segment].Ref)
	for i := range storage.Shards {
		name := shardName(x.ID, segment, i)
		s.pieces[name] = slices.DeleteFunc(s.pieces[name], func(h claim) bool { return h.size != size })
	}
	g, roster := s.locate(x, segment), w.cfg.Cluster.Roster()
	g.Placed = true // so that it may use the room that hosts keep for repair
	for i, p := range g.Shards {
		if p.Node == 0 {
			first := x.Segments[segment].Shards[i]
			if host, known := roster.Member(first.Node); known && !host.Lost && !s.asked[host.Name] {
				g.Shards[i] = first
			}
		}
		if host, known := roster.Member(g.Shards[i].Node); !known || host.Draining {
			wanted = append(wanted, i)
		}
	}
	return g, wanted
}

// renew takes a backup if a kept one has outlived the grace, so that the old one can be deleted. With a short
// grace no backups are scheduled, so nothing else would replace it.
func (w *Writer) renew(ctx context.Context, none struct{}) (struct{}, error) {
	w.taking.Lock()
	defer w.taking.Unlock()
	state, err := w.settle(ctx)
	var old bool
	if err == nil {
		err = w.read(func(v *catalog.View) error {
			old = slices.ContainsFunc(state.Kept, func(k storage.Backup) bool {
				return v.Age(k.Time, clock.Now()) >= w.cfg.GCGrace && !storage.IsUnclaimed(v, k.ID)
			})
			return nil
		})
	}
	if old {
		_, err = w.take(ctx)
	}
	return none, conflict(err)
}
