package revisions

// This file records which files a push has sent although the branch had them already. Retention needs that to tell a file
// that never changes from one that a dying job did not get to send.

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// A commit notes up to maxUnchanged files, if its push had no more than maxCompared. Retention keeps more for the others.
const maxUnchanged, maxCompared = 256, 4096

// PathHash stands for a path in Commit.Unchanged.
type PathHash uint64

// HashPath returns a path's PathHash.
func HashPath(path string) PathHash { return PathHash(xxhash.Sum64String(path)) }

// NoteUnchanged marks a commit that the running command has made of these changes as a push, and sets Unchanged on it. It prefers
// the files that have changed last.
func NoteUnchanged(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid, sent []trees.Change) {
	if len(sent) > maxCompared {
		sent = nil
	}
	c, _ := CommitByID(tx.View, repo, id)
	c.Whole = true
	forest := trees.NewForest(tx.View, repo)
	var unchanged []trees.TreeEntry
	for _, change := range sent {
		if e := forest.Stat(c.Root, change.Path); e.IsFile() && e.Seq != c.Seq {
			e.Name = change.Path
			unchanged = append(unchanged, e)
		}
	}
	slices.SortStableFunc(unchanged, func(a, b trees.TreeEntry) int { return cmp.Compare(b.Seq, a.Seq) })
	c.Unchanged = nil
	for _, e := range unchanged[:min(len(unchanged), maxUnchanged)] {
		c.Unchanged = append(c.Unchanged, HashPath(e.Name))
	}
	commits.Put(tx, idKey(repo, id), c)
}
