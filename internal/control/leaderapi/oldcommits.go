package leaderapi

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/xet"
	"granary/internal/rpc"
)

// The routes by which the leader has gateways plan the patches of earlier commits, since that takes reading their files.
const (
	// OldCommitMethod takes a commit to plan, or the zero value if there is none.
	OldCommitMethod rpc.Method[struct{}, OldCommit] = "/v6/keeper/old-commit"
	OldPlansMethod  rpc.Method[OldPlans, struct{}]  = "/v6/keeper/old-plans"
)

// OldPlansWithin is how long a gateway has to answer an OldCommit.
const OldPlansWithin = 5 * time.Minute

// OldCommit asks for the plans of some bundles that a commit has added.
type OldCommit struct {
	ID      uint64 // of this request
	Repo    catalog.RepoID
	User    catalog.UserID    // who sent the bundles, or zero if that is not known or they can no longer write there
	Added   []trees.TreeEntry // the files that have the bundles, named by their paths
	Bundles []xet.Hash
	// The files are to be compared with those of the step before, if the same commit has added it, and with those of the
	// previous commit. If there is neither, they may be a fork.
	StepBefore []trees.TreeEntry
	Previous   gitobj.Oid
}

// OldPlans answers an OldCommit.
type OldPlans struct {
	ID      uint64
	Bundles []BundlePlan
	Failed  bool
}
