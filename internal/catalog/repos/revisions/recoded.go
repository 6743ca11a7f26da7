package revisions

// This file keeps the leader's place in each repository's history, as it stores earlier commits' weights as patches.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/repos"
)

var recoded = catalog.NewTable[uint64](0x39).AddedIn(catalog.V6) // repository: the Seq of the last commit that has been looked at

func init() { catalog.RegisterCommand(catalog.V6, "NoteRecoded", NoteRecoded{}) }

// RecodedThrough is the Seq up to which a repository's commits need no recoding.
func RecodedThrough(v *catalog.View, repo catalog.RepoID) uint64 {
	seq, _ := recoded.Get(v, catalog.IDKey(repo))
	return seq
}

// NoteRecoded sets RecodedThrough. Zero has the whole history looked at again.
type NoteRecoded struct {
	Of      catalog.RepoID
	Through uint64
}

// Apply does nothing if the repository is gone.
func (c NoteRecoded) Apply(tx *catalog.Tx) (struct{}, error) {
	if repos.Exists(tx.View, c.Of) {
		recoded.Put(tx, catalog.IDKey(c.Of), c.Through)
	}
	return struct{}{}, nil
}

// CommitAfter returns the repository's commit with the least Seq above the given one.
func CommitAfter(v *catalog.View, repo catalog.RepoID, seq uint64) (Commit, bool) {
	for _, id := range commitSeqs.Scan(v, catalog.IDKey(repo), catalog.IDKey(repo).U64(seq+1)) {
		return CommitByID(v, repo, id)
	}
	return Commit{}, false
}
