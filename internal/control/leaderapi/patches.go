package leaderapi

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/rpc"
)

// The routes by which gateways have new bundles stored as patches. All are only hints, and are safe to repeat.
const (
	ExpectMethod rpc.Method[Expect, struct{}] = "/v6/keeper/expect"
	// ExpectedMethod lists the bundles of a repository whose plans have not come yet.
	ExpectedMethod rpc.Method[catalog.RepoID, []xet.Hash] = "/v6/keeper/expected"
	PlansMethod    rpc.Method[Plans, struct{}]            = "/v6/keeper/plans"
)

// HoldFor is how long a repository's bundles wait in staging for their patches after the last sign of progress.
const HoldFor = time.Minute

// PlanWithin is how long a committed bundle waits for its plan, unless a gateway says that it is working on that.
const PlanWithin = 10 * time.Second

// Expect says that an upload to a repository is under way.
type Expect struct {
	Repo catalog.RepoID
	// Hash, unless it is zero, is a bundle that is about to be recorded, and for which a plan will follow.
	Hash xet.Hash
	// Planning, unless it is zero, is how long the sender has been planning a commit.
	Planning time.Duration
}

// Plans says how to store some bundles that a user has committed to a repository.
type Plans struct {
	User    catalog.UserID // zero if the hub recodes an earlier commit by itself
	Repo    catalog.RepoID
	Bundles []BundlePlan
}

// BundlePlan compares a bundle with the bundles of the previous version, which may be patched themselves.
type BundlePlan struct {
	Hash xet.Hash
	Plan patch.Plan // as pack.Planner gives it, or empty if the bundle is to stay plain
	// Foreign has the repository of each bundle that the patch may lean on, if that is another one. In a job it also
	// has every base of the bundles that the plan names.
	Foreign map[xet.Hash]catalog.RepoID
}

// Named returns the bundles that the plan names, and how many bytes it compares with each.
func (b BundlePlan) Named() map[xet.Hash]int {
	named := map[xet.Hash]int{}
	for _, s := range b.Plan {
		if hash, err := xet.ParseHash(s.Base); err == nil {
			named[hash] += s.Len
		}
	}
	return named
}

// MostNamed returns the bundle with which the plan compares the most bytes.
func (b BundlePlan) MostNamed() (main xet.Hash) {
	named := b.Named()
	for hash, n := range named {
		if n > named[main] {
			main = hash
		}
	}
	return main
}
