package catalog

// What version 5 changed in the reuse of stored bundles.
const (
	// DownNodesAreKnown keeps uploads and commits from resting on nodes that the leader finds down: see storage/reach.go.
	DownNodesAreKnown = V5
)
