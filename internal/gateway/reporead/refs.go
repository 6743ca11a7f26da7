package reporead

import (
	"strings"

	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/refname"
)

// RefsUnder returns the refs whose names start with the prefix, under their names without it.
func RefsUnder(refs []revisions.Ref, prefix string) (out []revisions.Ref) {
	for _, ref := range refs {
		if name, ok := strings.CutPrefix(ref.Name, prefix); ok {
			out = append(out, revisions.Ref{Name: name, Commit: ref.Commit})
		}
	}
	return out
}

// HiddenBranches returns the full name of the branch that each tag would hide, whether or not that branch exists. If a
// branch and a tag have the same short name, that name means the tag, so the branch can be reached only by its full
// name.
func HiddenBranches(refs []revisions.Ref) map[string]bool {
	hidden := map[string]bool{}
	for _, tag := range RefsUnder(refs, refname.TagPrefix) {
		hidden[refname.BranchPrefix+tag.Name] = true
	}
	return hidden
}

// ShortRef names a branch without its prefix, and any other ref in full.
func ShortRef(ref string) string { return strings.TrimPrefix(ref, refname.BranchPrefix) }
