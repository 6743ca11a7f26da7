// Package cleanup gives space back, and tells users how much a deletion would free.
//
// A cleanup pass purges what retention rules do not keep, has the catalog retire and then condemn what nothing refers
// to, deletes that from the nodes, and compacts the bundles that have many dead chunks. This package only drives those
// steps. The catalog decides what may go, so a pass that is cut short, repeated or run by a deposed leader loses
// nothing.
package cleanup

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/backup"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
)

// maxCondemned is how many condemned pieces a pass gathers before it deletes them.
const maxCondemned = 1 << 17

// Inventory compares every node with the catalog. It is implemented by verify.Inventory.
type Inventory interface {
	// TakeAll returns how many strays it deleted, and the nodes that it could not ask.
	TakeAll(context.Context) (strays int, unreached map[catalog.NodeID]bool, err error)
}

// Config is what a Cleaner needs.
type Config struct {
	Picture    func() *fleet.Picture
	Disks      *disks.Client
	Dispatcher *dispatch.Dispatcher
	Inventory  Inventory
	Backups    *backup.Writer
	// Grace is how long unreferenced data stays retired before a pass may delete it.
	Grace time.Duration
	// Every is the time between passes.
	Every time.Duration
}

// Cleaner runs cleanup passes. It is safe for concurrent use.
type Cleaner struct {
	tenure       *tenure.Tenure
	picture      func() *fleet.Picture
	disks        *disks.Client
	inventory    Inventory
	backups      *backup.Writer
	grace, every time.Duration

	cleaning  *semaphore.Weighted // lets one pass run at a time
	compactor *compactor
}

// NewCleaner returns a Cleaner, which runs a pass only when it is called.
func NewCleaner(t *tenure.Tenure, cfg Config) *Cleaner {
	return &Cleaner{tenure: t, picture: cfg.Picture, disks: cfg.Disks, inventory: cfg.Inventory, backups: cfg.Backups, grace: cfg.Grace, every: cfg.Every,
		cleaning:  semaphore.NewWeighted(1),
		compactor: &compactor{tenure: t, disks: cfg.Disks, dispatcher: cfg.Dispatcher, grace: cfg.Grace, longestWait: cfg.Every / 2}}
}

// PassIfDue runs a pass if one is due. It goes by the catalog's record of the last whole pass, so that a change of
// leader neither skips a pass nor puts it off.
func (c *Cleaner) PassIfDue() error {
	var since time.Duration // negative if the time has gone back
	if err := c.tenure.Read(func(v *catalog.View) { since = clock.Now().Sub(files.LastCleanup(v)) }); err != nil || -clock.Tolerance < since && since < c.every {
		return err
	}
	return c.tenure.Warily("cleaning up", min(c.every, 5*time.Minute), c.passAndLog)
}

func (c *Cleaner) passAndLog() error {
	report, err := c.Pass(c.tenure.Context(), struct{}{})
	if err == nil {
		slog.Info("cleanup pass done", "expired_files", report.ExpiredFiles, "retired_bundles", report.RetiredBundles, "deleted_bundles", report.DeletedBundles,
			"deleted_bytes", report.DeletedBytes, "compacted_bytes", report.CompactedBytes, "stray_pieces", report.StrayPieces)
	}
	return err
}

// Pass serves leaderapi.GCMethod.
func (c *Cleaner) Pass(ctx context.Context, _ struct{}) (leaderapi.GCReport, error) {
	return c.pass(ctx, true)
}

// PassWithoutBackup serves leaderapi.GCWithoutBackupMethod.
func (c *Cleaner) PassWithoutBackup(ctx context.Context, _ struct{}) (leaderapi.GCReport, error) {
	return c.pass(ctx, false)
}

// pass runs one cleanup pass. A node that does not answer keeps its condemned pieces until a later inventory deletes
// them.
func (c *Cleaner) pass(ctx context.Context, renewBackups bool) (r leaderapi.GCReport, err error) {
	if err := c.cleaning.Acquire(ctx, 1); err != nil {
		return r, err
	}
	defer c.cleaning.Release(1)
	if err := letGoOfTags(ctx, c.tenure.Cluster, c.grace); err != nil {
		return r, err
	}
	if err := endOldHolds(ctx, c.tenure.Cluster, c.grace); err != nil {
		return r, err
	}
	if err := release(ctx, c.tenure.Cluster); err != nil {
		return r, err
	}
	if err := retain(ctx, c.tenure, c.disks.Examiner(), &r); err != nil {
		return r, err
	}
	if err := c.sweep(ctx, files.Sweep{Grace: c.grace}, &r); err != nil {
		return r, err
	}
	dead, err := c.compactor.compact(ctx, &r)
	if err != nil {
		return r, err
	}
	if renewBackups && (r.BytesForBackups > 0 || r.CompactedBundles > 0) {
		// A backup that has outlived the grace is dropped as soon as a newer one exists, and the bundles that only it
		// needed can then go too.
		if _, err := remote.CallLong(ctx, c.tenure.Cluster, backup.RenewMethod, struct{}{}); !c.tenure.LogFailure("renewing the backups", err) {
			r.BytesForBackups = 0
			if err := c.sweep(ctx, files.Sweep{Grace: c.grace, Superseded: true}, &r); err != nil {
				return r, err
			}
		}
	}
	var pruning sync.WaitGroup
	defer pruning.Wait()
	pruning.Go(func() { c.backups.PruneNotes(ctx) })
	strays, unreached, err := c.inventory.TakeAll(ctx)
	if err != nil {
		return r, err
	}
	r.StrayPieces, r.Unreached = strays, c.picture().Names(unreached)
	_, err = remote.Do(ctx, c.tenure.Cluster, files.FinishCleanup{DeadBytes: dead})
	return r, err
}

// sweep runs the catalog's steps of a pass from the given one on, deletes what they condemn, and adds to the report.
func (c *Cleaner) sweep(ctx context.Context, first files.Sweep, r *leaderapi.GCReport) error {
	var condemned []storage.Location
	for step := &first; step != nil; {
		swept, err := remote.Do(ctx, c.tenure.Cluster, *step)
		if err != nil {
			return err
		}
		r.RetiredFiles += swept.RetiredFiles
		r.RetiredBundles += swept.RetiredBundles
		r.DeletedFiles += swept.DeletedFiles
		r.DeletedBundles += swept.DeletedBundles
		r.DeletedBytes += swept.DeletedBytes
		r.BytesForBackups += swept.BytesForBackups
		step = swept.Next
		condemned = append(condemned, swept.Condemned...)
		if step == nil || len(condemned) >= maxCondemned {
			c.disks.DeleteEverywhere(ctx, condemned, func(n *fleet.Node) bool { return n.Up })
			condemned = nil
		}
	}
	return nil
}
