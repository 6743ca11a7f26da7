package catalog

// This file erases the rows of a repository that is gone for good, in as many steps as that takes.

import (
	"iter"
	"slices"
)

// erasedTo has the key at which the last step stopped in a table. The database passes over each deleted row until it has compacted
// them away, so a step that began at the table's first key would take longer than the one before.
var erasedTo = NewTable[Key](0xf8).AddedIn(V6).ByRepo() // repository, the table's prefix, the rest of the keys' prefix

// Erasing deletes and then yields each key that starts with prefix, which starts with a repository's id. If the step is spent
// first, it ends by yielding nil.
func (t Table[V]) Erasing(tx *Tx, prefix Key) iter.Seq[Key] {
	return func(yield func(Key) bool) {
		place := slices.Concat(prefix[:8], []byte{t.prefix}, prefix[8:])
		from, _ := erasedTo.Get(tx.View, place)
		rows := t.Raw()
		for k := range rows.Scan(tx.View, prefix, from) {
			if tx.Spent() {
				erasedTo.Put(tx, place, k)
				yield(nil)
				return
			}
			rows.Delete(tx, k) // through Raw, which does not advance Versions.Names: nobody can read these rows any more
			if !yield(k) {
				return
			}
		}
	}
}

// EraseRepo deletes the rows whose keys start with a repository's id. It returns true if it stopped because the step was spent.
func (t Table[V]) EraseRepo(tx *Tx, repo RepoID) (more bool) {
	for k := range t.Erasing(tx, IDKey(repo)) {
		more = k == nil
	}
	return more
}

// EndErasure is called once all of a repository's tables have been erased.
func (tx *Tx) EndErasure(repo RepoID) {
	for k := range erasedTo.Scan(tx.View, IDKey(repo), nil) {
		erasedTo.Delete(tx, k)
	}
}
