package patching

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/format/gitobj"
	"granary/internal/format/xet"
)

const (
	// bundlesPerRequest bounds what a gateway plans at once.
	bundlesPerRequest = 4096
	// planTries is how often gateways are asked before a commit's bundles are left as they are.
	planTries = 3
)

// History stores the weights of earlier commits as patches: those of earlier releases, those whose plan or job failed, and
// those whose base is about to go.
//
// After each cleanup pass it goes through the commits that it has not seen, one at a time and oldest first, since each version
// finds its base through the one before. A gateway makes the plans, and the Scheduler has them coded within the budget for repair.
type History struct {
	scheduler  *Scheduler
	tenure     *tenure.Tenure
	dispatcher *dispatch.Dispatcher

	requests chan leaderapi.OldCommit
	answers  chan leaderapi.OldPlans

	lastPass *time.Time // the end of the cleanup pass that the last round followed, or nil before the first round
}

// NewHistory returns a History, which works only while RecodeIfDue runs.
func NewHistory(s *Scheduler, d *dispatch.Dispatcher) *History {
	return &History{scheduler: s, tenure: s.tenure, dispatcher: d, requests: make(chan leaderapi.OldCommit), answers: make(chan leaderapi.OldPlans, planTries)}
}

// NextCommit serves leaderapi.OldCommitMethod.
func (h *History) NextCommit(context.Context, struct{}) (old leaderapi.OldCommit, _ error) {
	select {
	case old = <-h.requests:
	default:
	}
	return old, nil
}

// TakePlans serves leaderapi.OldPlansMethod.
func (h *History) TakePlans(_ context.Context, plans leaderapi.OldPlans) (struct{}, error) {
	select {
	case h.answers <- plans:
	default: // nobody is waiting for it any more
	}
	return struct{}{}, nil
}

// RecodeIfDue goes through every repository, unless it has done so since the last cleanup pass. That can take days.
func (h *History) RecodeIfDue() error {
	var pass time.Time
	var behind []catalog.RepoID
	due := false
	err := h.tenure.Read(func(v *catalog.View) {
		pass = files.LastCleanup(v)
		due = v.Has(catalog.BundlesMayBePatched) && (h.lastPass == nil || !pass.Equal(*h.lastPass))
		if !due {
			return
		}
		for repo := range repos.All(v) {
			if revisions.RecodedThrough(v, repo.ID) < repo.Commits {
				behind = append(behind, repo.ID)
			}
		}
	})
	for i := 0; i < len(behind) && err == nil; i++ {
		err = h.recodeRepo(h.tenure.Context(), behind[i])
	}
	if due && err == nil {
		h.lastPass = &pass
	}
	return err
}

// recodeRepo goes on through a repository's commits, up to the first that is not ready.
func (h *History) recodeRepo(ctx context.Context, repo catalog.RepoID) error {
	var noted, seq uint64
	for {
		var next revisions.Commit
		var old leaderapi.OldCommit
		ready := false
		if err := h.tenure.Read(func(v *catalog.View) {
			if now := revisions.RecodedThrough(v, repo); now != noted { // at the start, or because cleanup has set it back
				noted, seq = now, now
			}
			if next, ready = revisions.CommitAfter(v, repo, seq); ready {
				old, ready = toRecode(v, repo, next)
			}
			ready = ready && repos.Exists(v, repo)
		}); err != nil {
			return err
		}
		if ready && !h.scheduler.picture().CutOff && !h.scheduler.hasPlanForAny(old.Bundles) {
			if err := h.recodeCommit(ctx, old); err != nil {
				return err
			}
			seq = next.Seq
		} else {
			ready = false
		}
		if seq != noted && (!ready || len(old.Bundles) > 0) {
			if _, err := remote.Do(ctx, h.tenure.Cluster, revisions.NoteRecoded{Of: repo, Through: seq}); err != nil {
				return err
			}
			noted = seq
		}
		if !ready {
			return nil
		}
	}
}

// recodeCommit returns once a commit's bundles are stored as they will stay.
func (h *History) recodeCommit(ctx context.Context, old leaderapi.OldCommit) error {
	for some := range slices.Chunk(old.Bundles, bundlesPerRequest) {
		if old.Previous != (gitobj.Oid{}) {
			old.Bundles = some
			if err := h.scheduler.recode(ctx, old.Repo, h.plansFor(ctx, old)); err != nil {
				return err
			}
		}
		if err := h.makeNewBases(ctx, some); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// plansFor waits for a gateway to take the request, however long, and then for its answer.
func (h *History) plansFor(ctx context.Context, old leaderapi.OldCommit) []leaderapi.BundlePlan {
	for range clock.Tries(ctx, planTries, clock.Steady(10*time.Second)) {
		old.ID = rand.Uint64() | 1
		select {
		case h.requests <- old:
		case <-ctx.Done():
		}
		if plans := h.awaitAnswer(ctx, old.ID); !plans.Failed {
			return slices.DeleteFunc(plans.Bundles, func(b leaderapi.BundlePlan) bool { return !slices.Contains(old.Bundles, b.Hash) })
		}
	}
	return nil
}

func (h *History) awaitAnswer(ctx context.Context, id uint64) leaderapi.OldPlans {
	ctx, cancel := context.WithTimeout(ctx, leaderapi.OldPlansWithin)
	defer cancel()
	for {
		select {
		case plans := <-h.answers:
			if plans.ID == id {
				return plans
			}
		case <-ctx.Done():
			return leaderapi.OldPlans{Failed: true}
		}
	}
}

// makeNewBases makes plain those of the bundles that are still stranded, so that the later versions can lean on them.
func (h *History) makeNewBases(ctx context.Context, hashes []xet.Hash) error {
	var tasks []*dispatch.Task
	err := h.tenure.Read(func(v *catalog.View) {
		for _, hash := range hashes {
			if storage.IsStranded(v, hash) {
				tasks = append(tasks, dispatch.NewCompaction(new(compaction.WayBack(storage.CurrentGeneration(v, hash).Ref))))
			}
		}
	})
	h.dispatcher.RunAll(ctx, tasks, 0, func(*dispatch.Task, leaderapi.Result) {})
	return err
}

// recode has stored bundles coded by their plans, and waits until those jobs are over.
func (s *Scheduler) recode(ctx context.Context, repo catalog.RepoID, plans []leaderapi.BundlePlan) error {
	var hashes []xet.Hash
	s.mu.Lock()
	for _, b := range plans {
		s.add(repo, b.Hash)
		hashes = append(hashes, b.Hash)
	}
	s.mu.Unlock()
	_, err := s.TakePlans(ctx, leaderapi.Plans{Repo: repo, Bundles: plans})
	s.tenure.LogFailure("recoding an earlier commit", err) // which must not hold up the others
	for s.hasPlanForAny(hashes) {
		if err := clock.Sleep(ctx, tenure.Tick); err != nil {
			return err
		}
	}
	return nil
}

// hasPlanForAny reports whether a job is still to code one of the bundles.
func (s *Scheduler) hasPlanForAny(hashes []xet.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(hashes, func(hash xet.Hash) bool { return s.bundles[hash] != nil && s.bundles[hash].Plan != nil })
}
