package patching

import (
	"context"
	"errors"
	"fmt"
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
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/format/gitobj"
	"granary/internal/format/xet"
)

const (
	// bundlesPerRequest bounds what a gateway plans at once.
	bundlesPerRequest = 4096
	// roundEvery is the longest time between two rounds. A version that stays plain until the next is pushed becomes its base.
	roundEvery = 5 * time.Minute
	// commitTries is how often a commit may fail before its bundles are left as they are. The waits double, to nearly two days in all.
	commitTries = 10
)

// History stores the weights of earlier commits as patches: all that are plain, for whatever reason, and those whose base
// is about to go.
//
// In each round it goes through the commits that it has not seen, one at a time and oldest first, since each version finds
// its base through the one before. A gateway makes the plans, and stagers code them.
type History struct {
	tenure     *tenure.Tenure
	picture    func() *fleet.Picture
	dispatcher *dispatch.Dispatcher

	requests chan leaderapi.OldCommit
	answers  chan leaderapi.OldPlans

	lastRound time.Time
	lastPass  time.Time // the end of the cleanup pass before that
	setbacks  map[catalog.RepoID]setback
}

// setback is the failures of the commit at which a repository has stopped.
type setback struct {
	tries   int
	retryAt time.Time // unless a cleanup pass ends sooner
}

// NewHistory returns a History, which works only while RecodeIfDue runs.
func NewHistory(t *tenure.Tenure, picture func() *fleet.Picture, d *dispatch.Dispatcher) *History {
	const lateAnswers = 3
	return &History{tenure: t, picture: picture, dispatcher: d, setbacks: map[catalog.RepoID]setback{},
		requests: make(chan leaderapi.OldCommit), answers: make(chan leaderapi.OldPlans, lateAnswers)}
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

// RecodeIfDue goes through every repository, if a cleanup pass has ended or roundEvery is over. That can take days.
func (h *History) RecodeIfDue() error {
	var pass time.Time
	var behind []catalog.RepoID
	due := false
	err := h.tenure.Read(func(v *catalog.View) {
		pass = files.LastCleanup(v)
		afterPass := !pass.Equal(h.lastPass)
		due = afterPass || time.Since(h.lastRound) >= roundEvery
		if !due {
			return
		}
		for repo := range repos.All(v) {
			if revisions.RecodedThrough(v, repo.ID) < lastVersion(v, repo) && (afterPass || time.Until(h.setbacks[repo.ID].retryAt) <= 0) {
				behind = append(behind, repo.ID)
			}
		}
	})
	pause := roundEvery
	if !h.lastRound.IsZero() && !pass.Equal(h.lastPass) { // A pass under this leader ends every wait, as it does after a failure.
		pause = 0
	}
	for i := 0; i < len(behind) && err == nil; i++ {
		err = h.tenure.Warily(fmt.Sprint("recoding repository ", behind[i]), pause, func() error { return h.recodeRepo(h.tenure.Context(), behind[i]) })
	}
	if due && err == nil {
		h.lastRound, h.lastPass = time.Now(), pass
	}
	return err
}

// recodeRepo goes on through a repository's commits, up to the first that is not ready or fails.
func (h *History) recodeRepo(ctx context.Context, repo catalog.RepoID) error {
	var noted, seq uint64
	var after nextVersion
	for {
		var next version
		var ready, hadSteps bool
		if err := h.tenure.Read(func(v *catalog.View) {
			if now := revisions.RecodedThrough(v, repo); now != noted { // at the start, or because cleanup has set it back
				noted, seq = now, now
			}
			if after == nil {
				after = versionsOf(v, repo)
			}
			next, ready = after(v, seq)
			ready = ready && repos.Exists(v, repo)
		}); err != nil {
			return err
		}
		if ready = ready && !h.picture().CutOff; ready {
			err := next.eachStep(h.tenure.Read, func(old leaderapi.OldCommit) error {
				hadSteps = true
				return h.recodeStep(ctx, old)
			})
			if ready = !errors.Is(err, errNotPlaced) && h.isOver(repo, err); ready {
				seq = next.seq
			}
		}
		if seq != noted && (!ready || hadSteps) {
			var isSetBack bool // by cleanup, while the steps were being coded
			if err := h.tenure.Read(func(v *catalog.View) { isSetBack = revisions.RecodedThrough(v, repo) != noted }); err != nil {
				return err
			} else if isSetBack {
				continue
			}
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

// isOver takes the result of a repository's next commit, and reports whether that needs no further try.
func (h *History) isOver(repo catalog.RepoID, result error) bool {
	h.tenure.LogFailure("recoding an earlier commit", result)
	failed := h.setbacks[repo].tries
	if result == nil || failed+1 == commitTries {
		delete(h.setbacks, repo)
		return true
	}
	h.setbacks[repo] = setback{failed + 1, time.Now().Add(roundEvery << failed)}
	return false
}

// recodeStep returns once a step's bundles are stored as they will stay, or some have failed.
func (h *History) recodeStep(ctx context.Context, old leaderapi.OldCommit) error {
	for old.Bundles = range slices.Chunk(old.Bundles, bundlesPerRequest) {
		plans, err := h.plansFor(ctx, old)
		if err == nil {
			err = h.runJobs(ctx, leaderapi.Plans{User: old.User, Repo: old.Repo, Bundles: plans})
		}
		if err := errors.Join(err, h.makeNewBases(ctx, old.Bundles), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// plansFor waits for a gateway to take the request, however long, and then for its answer.
func (h *History) plansFor(ctx context.Context, old leaderapi.OldCommit) ([]leaderapi.BundlePlan, error) {
	if old.Previous == (gitobj.Oid{}) && len(old.StepBefore) == 0 && old.User == 0 {
		return nil, nil
	}
	old.ID = rand.Uint64() | 1
	select {
	case h.requests <- old:
	case <-ctx.Done():
	}
	plans := h.awaitAnswer(ctx, old.ID)
	if plans.Failed {
		return nil, errors.New("no gateway has planned it")
	}
	return slices.DeleteFunc(plans.Bundles, func(b leaderapi.BundlePlan) bool {
		return !slices.Contains(old.Bundles, b.Hash) || !isWithinLimits(b)
	}), nil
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
