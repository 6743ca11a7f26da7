package revisions

// This file records which files an upload has named although the branch had them already. With the files that its commit has
// changed, those are what the client has declared to belong together. Retention and releases go by that.

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// MaxUnchanged is how many files a commit lists at most.
const MaxUnchanged = 1024

// maxCompared is the most changes with which a commit still lists any.
const maxCompared = 4096

// PathHash stands for a path in Commit.Unchanged.
type PathHash uint64

// HashPath returns a path's PathHash.
func HashPath(path string) PathHash { return PathHash(xxhash.Sum64String(path)) }

// Declare records what was sent for a commit that has its tree, and is about to get the Seq seq.
// It leaves the commit undeclared if it cannot list all the large files.
func (c *Commit) Declare(forest *trees.Forest, seq uint64, sent []trees.Change) {
	if len(sent) > maxCompared {
		return
	}
	var large, regular []trees.TreeEntry
	for _, e := range unchangedAmong(forest, c.Root, seq, sent) {
		if e.Kind == trees.Large {
			large = append(large, e)
		} else {
			regular = append(regular, e)
		}
	}
	c.Declared = len(large) <= MaxUnchanged
	if !c.Declared {
		large = largestFirst(large, MaxUnchanged/4)
	}
	c.Unchanged = hashPaths(append(large, regular...), MaxUnchanged)
}

// largestFirst moves up to so many of the largest files to the front, so that newer samples do not push frozen weights off the list.
func largestFirst(files []trees.TreeEntry, most int) []trees.TreeEntry {
	bySize := slices.SortedStableFunc(slices.Values(files), func(a, b trees.TreeEntry) int { return cmp.Compare(b.Size, a.Size) })
	least := bySize[most].Size
	slices.SortStableFunc(files, func(a, b trees.TreeEntry) int { return cmp.Compare(max(b.Size, least), max(a.Size, least)) })
	return files
}

// NoteUnchanged is what version 7 did in place of Declare, for a commit that the running command has made of a push.
func NoteUnchanged(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid, sent []trees.Change) {
	if tx.Has(catalog.CommitsAreDeclared) {
		return
	}
	if len(sent) > maxCompared {
		sent = nil
	}
	c, _ := CommitByID(tx.View, repo, id)
	c.Whole, c.Unchanged = true, hashPaths(unchangedAmong(trees.NewForest(tx.View, repo), c.Root, c.Seq, sent), 256)
	commits.Put(tx, idKey(repo, id), c)
}

// unchangedAmong lists the files that were sent and that are older than their commit, the newest first.
func unchangedAmong(forest *trees.Forest, root trees.PageID, seq uint64, sent []trees.Change) (unchanged []trees.TreeEntry) {
	for _, change := range sent {
		if e := forest.Stat(root, change.Path); e.IsFile() && e.Seq != seq {
			e.Name = change.Path
			unchanged = append(unchanged, e)
		}
	}
	slices.SortStableFunc(unchanged, func(a, b trees.TreeEntry) int { return cmp.Compare(b.Seq, a.Seq) })
	return unchanged
}

func hashPaths(files []trees.TreeEntry, most int) (hashes []PathHash) {
	for _, e := range files[:min(len(files), most)] {
		hashes = append(hashes, HashPath(e.Name))
	}
	return hashes
}
