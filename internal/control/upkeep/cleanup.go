package upkeep

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/control/backup"

	"golang.org/x/sync/errgroup"
)

// longestAttempt outlasts an upload that is held open while staging is full.
const longestAttempt = 30 * time.Minute

// closeStaleAttempts gives up the attempts that nobody will finish, which turns their pieces into strays.
func (s *spell) closeStaleAttempts() error {
	var stale []uint64
	err := s.read(func(v *catalog.View) {
		for a := range v.Attempts() {
			owner := v.Node(a.Owner)
			orphaned := a.Owner != 0 && (owner.ID == 0 || owner.Lost || owner.Life != a.Life)
			if orphaned || time.Since(a.Opened) > longestAttempt {
				if stale = append(stale, a.ID); len(stale) == stepPieces {
					return
				}
			}
		}
	})
	if err == nil && len(stale) > 0 {
		_, err = remote.Do(s.ctx, s.Cluster, catalog.CloseAttempts{IDs: stale})
	}
	return err
}

// releaser returns a step that drops the references of whatever was deleted since the last.
func (s *spell) releaser() func() error {
	var done uint64
	return func() error {
		m, err := s.meta()
		if err != nil || m.Names == done {
			return err
		}
		if err = s.release(s.ctx); err == nil {
			done = m.Names
		}
		return err
	}
}

func (s *spell) release(ctx context.Context) (err error) {
	for more := true; more && err == nil; {
		more, err = remote.Do(ctx, s.Cluster, catalog.Release{})
	}
	return err
}

// cleanIfDue goes by the catalog's record of the last whole pass, so that a
// change of leader neither skips a pass nor puts it off.
func (s *spell) cleanIfDue() error {
	var last time.Time
	if err := s.read(func(v *catalog.View) { last = v.LastCleanup() }); err != nil || time.Since(last) < s.GCEvery {
		return err
	}
	report, err := s.gc(s.ctx, struct{}{})
	if err == nil {
		slog.Info("cleanup pass done", "retired_bundles", report.RetiredBundles, "deleted_bundles", report.DeletedBundles,
			"deleted_bytes", report.DeletedBytes, "stray_pieces", report.StrayPieces)
	}
	return err
}

// gc runs one pass. What it condemns on a node that does not answer becomes a stray, for a later inventory.
func (s *spell) gc(ctx context.Context, _ struct{}) (r GCReport, err error) {
	if err := acquire(ctx, s.cleaning); err != nil {
		return r, err
	}
	defer func() { <-s.cleaning }()
	if err := s.release(ctx); err != nil {
		return r, err
	}
	if err := s.sweep(ctx, catalog.Sweep{Grace: s.GCGrace}, &r); err != nil {
		return r, err
	}
	if r.BytesForBackups > 0 {
		// A backup that has outlived the grace goes as soon as a newer one exists.
		if _, err := remote.CallLong(ctx, s.Cluster, backup.RenewMethod, struct{}{}); !s.failed("renewing the backups", err) {
			r.BytesForBackups = 0
			if err := s.sweep(ctx, catalog.Sweep{Grace: s.GCGrace, Superseded: true}, &r); err != nil {
				return r, err
			}
		}
	}
	found, unreached, err := s.inventoryAll(ctx)
	if err != nil {
		return r, err
	}
	r.StrayPieces, r.Unreached = found.strays, s.picture.Load().names(unreached)
	_, err = remote.Do(ctx, s.Cluster, catalog.FinishCleanup{})
	return r, err
}

// sweep runs the steps of a pass from the given one on, deletes what they condemn, and adds to the report.
func (s *spell) sweep(ctx context.Context, first catalog.Sweep, r *GCReport) error {
	var condemned []catalog.Location
	for step := &first; step != nil; {
		swept, err := remote.Do(ctx, s.Cluster, *step)
		if err != nil {
			return err
		}
		r.RetiredFiles += swept.RetiredFiles
		r.RetiredBundles += swept.RetiredBundles
		r.DeletedFiles += swept.DeletedFiles
		r.DeletedBundles += swept.DeletedBundles
		r.DeletedBytes += swept.DeletedBytes
		r.BytesForBackups += swept.BytesForBackups
		if step, condemned = swept.Next, append(condemned, swept.Condemned...); step == nil || len(condemned) >= windowPieces/8 {
			s.deleteAll(ctx, condemned)
			condemned = nil
		}
	}
	return nil
}

func (s *spell) deleteAll(ctx context.Context, pieces []catalog.Location) {
	byNode := map[catalog.NodeID][]catalog.Location{}
	for _, at := range pieces {
		byNode[at.Node] = append(byNode[at.Node], at)
	}
	var calls errgroup.Group
	calls.SetLimit(nodesAtOnce)
	for id, pieces := range byNode {
		if n := s.picture.Load().node(id); n.up {
			calls.Go(func() error {
				_, err := s.deleteCondemned(ctx, n.Node, pieces)
				return err
			})
		}
	}
	_ = calls.Wait() // the inventory that follows tries again, and names the nodes that fail
}

// inventoryAll takes stock of every stager and host, adopts their orphans, and says which could not be asked.
func (s *spell) inventoryAll(ctx context.Context) (sum stock, unreached map[catalog.NodeID]bool, err error) {
	// A node that has just started or come back should not be passed over.
	if err := s.probeNow(ctx, time.Second, func(*vitals) bool { return true }); err != nil {
		return sum, nil, err
	}
	if err := s.recordNodes(); err != nil {
		return sum, nil, err
	}
	p, unreached := s.picture.Load(), map[catalog.NodeID]bool{}
	for _, role := range []catalog.Role{catalog.Stager, catalog.Host} {
		nodes := p.reachable(role)
		found, err := s.inventory(ctx, role, nodes)
		if err != nil {
			return sum, nil, err
		}
		sum.missing += found.missing
		sum.strays += found.strays
		for _, n := range p.nodes {
			if n.Role == role && (found.failed[n.ID] != nil || !slices.Contains(nodes, n.Node)) {
				unreached[n.ID] = true
			}
		}
	}
	if err := s.refresh(); err != nil {
		return sum, nil, err
	}
	return sum, unreached, s.adoptOrphans(ctx)
}

func (p *picture) names(ids map[catalog.NodeID]bool) []string {
	names := []string{}
	for _, n := range p.nodes {
		if ids[n.ID] {
			names = append(names, n.Name)
		}
	}
	return names
}
