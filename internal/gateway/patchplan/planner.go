// Package patchplan works out which stored bytes a bundle should be a patch of.
//
// A bundle that a client sends whole is compared, as it arrives, with an index (indexes.go) of the previous version's files
// (previous.go). If it resembles them, it goes once to the stager that keeps its base, and only its patch is staged (arriving.go).
// So does one that comes as patches (forward.go). If a client would have to wait for hosts, the patch is made after it has its answer (later.go).
//
// Whatever stays plain is looked at again in the background (history.go). By then whole files are known, and both versions can be
// read (match.go).
package patchplan

import (
	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/fair"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/hedge"
	"time"
)

// leastSize is that of the smallest file or bundle that is worth a patch.
const leastSize = 256 << 10

// Config is what a gateway gives its Planner.
type Config struct {
	Cluster *remote.Client
	Files   *fileread.Reader
	Bundles *bundleread.Reader
	Dedup   *dedup.Finder
	Memory  int64
	// Timed, if set, is told how long a stager has taken for a bundle, or had when it was overtaken.
	Timed func(repo catalog.RepoID, stager string, took time.Duration)
}

// Planner is one gateway's part in storing uploads as patches. A nil Planner does nothing, which suits tests that have no leader.
type Planner struct {
	Config
	budget    *memory.Budget
	indexes   indexes
	listings  listings
	searching chan struct{} // has an element for each search of a staged bundle

	arrivingPace pace
	experience   *experience
	shunned      hedge.Shuns[coder]
	stagers      stagerWatches
	mainBases    *memory.Cache[bundleGroup, mainBases]
}

// New returns a Planner.
func New(cfg Config) *Planner {
	return &Planner{Config: cfg, searching: make(chan struct{}, lateSearches), budget: memory.NewBudget(cfg.Memory / 3),
		indexes: indexes{room: fair.NewPool(cfg.Memory / 3 * 2), byKey: map[indexKey]*index{}}, listings: listings{turns: fair.NewPool(listingsAtOnce)},
		stagers: stagerWatches{byName: map[string]*stagerWatch{}}, mainBases: newMainBases(), experience: newExperience()}
}

func (p *Planner) isOff() bool { return p == nil }

func (p *Planner) noteTime(repo catalog.RepoID, stager string, began time.Time) {
	if p.Timed != nil {
		p.Timed(repo, stager, time.Since(began))
	}
}
