package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/erasure"
)

// tend looks after the backups that exist, until ctx ends. It mends them when
// a host has been lost, restarted, added or set to drain, and also every hour.
func (w *Writer) tend(ctx context.Context) {
	var mended []storage.Node
	var mendedAt time.Time
	for pause := time.Duration(0); clock.Sleep(ctx, pause) == nil; {
		began := time.Now()
		state, hosts, err := w.local()
		if err == nil && (state.Unsearched != 0 || state.Unfinished() && w.cfg.Cluster.Version() >= catalog.V2) {
			w.taking.Lock()
			state, err = w.settle(ctx)
			w.taking.Unlock()
		}
		if err == nil && len(state.Kept) > 0 && (!slices.Equal(hosts, mended) || time.Since(mendedAt) > usualPeriod) {
			if err = w.mend(ctx, state); err == nil {
				mended, mendedAt = hosts, began
			}
		}
		// Among many hosts, one has always just restarted. So the pause grows with the time that mending takes.
		next := min(max(10*time.Since(began), 200*time.Millisecond), retryAfter)
		if err != nil && ctx.Err() == nil {
			slog.Warn("looking after the catalog's backups failed", "err", err)
			next = min(max(2*pause, time.Second), time.Minute)
		}
		pause = next
	}
}

// settle brings the catalog's list of backups up to date. It adopts those that lost commands took, and abandons
// one that was left unfinished. The caller holds w.taking.
func (w *Writer) settle(ctx context.Context) (storage.Backups, error) {
	state, err := remote.Read(ctx, w.cfg.Cluster, storage.GetBackups{})
	if err == nil && state.Unsearched != 0 {
		var found []storage.Backup
		if found, err = w.search(ctx, state); err == nil {
			state, err = remote.Do(ctx, w.cfg.Cluster, storage.AdoptBackups{Gap: state.Unsearched, Found: found})
		}
	}
	if err == nil && state.Unfinished() && w.cfg.Cluster.Version() >= catalog.V2 {
		state, err = remote.Do(ctx, w.cfg.Cluster, storage.AbandonBackup{ID: state.Latest})
	}
	return state, err
}

// search lists the backups on the hosts. Each index went to every host that
// answered, so it needs to hear from half of them, or from enough for a new backup.
func (w *Writer) search(ctx context.Context, state storage.Backups) (found []storage.Backup, _ error) {
	if err := w.cfg.Cluster.Refresh(ctx); err != nil {
		return nil, err
	}
	all, up := w.hosts()
	all = slices.DeleteFunc(all, func(n storage.Node) bool { return n.BootID == 0 })
	s := newSurvey(w.store, w.cfg.Secret)
	if answered := s.ask(ctx, up); 2*answered < len(all) && answered < storage.Shards {
		return nil, fmt.Errorf("only %d of %d hosts say which backups they have", answered, len(all))
	}
	for _, id := range s.openIndexes(ctx) {
		if i := slices.IndexFunc(state.Kept, func(k storage.Backup) bool { return k.ID == id }); i >= 0 {
			found = append(found, state.Kept[i])
		} else if holders := len(s.holdings[indexName(id)]); !state.Condemned(id) && holders > storage.Shards-storage.ShardsNeeded { // so many hosts are unlikely all to lie
			return nil, fmt.Errorf("%d hosts list backup %d, and none gives its index: %w", holders, id, s.lastErr)
		}
	}
	for _, x := range s.indexes {
		found = append(found, x.Backup)
	}
	return found, ctx.Err()
}

// mend rebuilds the shards that the kept backups have lost, and gives their indexes to the hosts that lack them.
func (w *Writer) mend(ctx context.Context, state storage.Backups) (failure error) {
	if err := w.cfg.Cluster.Refresh(ctx); err != nil {
		return err
	}
	_, up := w.hosts()
	s := newSurvey(w.store, w.cfg.Secret)
	s.ask(ctx, up)
	s.openIndexes(ctx)
	for _, kept := range slices.Backward(state.Kept) {
		x, ok := s.indexes[kept.ID]
		if !ok {
			failure = errors.Join(failure, fmt.Errorf("no host gives the index of backup %d", kept.ID))
			continue
		}
		for segment := range x.Segments {
			if err := w.mendSegment(ctx, s, x, segment); err != nil {
				failure = errors.Join(failure, fmt.Errorf("backup %d, part %d: %w", x.ID, segment+1, err))
				break
			}
		}
		holders := s.holdings[indexName(x.ID)]
		w.spread(ctx, x, slices.DeleteFunc(slices.Clone(up), func(n storage.Node) bool {
			return !s.asked[n.Name] || slices.ContainsFunc(holders, func(h holding) bool { return h.host.ID == n.ID })
		}))
	}
	return failure
}

func (w *Writer) mendSegment(ctx context.Context, s *survey, x index, segment int) error {
	if _, wanted := w.shortfall(s, x, segment); len(wanted) == 0 {
		return nil
	}
	data, err := s.read(ctx, w.fleet, x, segment, make([]byte, x.Segments[segment].Ref.BodyLen))
	if err != nil {
		return err
	}
	if g, wanted := w.shortfall(s, x, segment); len(wanted) > 0 { // the read may have found more
		_, err = w.fleet.Place(ctx, g, segmentAttempt(segment), data, wanted)
	}
	return err
}

// shortfall returns a segment as it lies now, and the shards to write. Like a
// bundle's, a shard is not rebuilt while the host that first took it is only absent.
func (w *Writer) shortfall(s *survey, x index, segment int) (g storage.Generation, wanted []int) {
	size := erasure.ShardLen(x.Segments[segment].Ref)
	for i := range storage.Shards {
		name := shardName(x.ID, segment, i)
		s.holdings[name] = slices.DeleteFunc(s.holdings[name], func(h holding) bool { return h.size != size })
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
	if err == nil && len(state.Kept) > 0 && time.Since(state.Kept[0].Time) >= w.cfg.GCGrace {
		_, err = w.take(ctx)
	}
	return none, conflict(err)
}
