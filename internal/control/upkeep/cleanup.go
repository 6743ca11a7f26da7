package upkeep

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/backup"
	"granary/internal/control/leaderapi"
	"granary/internal/rpc"
)

// longestAttempt is the age at which an attempt is closed. It is longer than any upload can be held while staging
// is full.
const longestAttempt = 30 * time.Minute

// closeStaleAttempts closes the attempts that nobody will finish. Their pieces become strays, which inventories
// delete.
func (l *leader) closeStaleAttempts() error {
	var stale []uint64
	err := l.read(func(v *catalog.View) {
		for a := range storage.Attempts(v) {
			owner := storage.NodeByID(v, a.Owner)
			orphaned := a.Owner != 0 && (owner.ID == 0 || owner.Lost || owner.Starts != a.OwnerStarts)
			if orphaned || v.Age(a.Opened, clock.Now()) > longestAttempt {
				if stale = append(stale, a.ID); len(stale) == stepPieces {
					return
				}
			}
		}
	})
	if err == nil && len(stale) > 0 {
		_, err = remote.Do(l.ctx, l.Cluster, storage.CloseAttempts{IDs: stale})
	}
	return err
}

// releaser returns a step that drops the references of whatever was deleted since the last.
func (l *leader) releaser() func() error {
	var done uint64
	return func() error {
		m, err := l.meta()
		if err != nil || m.Names == done {
			return err
		}
		if err = l.release(l.ctx); err == nil {
			done = m.Names
		}
		return err
	}
}

func (l *leader) release(ctx context.Context) (err error) {
	for more := true; more && err == nil; {
		more, err = remote.Do(ctx, l.Cluster, lifecycle.Release{})
	}
	return err
}

// cleanIfDue goes by the catalog's record of the last whole pass, so that a
// change of leader neither skips a pass nor puts it off.
func (l *leader) cleanIfDue() error {
	var since time.Duration // negative if the time has gone back
	if err := l.read(func(v *catalog.View) { since = clock.Now().Sub(files.LastCleanup(v)) }); err != nil || -clock.Tolerance < since && since < l.GCEvery {
		return err
	}
	report, err := l.gc(l.ctx, struct{}{})
	if err == nil {
		slog.Info("cleanup pass done", "expired_files", report.ExpiredFiles, "retired_bundles", report.RetiredBundles, "deleted_bundles", report.DeletedBundles,
			"deleted_bytes", report.DeletedBytes, "compacted_bytes", report.CompactedBytes, "stray_pieces", report.StrayPieces)
	}
	return err
}

func (l *leader) gc(ctx context.Context, _ struct{}) (leaderapi.GCReport, error) {
	return l.cleanUp(ctx, true)
}

func (l *leader) gcWithoutBackup(ctx context.Context, _ struct{}) (leaderapi.GCReport, error) {
	return l.cleanUp(ctx, false)
}

// cleanUp runs one cleanup pass. A node that does not answer keeps its condemned pieces until a later inventory deletes
// them.
func (l *leader) cleanUp(ctx context.Context, renewBackups bool) (r leaderapi.GCReport, err error) {
	if err := acquire(ctx, l.cleaning); err != nil {
		return r, err
	}
	defer func() { <-l.cleaning }()
	if err := l.release(ctx); err != nil {
		return r, err
	}
	if err := l.retain(ctx, &r); err != nil {
		return r, err
	}
	if err := l.sweep(ctx, files.Sweep{Grace: l.GCGrace}, &r); err != nil {
		return r, err
	}
	dead, err := l.compact(ctx, &r)
	if err != nil {
		return r, err
	}
	if renewBackups && (r.BytesForBackups > 0 || r.CompactedBundles > 0) {
		// A backup that has outlived the grace goes as soon as a newer one exists.
		if _, err := remote.CallLong(ctx, l.Cluster, backup.RenewMethod, struct{}{}); !l.failed("renewing the backups", err) {
			r.BytesForBackups = 0
			if err := l.sweep(ctx, files.Sweep{Grace: l.GCGrace, Superseded: true}, &r); err != nil {
				return r, err
			}
		}
	}
	found, unreached, err := l.inventoryAll(ctx)
	if err != nil {
		return r, err
	}
	r.StrayPieces, r.Unreached = found.strays, l.picture.Load().names(unreached)
	_, err = remote.Do(ctx, l.Cluster, files.FinishCleanup{DeadBytes: dead})
	return r, err
}

// sweep runs the steps of a pass from the given one on, deletes what they condemn, and adds to the report.
func (l *leader) sweep(ctx context.Context, first files.Sweep, r *leaderapi.GCReport) error {
	var condemned []storage.Location
	for step := &first; step != nil; {
		swept, err := remote.Do(ctx, l.Cluster, *step)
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
			l.deleteAll(ctx, condemned)
			condemned = nil
		}
	}
	return nil
}

// oldBackupAtV1 reports whether a backup may have files of the bundles that cleanup has just condemned.
// It takes one that is older than the grace, and a catalog that cannot yet keep bundles for it.
func (l *leader) oldBackupAtV1() (old bool) {
	err := l.read(func(v *catalog.View) {
		kept := storage.ReadBackups(v).Kept
		old = v.Version() < catalog.V2 && len(kept) > 0 && v.Age(kept[0].Time, clock.Now()) >= l.GCGrace
	})
	return old || err != nil
}

func (l *leader) deleteAll(ctx context.Context, pieces []storage.Location) {
	if l.oldBackupAtV1() {
		return // the inventory that follows spares what the backup may name
	}
	byNode := map[catalog.NodeID][]storage.Location{}
	for _, at := range pieces {
		byNode[at.Node] = append(byNode[at.Node], at)
	}
	// The inventory that follows tries again, and names the nodes that fail.
	rpc.Each(slices.Collect(maps.Keys(byNode)), func(id catalog.NodeID) (err error) {
		if n := l.picture.Load().node(id); n.up {
			_, err = l.deleteCondemned(ctx, n.Node, byNode[id])
		}
		return err
	})
}

// inventoryAll gives every stager and host an inventory, and adopts their orphans. It also returns the nodes that
// it could not ask.
func (l *leader) inventoryAll(ctx context.Context) (sum inventoried, unreached map[catalog.NodeID]bool, err error) {
	// A node that has just started or come back should not be passed over.
	if err := l.probeNow(ctx, time.Second, func(*vitals) bool { return true }); err != nil {
		return sum, nil, err
	}
	if err := l.recordNodes(); err != nil {
		return sum, nil, err
	}
	p, unreached := l.picture.Load(), map[catalog.NodeID]bool{}
	for _, role := range []storage.Role{storage.Stager, storage.Host} {
		nodes := p.reachable(role)
		found, err := l.inventory(ctx, role, nodes)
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
	if err := l.refresh(); err != nil {
		return sum, nil, err
	}
	return sum, unreached, l.adoptOrphans(ctx)
}
