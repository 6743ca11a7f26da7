package cleanup

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/retention"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/tenure"
)

// Estimator tells users what deleting a repository, or setting a retention rule, would free. That takes reading the
// record of every committed file, so it is done on a snapshot and only when someone asks, and costs the log nothing.
// It is safe for concurrent use.
type Estimator struct {
	tenure   *tenure.Tenure
	examiner func() retention.Examiner

	last     atomic.Pointer[spaceCount]
	counting singleflight.Group
	dryRuns  *semaphore.Weighted // lets one dry run go at a time
}

// NewEstimator returns an Estimator that has counted nothing yet.
func NewEstimator(t *tenure.Tenure, examiner func() retention.Examiner) *Estimator {
	return &Estimator{tenure: t, examiner: examiner, dryRuns: semaphore.NewWeighted(1)}
}

// spaceCount is one count of what deletions would free.
type spaceCount struct {
	leaderapi.Freeable
	of   catalog.Versions // the catalog's, when it was counted
	took time.Duration
}

// countWait is how long a caller waits for a new count before it gets the last one. A count that took longer than this
// is reused for ten times as long as it took, but for two hours at most.
const countWait = 3 * time.Second

// Freeable serves leaderapi.FreeableMethod.
func (e *Estimator) Freeable(ctx context.Context, _ struct{}) (none leaderapi.Freeable, _ error) {
	asked, giveUp := time.Now(), time.After(countWait)
	if err := e.tenure.Confirm(ctx); err != nil {
		return none, err
	}
	for {
		now, err := e.tenure.Meta()
		if err != nil {
			return none, err
		}
		last := e.last.Load()
		switch {
		case last == nil:
			last = &spaceCount{}
		case last.of.Names == now.Names && last.of.Data == now.Data:
			current := last.Freeable
			current.Counted = time.Now()
			return current, nil
		case last.Counted.After(asked), last.took > countWait && time.Since(last.Counted) < min(10*last.took, 2*time.Hour):
			return last.Freeable, nil
		}
		select {
		case counted := <-e.counting.DoChan("", func() (any, error) { return nil, e.tenure.View(e.countSpace) }):
			if counted.Err != nil {
				return none, counted.Err
			}
		case <-giveUp:
			return last.Freeable, nil
		}
	}
}

// countSpace makes a new count, and stores it in e.last.
func (e *Estimator) countSpace(v *catalog.View) error {
	c := &spaceCount{of: v.Meta().Versions,
		Freeable: leaderapi.Freeable{Counted: time.Now(), Repos: map[catalog.RepoID]int64{}, Owners: map[catalog.UserID]int64{},
			DiscreetRepos: map[catalog.RepoID]int64{}, DiscreetOwners: map[catalog.UserID]int64{}}}
	// Give each repository and each owner a number from 1 on, for compaction.Freeable. The files of a repository that is
	// being copied or erased fall under 0, which is not reported.
	repoNumbers, ownerNumbers, holders := map[catalog.RepoID]uint32{}, map[catalog.UserID]uint32{}, map[uint32]compaction.Holder{}
	next := func() uint32 { return uint32(1 + len(repoNumbers) + len(ownerNumbers)) }
	for repo := range repos.All(v) {
		if ownerNumbers[repo.Owner] == 0 {
			ownerNumbers[repo.Owner] = next()
		}
		n := next()
		repoNumbers[repo.ID], holders[n] = n, compaction.Holder{Owner: ownerNumbers[repo.Owner], Public: !repo.Private}
	}
	freed, err := compaction.Freeable(e.tenure.Context(), v, func(id catalog.RepoID, _ catalog.SHA256) uint32 { return repoNumbers[id] }, holders)
	if err != nil {
		return err
	}
	for id, n := range repoNumbers {
		c.Repos[id], c.DiscreetRepos[id] = freed.Exact[n], freed.Discreet[n]
	}
	for id, n := range ownerNumbers {
		c.Owners[id], c.DiscreetOwners[id] = freed.Exact[n], freed.Discreet[n]
	}
	c.took = time.Since(c.Counted)
	e.last.Store(c)
	return nil
}

// hiddenFrom returns a test for the repositories of whose files a figure must tell the user nothing. An operator's figures are exact.
func hiddenFrom(v *catalog.View, user catalog.UserID) func(catalog.RepoID) bool {
	who, readable := accounts.IdentityOf(v, user), map[catalog.RepoID]bool{}
	for repo := range repos.All(v) {
		readable[repo.ID] = repos.AccessOf(who, repo) >= accounts.Read
	}
	return func(id catalog.RepoID) bool { return !who.Operator && !readable[id] }
}
