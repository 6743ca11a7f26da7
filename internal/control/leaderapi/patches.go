package leaderapi

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/rpc"
)

// ApproveMethod checks that a user may read all that the patch of a new bundle would lean on. It changes nothing.
const ApproveMethod rpc.Method[Proposal, Approval] = "/v6/keeper/approve"

// PatchFirstMethod asks that a bundle which is being staged plain be stored as a patch in place of being placed. It reports whether
// the leader will try. The first call must come before the bundle is recorded.
const PatchFirstMethod rpc.Method[PatchFirst, bool] = "/v6/keeper/patch-first"

// PlanWithin is how long a placement waits for a plan that is to follow.
const PlanWithin = 30 * time.Second

// PatchFirst is a Proposal for a generation. Its plan may follow in a second call, and is empty there if none was found.
type PatchFirst struct {
	Proposal
	Gen         uint64
	PlanFollows bool
}

// LongestSmallBundle covers a full pack. Bundles up to that length are placed ahead of a backlog of large ones.
const LongestSmallBundle = xet.MaxBundleLen * 5 / 8

// PackWithin is how long a pack may wait for room in staging, and for its bases' shards.
const PackWithin = time.Minute

// Proposal is the plan for a bundle that a user is sending to a repository.
type Proposal struct {
	User catalog.UserID
	Repo catalog.RepoID
	BundlePlan
}

// Approval answers a Proposal. It is zero if the bundle is not to be patched.
type Approval struct {
	BundlePlan
	MainBase uint64 // the generation on which the patch will lean most
}

// Plans says how to store some bundles that a user has committed to a repository.
type Plans struct {
	User    catalog.UserID // as in OldCommit
	Repo    catalog.RepoID
	Bundles []BundlePlan
}

// BundlePlan compares a bundle with the bundles of the previous version, which may be patched themselves.
type BundlePlan struct {
	Hash xet.Hash
	Plan patch.Plan // as pack.Planner gives it, or empty if the bundle is to stay plain
	// Foreign has the repository of each bundle that the patch may lean on, if that is another one. In a job or an
	// Approval it also has every base of the bundles that the plan names.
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
