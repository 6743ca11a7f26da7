package catalog

// What version 5 changed in the reuse of stored bundles.
const (
	// DownNodesAreKnown keeps uploads and commits from resting on nodes that the leader finds down: see storage/reach.go.
	DownNodesAreKnown = V5
	// CopiesAreToppedUp holds a copy, rename, merge or duplicate to the durability of an upload.
	CopiesAreToppedUp = V5
)
