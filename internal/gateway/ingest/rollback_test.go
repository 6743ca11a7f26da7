package ingest_test

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/purging"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

// The dedup index leads from a chunk only to the newest file that had it.
func TestAChunkOfTheHeadIsFoundAfterANewerFileWithItIsPurged(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	b := send(r, ann, 1, 10)
	older, _ := b.file(0, 4)
	newer, _ := b.file(0, 10)
	CommitManifest(r, ann, older)
	CommitManifest(r, ann, newer)
	must.Do(r.Commit(ann, older.SHA256))
	Do(r, purging.Purge{User: ann.User, Repo: ann.Repo, SHA256s: []catalog.SHA256{newer.SHA256}})

	head := offered(r, ann, b, []byte("a new header"), true)
	if got := offered(r, ann, b, b.chunks[0], false); len(head) != 4 || !slices.Equal(got, head) {
		t.Errorf("the head has chunks %v, and a query about the first is told of %v", head, got)
	}
}
