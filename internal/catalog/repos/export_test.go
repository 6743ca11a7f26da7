package repos

import (
	"maps"
	"testing"

	"granary/internal/catalog"
)

const (
	MaxFolders    = maxFolders
	AbandonAfter  = abandonAfter
	MaxComment    = maxComment
	MaxThreadText = maxThreadText
)

var (
	PullByRef  = pullByRef
	RefName    = refName
	CommitRows = commits
)

// FileAwaitsRelease reports whether one of the repository's files is queued for a release step.
func FileAwaitsRelease(v *catalog.View, repo catalog.RepoID) bool {
	_, waits := unheld.First(v, catalog.IDKey(repo).Bytes([]byte{fileObject}))
	return waits
}

// Recount derives every count from the rows, whether or not releases are pending.
func Recount(t testing.TB, v *catalog.View, repo catalog.RepoID) {
	want, got := map[string]int64{}, map[string]int64{}
	count := func(held ...object) {
		for _, o := range held {
			if o != nil {
				want[string(o)]++
			}
		}
	}
	var stored []object
	for _, ref := range refs.Scan(v, catalog.IDKey(repo), nil) {
		count(commitObjectOf(ref.Commit))
	}
	for _, c := range commits.Scan(v, catalog.IDKey(repo), nil) {
		count(c.held()...)
		stored = append(stored, commitObjectOf(c.ID))
	}
	for k, page := range pages.Scan(v, catalog.IDKey(repo), nil) {
		count(page.held()...)
		stored = append(stored, newObject(pageObject, k[8:]))
	}
	for k := range blobs.Scan(v, catalog.IDKey(repo), nil) {
		stored = append(stored, newObject(blobObject, k[8:]))
	}
	for k, n := range objectRefs.Scan(v, catalog.IDKey(repo), nil) {
		got[string(k[8:])] = n
	}
	live := len(got)
	for k, n := range fileRefs.Scan(v, catalog.IDKey(repo), nil) {
		got[string(newObject(fileObject, k[8:]))] = n
	}
	if !maps.Equal(got, want) {
		t.Fatal("the reference counts differ from the references")
	}
	for _, o := range stored {
		queued := unheld.Has(v, catalog.IDKey(repo).Bytes(o))
		if queued == (got[string(o)] > 0) {
			t.Fatalf("object %x has %d references and queued is %v", o, got[string(o)], queued)
		} else if !queued {
			live--
		}
	}
	if live != 0 {
		t.Fatalf("%d referenced objects are gone", live)
	}
}
