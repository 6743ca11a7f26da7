package trash

import (
	"iter"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// A savedRow is something that an undo may need: either a copy of a released object, or a note about
// one change. Only the fields for its kind are set.
type savedRow struct {
	LastID uint64 // Meta.LastID when it was saved. Only a window with this number or a lower one can need it

	// These are for copies of objects.
	Commit  *revisions.Commit   `cbor:",omitzero"`
	Page    *trees.Page         `cbor:",omitzero"`
	Blob    []byte              `cbor:",omitzero"`
	Large   *largefiles.Row     `cbor:",omitzero"`
	Removal *largefiles.Removal `cbor:",omitzero"`
	Origin  quotas.Origin       `cbor:",omitzero" since:"5"`
	// Unfinished is set if the Commit has only a part of an upload.
	Unfinished *revisions.Unfinished `cbor:",omitzero" since:"6"`

	// These are for notes.
	Object       objects.Object `cbor:",omitzero"`
	Ref          revisions.Ref  `cbor:",omitzero"`
	File         catalog.SHA256 `cbor:",omitzero"`
	Branch, Path string         `cbor:",omitzero"`
	State        uint64         `cbor:",omitzero" since:"8"`
}

// The kinds of note. A note's key is its change's ID, its kind, and what is given below.
const (
	pullNote  = 'r' // a name: the Ref of a pull request that a squash dropped
	purgeNote = 'x' // a SHA-256: a File that was purged
	pathNote  = 'y' // a branch and a path: a File that a purge deleted from there
	stackNote = 's' // a depth: an Object that an undo has yet to restore
	stateNote = 't' // a repository and a name: the State of that ref
)

func noteKey(id uint64, kind byte) catalog.Key { return catalog.IDKey(id).Bytes([]byte{kind}) }

var (
	savedRows  = catalog.NewTable[savedRow](0xbf).AddedIn(catalog.V2) // repository and object, or a note's key
	savedOrder = catalog.NewTable[struct{}](0xc0).AddedIn(catalog.V2) // LastID, then the same
)

func save(tx *catalog.Tx, k catalog.Key, s savedRow) {
	s.LastID = tx.Meta().LastID
	savedRows.Put(tx, k, s)
	savedOrder.Put(tx, catalog.IDKey(s.LastID).Bytes(k), struct{}{})
}

// saveObject saves a copy of an object that is about to be removed, and returns it.
func saveObject(tx *catalog.Tx, repo catalog.RepoID, o objects.Object) (s savedRow) {
	switch o.Kind() {
	case objects.Commit:
		if c, ok := revisions.CommitByID(tx.View, repo, gitobj.Oid(o.ID())); ok {
			s.Commit = &c
		}
		if upload, ok := revisions.UnfinishedAt(tx.View, repo, gitobj.Oid(o.ID())); ok {
			s.Unfinished = &upload
		}
	case objects.Page:
		if p, ok := trees.ReadPage(tx.View, repo, trees.PageID(o.ID())); ok {
			s.Page = &p
		}
	case objects.Blob:
		s.Blob, _ = trees.ReadBlob(tx.View, repo, catalog.SHA256(o.ID()))
	case objects.File:
		s.Large, s.Removal = largefiles.Rows(tx.View, repo, catalog.SHA256(o.ID()))
	}
	save(tx, catalog.IDKey(repo).Bytes(o), s)
	return s
}

// children lists the objects that the saved object refers to.
func (s savedRow) children() []objects.Object {
	switch {
	case s.Commit != nil:
		return s.Commit.Children()
	case s.Page != nil:
		return s.Page.Children()
	}
	return nil
}

// wasPurged reports whether a saved file was unreadable already when it was released. That it has a Removal does not
// show this, since it may have been committed again after the purge.
func (s savedRow) wasPurged(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) bool {
	return s.Removal != nil && s.Removal.Command != 0 && files.GivenUpBy(v, repo, sum) <= s.Removal.Command
}

// IsPurged reports whether a file has been purged or doomed, and is named by commits that exist or that an undo could bring back.
func IsPurged(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) bool {
	if files.IsCommitted(v, repo, sum) {
		return IsDoomed(v, repo, sum)
	}
	file := objects.OfFile(sum)
	saved, _ := savedRows.Get(v, catalog.IDKey(repo).Bytes(file))
	return objects.Exists(v, repo, file) || saved.wasPurged(v, repo, sum)
}

// HasCommit reports whether an undo could bring back a commit with this id.
func HasCommit(v *catalog.View, repo catalog.RepoID, id gitobj.Oid) bool {
	return savedRows.Has(v, catalog.IDKey(repo).Bytes(objects.OfCommit(id)))
}

// Commits is a revisions.Scan of the saved commits of all repositories. It yields nil for each saved row
// of another kind, so that its caller can stop between any two rows.
func Commits(v *catalog.View, from catalog.Key) iter.Seq2[catalog.Key, *revisions.Commit] {
	return func(yield func(catalog.Key, *revisions.Commit) bool) {
		for k, s := range savedRows.Scan(v, nil, from) {
			if !yield(k, s.Commit) {
				return
			}
		}
	}
}
