package repos

import (
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/gitobj"
)

// An object is something that a repository counts references to: a kind byte, then an id.
//
// A ref holds a commit. A commit holds its parent, its root page and its card.
// A page holds the pages, blobs and files that it names. An object whose
// count falls to zero is only queued: it keeps holding what is below it until a
// release step removes it, and a new reference takes it off the queue. So
// whatever exists is whole, and no step has to follow a long chain.
type object catalog.Key

const (
	commitObject = 'c'
	pageObject   = 'p'
	blobObject   = 'b'
	fileObject   = 'f'
)

func newObject(kind byte, id []byte) object {
	for _, b := range id {
		if b != 0 {
			return append(object{kind}, id...)
		}
	}
	return nil
}

func commitObjectOf(o gitobj.Oid) object { return newObject(commitObject, o[:]) }
func (p PageID) object() object          { return newObject(pageObject, p[:]) }

func (e TreeEntry) target() object {
	switch e.Kind {
	case Inline:
		return newObject(blobObject, e.SHA256[:])
	case Stored, Large:
		return newObject(fileObject, e.SHA256[:])
	}
	return e.Page.object()
}

var (
	objectRefs = catalog.NewTable[int64](0x51)           // repository, object other than a file
	fileRefs   = catalog.NewTable[int64](0x1e)           // repository, SHA-256: how many tree entries name the file
	unheld     = catalog.NewTable[struct{}](0x52)        // repository, object waiting for a release step
	blobs      = catalog.NewTable[[]byte](0x53).ByRepo() // repository, SHA-256
	deadRepos  = catalog.NewTable[struct{}](0x54)        // repository whose rows are still to go
)

// counter is the row that counts references to an object.
func (o object) counter(repo catalog.RepoID) (catalog.Table[int64], catalog.Key) {
	if o[0] == fileObject {
		return fileRefs, catalog.IDKey(repo).Bytes(o[1:])
	}
	return objectRefs, catalog.IDKey(repo).Bytes(o)
}

func hold(tx *catalog.Tx, repo catalog.RepoID, o object) {
	t, k := o.counter(repo)
	n, _ := t.Get(tx.View, k)
	if queued := catalog.IDKey(repo).Bytes(o); n == 0 && unheld.Has(tx.View, queued) {
		unheld.Delete(tx, queued)
	}
	t.Put(tx, k, n+1)
}

func release(tx *catalog.Tx, repo catalog.RepoID, o object) {
	t, k := o.counter(repo)
	switch n, _ := t.Get(tx.View, k); n {
	case 0:
		panic("catalog: released an object that nothing holds")
	case 1:
		t.Delete(tx, k)
		unheld.Put(tx, catalog.IDKey(repo).Bytes(o), struct{}{})
	default:
		t.Put(tx, k, n-1)
	}
}

// Freed is what a purge or a release has taken out of a repository.
type Freed struct {
	Files       int
	Bytes       int64 // the files' size
	StoredBytes int64 // of bundles that nothing else uses, which cleanup will take
}

// Add sums two steps.
func (f *Freed) Add(more Freed) {
	f.Files += more.Files
	f.Bytes += more.Bytes
	f.StoredBytes += more.StoredBytes
}

func purgeFile(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) Freed {
	before := tx.Meta().LogicalBytes
	if !files.IsCommitted(tx.View, repo, sum) {
		return Freed{}
	}
	stored := files.Purge(tx, repo, sum)
	return Freed{1, before - tx.Meta().LogicalBytes, stored}
}

// putBlob stores content that the same command must go on to hold.
func putBlob(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256, content []byte) {
	if k := files.Key(repo, sum); !blobs.Has(tx.View, k) {
		blobs.Put(tx, k, content)
	}
}
