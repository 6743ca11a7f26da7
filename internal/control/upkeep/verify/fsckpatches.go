package verify

import (
	"context"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/rpc"
)

// auditPatches has every patched bundle rebuilt and hashed. Call it once the plain bundles have been audited.
func (k *Fsck) auditPatches(ctx context.Context, c checkup) error {
	for from := uint64(1); ; {
		var tasks []*dispatch.Task
		p := k.health.Picture()
		if err := k.tenure.Read(func(v *catalog.View) {
			for g := range storage.PatchedFrom(v, from) {
				if len(tasks) == walkFiles {
					break
				}
				t := dispatch.NewCheck(p, &g, leaderapi.Audit, nil, dispatch.Rebuilt)
				t.Memory *= 2 // see bundleread.Reader.Verify
				tasks, from = append(tasks, t), g.Ref.Gen+1
			}
		}); err != nil || len(tasks) == 0 {
			return err
		}
		if err := k.rebuildPatches(ctx, tasks, c); err != nil {
			return err
		}
	}
}

// rebuildPatches runs the checks, and repeats each that fails on another stager. A patch is broken if it has given wrong
// bytes twice, since one stager's memory may be at fault.
func (k *Fsck) rebuildPatches(ctx context.Context, tasks []*dispatch.Task, c checkup) error {
	var failure string
	doubted := map[uint64]bool{}
	for try := 0; ; try++ {
		p := k.health.Picture()
		// A bundle that has been stored anew needs no verdict, and one whose carrier cannot be read gets the carrier's.
		if err := k.tenure.Read(func(v *catalog.View) {
			tasks = slices.DeleteFunc(tasks, func(t *dispatch.Task) bool {
				g := storage.PatchedByID(v, t.Gen)
				return g.Patch == nil || slices.ContainsFunc(storage.Carriers(v, g.Ref.Hash), func(carrier storage.Generation) bool {
					return !c.health(p, &carrier).Readable()
				})
			})
		}); err != nil || len(tasks) == 0 {
			return err
		} else if try == auditTries {
			return rpc.Errorf(http.StatusConflict, "%d patched bundles could not be checked: %s", len(tasks), failure)
		}
		var again []*dispatch.Task
		k.auditor.runAll(ctx, tasks, forOperator, func(t *dispatch.Task, r leaderapi.Result) {
			if r.Broken && doubted[t.Gen] {
				c.broken[t.Gen] = true
			} else if r.Error != "" {
				t.Avoid(r.Stager)
				again, failure, doubted[t.Gen] = append(again, t), r.Error, doubted[t.Gen] || r.Broken
			}
		})
		if ctx.Err() != nil {
			return ctx.Err()
		}
		tasks = again
	}
}
