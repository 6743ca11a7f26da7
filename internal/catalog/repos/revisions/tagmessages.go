package revisions

// This file bounds the messages of a repository's tags together. A message is in its ref's row, so whatever lists or
// copies all the refs reads them all.

import (
	"strings"

	"granary/internal/catalog"
	"granary/internal/format/refname"
)

// MaxTagMessages is the most bytes in the messages of all of a repository's tags.
const MaxTagMessages = 32 << 20

// tagMessageBytes leaves out the tags from before version 5.
var tagMessageBytes = catalog.NewTable[int](0x91).AddedIn(catalog.V5).ByRepo() // repository

func init() {
	refs.Watch(catalog.V5, func(tx *catalog.Tx, k catalog.Key, next Ref) {
		repo, name := k[:8], string(k[8:])
		if !strings.HasPrefix(name, refname.TagPrefix) {
			return
		}
		old, _ := refs.Get(tx.View, k)
		if len(old.Message) == len(next.Message) {
			return
		}
		sum, _ := tagMessageBytes.Get(tx.View, repo)
		sum += len(next.Message) - len(old.Message)
		if sum > 0 {
			tagMessageBytes.Put(tx, repo, sum)
		} else {
			tagMessageBytes.Delete(tx, repo)
		}
	})
}

// admitMessage refuses a ref that has just been stored if its message is more than the repository has room for.
func admitMessage(v *catalog.View, repo catalog.RepoID, ref Ref) error {
	if ref.Message == "" {
		return nil
	}
	if sum, _ := tagMessageBytes.Get(v, catalog.IDKey(repo)); sum > MaxTagMessages {
		return catalog.Refuse(catalog.Invalid, "the messages of a repository's tags can have at most %d MiB together: "+
			"leave this one out, or delete tags that have long ones", MaxTagMessages>>20)
	}
	return nil
}
