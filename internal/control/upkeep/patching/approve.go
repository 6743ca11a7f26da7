// Package patching is the leader's part in storing bundles as patches. It approves the bases of those that are patched
// as they arrive or before they are placed (approve.go), and has whatever stayed plain looked at again in the background (history.go).
//
// Safety rests on none of it: a bundle that gets no patch stays as it is.
package patching

import (
	"context"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/plan"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/format/pack"
	"granary/internal/stager/kept"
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

// PatchFirst serves leaderapi.PatchFirstMethod. Like Approve, it declines a bundle that the hub has already. Who may read the
// bases is checked when a stager takes the job.
func (h *History) PatchFirst(_ context.Context, p leaderapi.PatchFirst) (willTry bool, _ error) {
	var isNew bool
	hint := dispatch.Hint{PlanFollows: p.PlanFollows}
	err := h.tenure.Read(func(v *catalog.View) {
		isNew = storage.CurrentGeneration(v, p.Hash).Ref.Gen == 0
		if len(p.Plan) > 0 && isWithinLimits(p.BundlePlan) {
			keeper, _ := kept.Keeper(h.picture().Roster, mainBase(v, p.BundlePlan))
			hint.Plans, hint.Keeper = &leaderapi.Plans{User: p.User, Repo: p.Repo, Bundles: []leaderapi.BundlePlan{p.BundlePlan}}, keeper.ID
		}
	})
	return h.dispatcher.PatchFirst(p.Gen, hint, isNew), err
}

func isWithinLimits(b leaderapi.BundlePlan) bool {
	return len(b.Plan) <= pack.MaxSegments && len(b.Foreign) <= pack.MaxBases && b.Plan.Valid()
}

// mainBase returns the generation of the plain bundle on which a patch will lean most.
func mainBase(v *catalog.View, b leaderapi.BundlePlan) uint64 {
	main := b.MostNamed()
	if p := storage.PatchOf(v, main); p != nil && len(p.Bases()) > 0 {
		main = p.Carriers[p.MainBase()].Hash
	}
	return storage.CurrentGeneration(v, main).Ref.Gen
}
