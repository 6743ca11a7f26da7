package catalog

import "github.com/fxamacker/cbor/v2"

// An object is something that a repository counts references to: a kind byte, then an id.
//
// A ref holds a commit. A commit holds its parent, its root page and its card.
// A page holds the pages, blobs and files that it names. An object whose
// count falls to zero is only queued: it keeps holding what is below it until a
// release step removes it, and a new reference takes it off the queue. So
// whatever exists is whole, and no step has to follow a long chain.
type object key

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

func (o Oid) object() object    { return newObject(commitObject, o[:]) }
func (p PageID) object() object { return newObject(pageObject, p[:]) }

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
	objectRefs = newTable[int64](0x51)    // repository, object other than a file
	unheld     = newTable[struct{}](0x52) // repository, object waiting for a release step
	blobs      = newTable[[]byte](0x53)   // repository, SHA-256
	deadRepos  = newTable[struct{}](0x54) // repository whose rows are still to go
)

// counter is the row that counts references to an object.
func (o object) counter(repo RepoID) (table[int64], key) {
	if o[0] == fileObject {
		return fileRefs, idKey(repo).bytes(o[1:])
	}
	return objectRefs, idKey(repo).bytes(o)
}

func (tx *Tx) hold(repo RepoID, o object) {
	t, k := o.counter(repo)
	n, _ := t.get(tx.View, k)
	if queued := idKey(repo).bytes(o); n == 0 && unheld.has(tx.View, queued) {
		unheld.delete(tx, queued)
	}
	t.put(tx, k, n+1)
}

func (tx *Tx) release(repo RepoID, o object) {
	t, k := o.counter(repo)
	switch n, _ := t.get(tx.View, k); n {
	case 0:
		panic("catalog: released an object that nothing holds")
	case 1:
		t.delete(tx, k)
		unheld.put(tx, idKey(repo).bytes(o), struct{}{})
	default:
		t.put(tx, k, n-1)
	}
}

// Freed is what a repository let go of.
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

func (tx *Tx) purge(repo RepoID, sum SHA256) Freed {
	before := tx.meta.LogicalBytes
	if !tx.committed(repo, sum) {
		return Freed{}
	}
	stored := tx.purgeFile(repo, sum)
	return Freed{1, before - tx.meta.LogicalBytes, stored}
}

// putBlob stores content that the same step must go on to hold.
func (tx *Tx) putBlob(repo RepoID, sum SHA256, content []byte) {
	if k := fileKey(repo, sum); !blobs.has(tx.View, k) {
		blobs.put(tx, k, content)
	}
}

// raw is a table's rows without decoding them.
func (t table[V]) raw() table[cbor.RawMessage] { return table[cbor.RawMessage]{prefix: t.prefix} }

func (t table[V]) first(v *View, prefix key) (key, bool) {
	for k := range t.raw().scan(v, prefix, nil) {
		return k, true
	}
	return nil, false
}
