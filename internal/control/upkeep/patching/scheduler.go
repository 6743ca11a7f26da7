// Package patching has new bundles stored as patches before the hosts are sent their plain bytes.
//
// A gateway announces each bundle that may be a new version of some weights. The Scheduler keeps it back from placement
// (hold.go). After the commit the gateway sends its plan, and the Scheduler gives the stagers jobs (jobs.go).
//
// All of that is kept only in memory, and safety rests on none of it. If a plan does not come, a job fails or the leader
// changes, the bundles are placed as they are. One that was placed before its plan came is recoded within the budget for repair.
// So are the bundles of earlier commits (history.go).
package patching

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/rpc"
)

const (
	// These bound the Scheduler's memory, to about 200 MiB. Bundles beyond them stay plain.
	maxBundles  = 1 << 18
	maxSegments = 1 << 20
	// forgetAfter is how long a bundle's commit may take to come.
	forgetAfter = 12 * time.Hour
)

// Scheduler follows bundles from their announcement to the end of their job. It is safe for concurrent use.
type Scheduler struct {
	tenure  *tenure.Tenure
	picture func() *fleet.Picture
	offer   func(...*dispatch.Task)

	mu       sync.Mutex
	bundles  map[xet.Hash]*candidate
	uploads  map[catalog.RepoID]*uploads
	planned  []*candidate // those that have a plan, and no job yet
	segments int          // of all the plans
	heldOn   map[catalog.NodeID]int64
	held     int // how many bundles are held
}

// uploads is what is under way in one repository.
type uploads struct {
	bundles  map[xet.Hash]*candidate
	progress time.Time // when a gateway last spoke of the repository, or one of its jobs ended
}

// candidate is a bundle that may become a patch.
type candidate struct {
	leaderapi.BundlePlan
	repo                 catalog.RepoID
	user                 catalog.UserID
	announced, plannedAt time.Time
	previous             []xet.Hash // the bundles that its plan names
	hold
}

// New returns a Scheduler that queues its jobs with offer.
func New(t *tenure.Tenure, picture func() *fleet.Picture, offer func(...*dispatch.Task)) *Scheduler {
	return &Scheduler{tenure: t, picture: picture, offer: offer,
		bundles: map[xet.Hash]*candidate{}, uploads: map[catalog.RepoID]*uploads{}, heldOn: map[catalog.NodeID]int64{}}
}

// Expect serves leaderapi.ExpectMethod. It ignores a bundle that the hub has already, so that nobody can have another's
// bundle recoded by sending it again.
func (s *Scheduler) Expect(_ context.Context, e leaderapi.Expect) (none struct{}, _ error) {
	var isNew bool
	err := s.tenure.Read(func(v *catalog.View) {
		isNew = e.Hash != xet.Hash{} && v.Has(catalog.BundlesMayBePatched) && storage.CurrentGeneration(v, e.Hash).Ref.Gen == 0
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if isNew {
		s.add(e.Repo, e.Hash)
	}
	s.noteProgress(e.Repo)
	if e.Planning > 0 {
		s.notePlanning(e.Repo, e.Planning)
	}
	return none, err
}

// add begins to follow a bundle, unless it is followed already or there is no room. The caller has locked s.mu.
func (s *Scheduler) add(repo catalog.RepoID, hash xet.Hash) {
	if s.bundles[hash] != nil || len(s.bundles) >= maxBundles {
		return
	}
	if s.uploads[repo] == nil {
		s.uploads[repo] = &uploads{bundles: map[xet.Hash]*candidate{}}
	}
	c := &candidate{BundlePlan: leaderapi.BundlePlan{Hash: hash}, repo: repo, announced: time.Now()}
	s.bundles[hash], s.uploads[repo].bundles[hash] = c, c
}

// Expected serves leaderapi.ExpectedMethod.
func (s *Scheduler) Expected(_ context.Context, repo catalog.RepoID) (hashes []xet.Hash, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if u := s.uploads[repo]; u != nil {
		for hash, c := range u.bundles {
			if c.Plan == nil {
				hashes = append(hashes, hash)
			}
		}
	}
	return hashes, nil
}

// TakePlans serves leaderapi.PlansMethod.
func (s *Scheduler) TakePlans(_ context.Context, plans leaderapi.Plans) (none struct{}, _ error) {
	for _, b := range plans.Bundles {
		if len(b.Plan) > pack.MaxSegments || len(b.Foreign) > pack.MaxBases || !b.Plan.Valid() {
			return none, rpc.Errorf(http.StatusBadRequest, "the plan for bundle %s is malformed", b.Hash)
		}
	}
	s.mu.Lock()
	s.noteProgress(plans.Repo)
	for _, b := range plans.Bundles {
		switch c := s.bundles[b.Hash]; {
		case c == nil || c.repo != plans.Repo || c.Plan != nil:
		case len(b.Plan) == 0 || s.segments+len(b.Plan) > maxSegments:
			s.forget(c)
		default:
			c.BundlePlan, c.user, c.plannedAt = b, plans.User, time.Now()
			c.previous = slices.Collect(maps.Keys(b.Named()))
			s.planned, s.segments = append(s.planned, c), s.segments+len(b.Plan)
		}
	}
	s.mu.Unlock()
	return none, s.StartJobs()
}

// Sweep ends the holds that are overdue although their bundles have left staging, and forgets what was never committed.
func (s *Scheduler) Sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.bundles {
		if time.Since(c.announced) > forgetAfter {
			s.forget(c)
		} else if c.stagers != nil && s.isOverdue(c) {
			s.release(c)
		}
	}
}

// noteProgress puts off the deadline of a repository's holds. The caller has locked s.mu.
func (s *Scheduler) noteProgress(repo catalog.RepoID) {
	if u := s.uploads[repo]; u != nil {
		u.progress = time.Now()
	}
}

// forget leaves a bundle to placement, unless it has been patched. The caller has locked s.mu.
func (s *Scheduler) forget(c *candidate) {
	if s.bundles[c.Hash] != c {
		return
	}
	s.release(c)
	s.segments -= len(c.Plan)
	delete(s.bundles, c.Hash)
	delete(s.uploads[c.repo].bundles, c.Hash)
	if len(s.uploads[c.repo].bundles) == 0 {
		delete(s.uploads, c.repo)
	}
}
