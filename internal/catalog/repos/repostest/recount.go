package repostest

import (
	"iter"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/must"
)

// The prefixes of the tables that no package lists for its callers. They are part of the stored format.
const (
	fileCounts   = 0x1e
	objectCounts = 0x51
	unreferenced = 0x52
	blobs        = 0x53
)

// rows yields a repository's rows of one table straight from the database, each with the rest of its key.
func rows(r *catalogtest.Rig, table byte, repo catalog.RepoID) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		from, to := catalog.Key{table}.U64(uint64(repo)), catalog.Key{table}.U64(uint64(repo)+1)
		it := must.Get(r.DB.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to}))
		defer it.Close()
		for it.First(); it.Valid(); it.Next() {
			if !yield(it.Key()[len(from):], it.Value()) {
				return
			}
		}
	}
}

func decodeCount(raw []byte) (n int64) {
	must.Do(catalog.Unmarshal(raw, &n))
	return n
}

// FileAwaitsRelease reports whether one of the repository's files is queued for a release step.
func FileAwaitsRelease(r *catalogtest.Rig, repo catalog.RepoID) bool {
	for o := range rows(r, unreferenced, repo) {
		if objects.Object(o).Kind() == objects.File {
			return true
		}
	}
	return false
}

// Recount derives every reference count from the rows, whether or not releases are pending, and compares it with the stored one.
func Recount(r *catalogtest.Rig, repo catalog.RepoID) {
	v, want, got := r.View(), map[string]int64{}, map[string]int64{}
	count := func(children ...objects.Object) {
		for _, o := range children {
			if o != nil {
				want[string(o)]++
			}
		}
	}
	countEarlier := func(tag string) {
		for _, id := range revisions.EarlierCommits(v, repo, tag) {
			count(objects.OfCommit(id))
		}
	}
	var stored []objects.Object
	for ref := range revisions.Refs(v, repo, "") {
		count(objects.OfCommit(ref.Commit))
		countEarlier(ref.Name)
	}
	for tag := range revisions.DeletedTags(v, repo) {
		countEarlier(tag.Name)
	}
	for c := range revisions.Commits(v, repo) {
		count(c.Children()...)
		stored = append(stored, objects.OfCommit(c.ID))
	}
	for id, page := range trees.Pages(v, repo) {
		count(page.Children()...)
		stored = append(stored, objects.OfPage(id))
	}
	for sum := range rows(r, blobs, repo) {
		stored = append(stored, objects.OfBlob(catalog.SHA256(sum)))
	}
	for o, n := range rows(r, objectCounts, repo) {
		got[string(o)] = decodeCount(n)
	}
	live := len(got)
	for sum, n := range rows(r, fileCounts, repo) {
		got[string(objects.OfFile(catalog.SHA256(sum)))] = decodeCount(n)
	}
	if !maps.Equal(got, want) {
		r.T.Fatal("the reference counts differ from the references")
	}
	queue := map[string]bool{}
	for o := range rows(r, unreferenced, repo) {
		queue[string(o)] = true
	}
	for _, o := range stored {
		queued := queue[string(o)]
		if queued == (got[string(o)] > 0) {
			r.T.Fatalf("object %x has %d references and queued is %v", o, got[string(o)], queued)
		} else if !queued {
			live--
		}
	}
	if live != 0 {
		r.T.Fatalf("%d referenced objects are gone", live)
	}
}
