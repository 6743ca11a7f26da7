package leaderapi

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/policies"
	"granary/internal/rpc"
)

// The leader's routes about space. Call them with remote.CallLong.
const (
	// FreeableMethod answers within a few seconds, with the last count if a new one takes longer.
	FreeableMethod rpc.Method[struct{}, Freeable] = "/v1/keeper/freeable"
	// DryRunMethod says what a cleanup pass would take if the command had run.
	DryRunMethod rpc.Method[policies.SetRule, DryRun] = "/v1/keeper/dry-run"
)

// Freeable is what deleting each repository, or all of an owner's, would free, in stored bytes before erasure coding.
type Freeable struct {
	Counted time.Time // when the figures were last known to be right, or zero if the first count is still under way
	Repos   map[catalog.RepoID]int64
	Owners  map[catalog.UserID]int64
	// These are for all but operators. They take no account of what other owners have in private, and so tell nothing of it.
	DiscreetRepos  map[catalog.RepoID]int64 `cbor:",omitzero"`
	DiscreetOwners map[catalog.UserID]int64 `cbor:",omitzero"`
}

// DryRun is what a retention rule would take at the next cleanup pass.
type DryRun struct {
	Files        int   `json:"files"`
	LogicalBytes int64 `json:"logical_bytes"`
	FreedBytes   int64 `json:"freed_bytes"` // stored, before erasure coding
	// Listed has up to MaxListed of the files, each repository's oldest first.
	Listed []Expiring `json:"listed"`
	// Later is what a rule by age goes on to take if nobody commits again. It is nil if that is nothing.
	Later *DryRun `json:"later,omitempty" cbor:",omitzero" since:"3"`
	// Doubts names the branches on which the rule keeps more than it asks for.
	Doubts []Doubt `json:"-" cbor:",omitzero" since:"5"`
}

// MaxListed bounds DryRun.Listed.
const MaxListed = 10_000

// Expiring is one file of a DryRun.
type Expiring struct {
	Repo   string    `json:"repo"`
	Path   string    `json:"path"`
	SHA256 string    `json:"sha256"`
	Size   int64     `json:"size"`
	Pushed time.Time `json:"pushed"`
}
