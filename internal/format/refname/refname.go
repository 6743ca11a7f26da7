// Package refname says how branches and tags are named, where the hub and its clients must agree.
package refname

// The full name of a ref is one of these prefixes, followed by the name of the branch or tag.
const (
	BranchPrefix = "refs/heads/"
	TagPrefix    = "refs/tags/"
)

// ImportedTag returns the name of the tag that an import gives to its copy of another hub's commit.
// A repository that has this tag resolves the other hub's commit id to the tagged commit.
func ImportedTag(id string) string { return "imported/" + id }
