package patching

import (
	"context"
	"errors"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/stager/kept"
)

const (
	// jobBytes is the most that one job codes. It makes one pack, unless the patches are too large for that.
	jobBytes = 16 * xet.MaxBundleLen
	// smallPush is the most that one stager codes alone. A larger push is divided among the keepers of its bases.
	smallPush = 4 * xet.MaxBundleLen
)

// member is a bundle of a job.
type member struct {
	leaderapi.BundlePlan
	ref    bundle.Ref
	keeper catalog.NodeID // of the base on which it will lean most
}

// runJobs has stored bundles coded by their plans, within the budget for repair, and waits until that is over.
func (h *History) runJobs(ctx context.Context, plans leaderapi.Plans) error {
	var members []member
	failure := h.tenure.Read(func(v *catalog.View) {
		for _, b := range plans.Bundles {
			keeper, _ := kept.Keeper(h.picture().Roster, mainBase(v, b))
			members = append(members, member{b, storage.CurrentGeneration(v, b.Hash).Ref, keeper.ID})
		}
	})
	var tasks []*dispatch.Task
	for _, job := range divide(members) {
		own := &leaderapi.Plans{User: plans.User, Repo: plans.Repo}
		for _, m := range job {
			own.Bundles = append(own.Bundles, m.BundlePlan)
		}
		t := dispatch.NewRecoding(job[0].ref.Gen, own, sizeOf(job))
		t.Prefer(job[0].keeper)
		tasks = append(tasks, t)
	}
	h.dispatcher.RunAll(ctx, tasks, 0, func(_ *dispatch.Task, r leaderapi.Result) {
		if r.Error != "" {
			failure = errors.New(r.Error)
		}
	})
	return failure
}

// divide cuts a push into jobs.
func divide(members []member) (jobs [][]member) {
	isSmall := sizeOf(members) <= smallPush
	open := map[catalog.NodeID][]member{}
	for _, m := range members {
		if isSmall {
			m.keeper = members[0].keeper
		}
		if job := open[m.keeper]; len(job) == storage.MaxMembers || sizeOf(job)+m.ref.Len() > jobBytes {
			jobs, open[m.keeper] = append(jobs, job), nil
		}
		open[m.keeper] = append(open[m.keeper], m)
	}
	for _, job := range open {
		jobs = append(jobs, job)
	}
	return jobs
}

func sizeOf(members []member) (n int64) {
	for _, m := range members {
		n += m.ref.Len()
	}
	return n
}
