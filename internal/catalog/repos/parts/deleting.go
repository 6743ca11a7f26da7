package parts

// This file applies a step's patterns of files to delete.
//
// A gateway lists the branch, since that is too much work for a command. The branch may move on meanwhile, and a large and busy
// one always does. So the command applies the patterns to the files that have changed since.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/fnmatch"
)

// Deletes returns a function that reports whether the step deletes a file of its branch. It spares the step's own files and,
// like the stock client, .gitattributes.
func (j Joined) Deletes() func(path string) bool {
	matches, spared := fnmatch.Any(j.Delete), map[string]bool{trees.AttributesPath: true}
	for _, c := range j.Changes {
		spared[c.Path] = true
	}
	return func(path string) bool { return !spared[path] && matches(path) }
}

// mostMatching bounds a command's work in matching, which grows with the bytes of the paths times those of the patterns.
const mostMatching = 10_000_000

// caughtUp returns the command as it would be if its gateway had listed the head. If that is too much work, it changes nothing,
// and the commit is then refused for its stale parent.
func (c Commit) caughtUp(v *catalog.View, step Joined, head revisions.Commit) Commit {
	listed, err := revisions.FindCommit(v, c.Repo, c.Parent)
	if c.Parent == "" || err != nil || listed.ID == head.ID {
		return c
	}
	diffs, pathBytes := trees.NewForest(v, c.Repo).Diff(listed.Root, head.Root), trees.MaxPath // compiling counts as one long path
	changed := map[string]bool{}
	for _, d := range diffs {
		changed[d.Path], pathBytes = true, pathBytes+len(d.Path)
	}
	if trees.TooManyToCommit(v, diffs) || len(c.Deleted) > trees.MaxChanges || pathBytes*len(catalog.Marshal(step.Delete)) > mostMatching {
		return c
	}
	c.Parent, c.Deleted = head.ID.String(), slices.DeleteFunc(slices.Clone(c.Deleted), func(path string) bool { return changed[path] })
	deletes := step.Deletes()
	for _, d := range diffs {
		if d.New.IsFile() && deletes(d.Path) {
			c.Deleted = append(c.Deleted, d.Path)
		}
	}
	return c
}
