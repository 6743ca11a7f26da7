// Package objects counts the references to a repository's commits, tree pages, blobs and files.
//
// A ref refers to a commit. A commit refers to its parent, its root page and its card. A page refers to the pages,
// blobs and files that it names. A bucket's path refers to its file. Nothing refers to an object of another repository.
//
// An object whose count falls to zero is not deleted at once, only queued. It keeps its own references until
// ReleaseStep removes it, and a new reference takes it off the queue. So everything below an existing object exists
// too, and no command has to follow a long chain.
//
// This package does not know what an object contains. Its callers store the contents, and say what each refers to.
package objects

import (
	"iter"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/gitobj"
)

// Object names a counted object: a byte for its kind, followed by its id. It is nil if the id is zero.
type Object catalog.Key

// The kinds of object. They are part of the stored format.
const (
	Commit = 'c'
	Page   = 'p'
	Blob   = 'b' // bytes that the catalog stores itself
	File   = 'f' // a file whose bytes are in bundles
)

func newObject(kind byte, id []byte) Object {
	for _, b := range id {
		if b != 0 {
			return append(Object{kind}, id...)
		}
	}
	return nil
}

// OfCommit, OfPage, OfBlob and OfFile name an object of each kind.
func OfCommit(id gitobj.Oid) Object    { return newObject(Commit, id[:]) }
func OfPage(id [20]byte) Object        { return newObject(Page, id[:]) }
func OfBlob(sum catalog.SHA256) Object { return newObject(Blob, sum[:]) }
func OfFile(sum catalog.SHA256) Object { return newObject(File, sum[:]) }

// Kind is Commit, Page, Blob or File.
func (o Object) Kind() byte { return o[0] }

// ID is the commit's id, the page's id, or the SHA-256 of the blob or file.
func (o Object) ID() []byte { return o[1:] }

// queued is the row of an object that waits for a step.
type queued struct {
	Request uint64 `cbor:",omitzero" since:"5"` // see Attribute
}

var (
	objectCounts = catalog.NewTable[int64](0x51)  // repository, object other than a file
	fileCounts   = catalog.NewTable[int64](0x1e)  // repository, SHA-256: how many tree entries name the file
	unreferenced = catalog.NewTable[queued](0x52) // repository, object that waits for ReleaseStep
	uncopied     = catalog.NewTable[queued](0x57) // repository, object that waits for CopyStep
)

// left has a row for each commit, page and file that has outlived an object which referred to it.
var left = catalog.NewTable[time.Time](0x5c).AddedIn(catalog.V5) // repository, object

// Left yields the objects that stayed when something that referred to them was removed, each with the last time that happened.
// So a branch that is gone may have had them until then.
func Left(v *catalog.View, repo catalog.RepoID) iter.Seq2[Object, time.Time] {
	return func(yield func(Object, time.Time) bool) {
		for k, at := range left.Scan(v, catalog.IDKey(repo), nil) {
			if !yield(Object(k[8:]), at) {
				return
			}
		}
	}
}

// counter gives the table and the key of the row that counts the references to the object.
func (o Object) counter(repo catalog.RepoID) (catalog.Table[int64], catalog.Key) {
	if o.Kind() == File {
		return fileCounts, catalog.IDKey(repo).Bytes(o.ID())
	}
	return objectCounts, catalog.IDKey(repo).Bytes(o)
}

// Retain adds a reference to an object, and takes the object off the queue if it was waiting to be removed.
func Retain(tx *catalog.Tx, repo catalog.RepoID, o Object) {
	t, k := o.counter(repo)
	n, _ := t.Get(tx.View, k)
	if place := catalog.IDKey(repo).Bytes(o); n == 0 && unreferenced.Has(tx.View, place) {
		unreferenced.Delete(tx, place)
	}
	t.Put(tx, k, n+1)
}

// Release drops a reference to an object. If that was the last, it queues the object for ReleaseStep.
func Release(tx *catalog.Tx, repo catalog.RepoID, o Object) {
	if Drop(tx, repo, o) {
		QueueForRelease(tx, repo, o)
	}
}

// Drop drops a reference to an object, and reports whether that was the last. The caller must then see to the object's removal.
func Drop(tx *catalog.Tx, repo catalog.RepoID, o Object) (last bool) {
	t, k := o.counter(repo)
	n, _ := t.Get(tx.View, k)
	switch n {
	case 0:
		panic("catalog: released an object that nothing refers to")
	case 1:
		t.Delete(tx, k)
	default:
		t.Put(tx, k, n-1)
	}
	return n == 1
}

// CountKey is the key of an object's count in the database, for prefetching.
func CountKey(repo catalog.RepoID, o Object) []byte {
	t, k := o.counter(repo)
	return t.RowKey(k)
}

// Attribute records which request has released an object, if the object is waiting to be removed.
// ReleaseStep passes the request on to everything that it removes as a result.
func Attribute(tx *catalog.Tx, repo catalog.RepoID, o Object, request uint64) {
	if k := catalog.IDKey(repo).Bytes(o); unreferenced.Has(tx.View, k) {
		unreferenced.Put(tx, k, queued{Request: request})
	}
}

// QueueForRelease queues an object that nothing refers to.
func QueueForRelease(tx *catalog.Tx, repo catalog.RepoID, o Object) {
	unreferenced.Put(tx, catalog.IDKey(repo).Bytes(o), queued{})
}

// IsReferenced reports whether anything refers to the object.
func IsReferenced(v *catalog.View, repo catalog.RepoID, o Object) bool {
	t, k := o.counter(repo)
	return t.Has(v, k)
}

// Exists reports whether the object is referenced, or is still waiting to be removed.
func Exists(v *catalog.View, repo catalog.RepoID, o Object) bool {
	return IsReferenced(v, repo, o) || unreferenced.Has(v, catalog.IDKey(repo).Bytes(o))
}

// Files yields, in order, the files that a repository's pages name. It starts at from, which is a files.Key or nil.
func Files(v *catalog.View, repo catalog.RepoID, from catalog.Key) iter.Seq[catalog.SHA256] {
	return func(yield func(catalog.SHA256) bool) {
		for k := range fileCounts.Scan(v, catalog.IDKey(repo), from) {
			if !yield(catalog.SHA256(k[8:])) {
				return
			}
		}
	}
}

// NextToRelease finds the first repository above the given one that has objects waiting for ReleaseStep.
func NextToRelease(v *catalog.View, after catalog.RepoID) (catalog.RepoID, bool) {
	for k := range unreferenced.Scan(v, nil, catalog.IDKey(after+1)) {
		return catalog.RepoID(k.U64At(0)), true
	}
	return 0, false
}
