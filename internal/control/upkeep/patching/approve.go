// Package patching is the leader's part in storing bundles as patches. It approves the bases of those that gateways have patched
// as they arrive (approve.go), and has whatever stayed plain looked at again in the background (history.go).
//
// Safety rests on none of it: a bundle that gets no patch stays as it is.
package patching

import (
	"context"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/plan"
	"granary/internal/control/upkeep/tenure"
)

// Approve serves leaderapi.ApproveMethod. It declines a bundle that the hub has already, so that nobody can have another's
// bundle recoded by sending it again.
func Approve(t *tenure.Tenure, _ context.Context, p leaderapi.Proposal) (a leaderapi.Approval, _ error) {
	err := t.Read(func(v *catalog.View) {
		if b, allowed := plan.WithOrigins(v, p.User, p.Repo, p.BundlePlan); allowed && storage.CurrentGeneration(v, p.Hash).Ref.Gen == 0 {
			a = leaderapi.Approval{BundlePlan: b, MainBase: mainBase(v, b)}
		}
	})
	return a, err
}

// mainBase returns the generation of the plain bundle on which a patch will lean most.
func mainBase(v *catalog.View, b leaderapi.BundlePlan) uint64 {
	main := b.MostNamed()
	if p := storage.PatchOf(v, main); p != nil && len(p.Bases()) > 0 {
		main = p.Carriers[p.MainBase()].Hash
	}
	return storage.CurrentGeneration(v, main).Ref.Gen
}
