package catalog_test

import (
	"testing"

	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
)

func TestResendingTheHeadChecksItsFiles(t *testing.T) {
	r := catalogtest.New(t)
	repo, hashes := r.NewRepo("admin/m"), storeBundles(r, 1)
	r.Commit(repo, r.Put(repo, "old", trees.Inline, "old"))
	file := record(r, repo, "w", hashes)
	file.Size = 1 << 26 // only an upload states a size, and a copy need not be durable
	push := committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "push", Changes: []trees.Change{{Path: "old"}, file}}
	if first := catalogtest.Do(r, push); catalogtest.Do(r, push) != first {
		t.Error("resending the head made a commit")
	}
	g := storage.CurrentGeneration(r.View(), hashes[0])
	catalogtest.Do(r, storage.MarkPieces{Missing: []storage.Location{{Node: g.Copies[0].Node, Gen: g.Ref.Gen, Attempt: g.Ref.Gen, Index: storage.CopyIndex}}})
	catalogtest.Refuses(r, storage.NotDurable, push)
}
