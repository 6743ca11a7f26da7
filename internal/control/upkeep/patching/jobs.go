package patching

import (
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/kept"
)

const (
	// jobBytes is the most that one job codes. It makes one pack, unless the patches are too large for that.
	jobBytes = 16 * xet.MaxBundleLen
	// smallPush is the most that one stager codes alone. A larger push is divided among the keepers of its bases.
	smallPush = 4 * xet.MaxBundleLen
	// previousWithin is how long a plan waits for the version before it to be stored.
	previousWithin = leaderapi.HoldFor / 2
)

// push names the bundles that may share a pack.
type push struct {
	user catalog.UserID
	repo catalog.RepoID
	kind leaderapi.Kind
}

// member is a bundle of a job.
type member struct {
	*candidate
	ref    bundle.Ref
	keeper catalog.NodeID // of the base on which it will lean most
}

// StartJobs queues jobs for the plans that need wait no longer.
func (s *Scheduler) StartJobs() error {
	ready := s.takeReady()
	if len(ready) == 0 {
		return nil
	}
	roster, pushes := s.picture().Roster, map[push][]member{}
	err := s.tenure.Read(func(v *catalog.View) {
		for _, c := range ready {
			g, of := storage.CurrentGeneration(v, c.Hash), push{c.user, c.repo, leaderapi.Patch}
			if g.Placed || g.Patch != nil {
				of.kind = leaderapi.Recode
			}
			keeper, _ := kept.Keeper(roster, mainBase(v, c.BundlePlan))
			pushes[of] = append(pushes[of], member{c, g.Ref, keeper.ID})
		}
	})
	var tasks []*dispatch.Task
	for of, members := range pushes {
		for _, job := range divide(members) {
			tasks = append(tasks, s.newTask(of, job))
		}
	}
	s.offer(tasks...)
	return err
}

// takeReady takes the plans whose previous versions are stored as they will stay. A plan that ran sooner would make the
// previous version a base, which could then never be a patch.
func (s *Scheduler) takeReady() (ready []*candidate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.planned = slices.DeleteFunc(s.planned, func(c *candidate) bool {
		if slices.ContainsFunc(c.previous, s.mayBecomePatch) && time.Since(c.plannedAt) < previousWithin {
			return false
		}
		ready = append(ready, c)
		return true
	})
	return ready
}

// mainBase returns the generation of the plain bundle on which a patch will lean most.
func mainBase(v *catalog.View, b leaderapi.BundlePlan) uint64 {
	main := b.MostNamed()
	if p := storage.PatchOf(v, main); p != nil && len(p.Bases()) > 0 {
		main = slices.MaxFunc(p.Bases(), func(a, b storage.Carrier) int { return a.Chunks.Len() - b.Chunks.Len() }).Hash
	}
	return storage.CurrentGeneration(v, main).Ref.Gen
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

func (s *Scheduler) newTask(of push, members []member) *dispatch.Task {
	plans := &leaderapi.Plans{User: of.user, Repo: of.repo}
	for _, m := range members {
		plans.Bundles = append(plans.Bundles, m.BundlePlan)
	}
	t := dispatch.NewPatching(of.kind, members[0].ref.Gen, plans, sizeOf(members), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.noteProgress(of.repo)
		for _, m := range members {
			s.forget(m.candidate)
		}
	})
	t.Prefer(members[0].keeper)
	return t
}
