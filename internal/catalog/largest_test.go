//go:build !race

// Under the race detector Pebble checks its own invariants, and these tests would take an hour.

package catalog_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// Every step that handles a file whole must fit the largest, or cleanup would stop at it for good.
func TestLargestFileFitsEveryStep(t *testing.T) {
	t.Parallel()
	r := catalogtest.New(t)
	repo, hashes := r.NewRepo("admin/model"), storeBundles(r, files.MaxFileBundles)
	change := record(r, repo, "weights", hashes)
	cost(r, committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "weights", Changes: []trees.Change{change}})
	r.Commit(repo, change)
	abandoned := []catalog.SHA256{record(r, repo, "abandoned", hashes).SHA256} // prepared, and left to cleanup
	prepare(r, repo, abandoned, func(files.PrepareFiles) {})
	cost(r, files.RecordFiles{Repo: repo, User: r.Admin, Files: []files.File{bigFile("abandoned", hashes)}})
	catalogtest.Ask(r, files.GetFile{Repo: repo, SHA256: change.SHA256})
	catalogtest.Ask(r, repos.FindFiles{User: r.Admin, Repo: repo, SHA256s: []catalog.SHA256{change.SHA256}})
	catalogtest.Ask(r, files.WeakBundles{Repo: repo, SHA256s: []catalog.SHA256{change.SHA256}})
	copied := duplicate(r, repo, "admin/copy")

	// The last bundle is lost, and the file is uploaded again in other bundles.
	var lost storage.MarkPieces
	g := storage.CurrentGeneration(r.View(), hashes[len(hashes)-1])
	for at := range g.Pieces() {
		lost.Missing = append(lost.Missing, at)
	}
	catalogtest.Do(r, lost)
	heal := files.RecordFiles{Repo: repo, User: r.Admin, Files: []files.File{bigFile("weights", storeBundles(r, files.MaxFileBundles))}}
	if work := cost(r, heal); work > catalog.CommandBudget-4*catalog.StepWork {
		t.Errorf("healing costs %d, which leaves no room for the rest of its batch", work)
	}
	catalogtest.Do(r, heal)
	if len(catalogtest.Ask(r, files.LostFiles{Repo: repo, SHA256s: []catalog.SHA256{change.SHA256}})) != 0 {
		t.Error("the file is still lost")
	}

	r.Commit(repo, trees.Change{Path: "weights"})
	catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "main", Summary: "squash"})
	for catalogtest.Do(r, trash.Reclaim{User: r.Admin, Repo: repo}).More {
	}
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: copied})
	for catalogtest.Do(r, lifecycle.Release{}) {
	}
	for _, u := range catalogtest.Ask(r, trash.ListUndoable{User: r.Admin}).Changes {
		for !catalogtest.Do(r, undoing.Undo{User: r.Admin, Repo: u.RepoID, ID: u.ID}).Done {
		}
		catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: u.RepoID})
	}
	cleanUp(r)
	if r.View().Meta().Bundles != 0 || r.View().Meta().LogicalBytes != 0 {
		t.Errorf("cleanup left %+v", r.View().Meta())
	}
}

func TestLargeHonestCommitsFit(t *testing.T) {
	t.Parallel()
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	checkpoints := committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "ten of 140 GB"}
	for i := range 10 {
		checkpoints.Changes = append(checkpoints.Changes, record(r, repo, fmt.Sprint("checkpoint-", i), storeBundles(r, bundlesIn140GB)))
	}
	cost(r, committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "one of 140 GB", Changes: checkpoints.Changes[:1]})
	cost(r, checkpoints)
	catalogtest.Do(r, checkpoints)

	// As many paths and folders as one commit can have, each path a file in a bundle of its own.
	pull, upload := committing.MakeCommit{User: r.Admin, Repo: repo, NewPull: true, Summary: "samples"}, files.RecordFiles{Repo: repo, User: r.Admin}
	for i, hash := range storeBundles(r, trees.MaxChanges) {
		path := fmt.Sprintf("sample-%d/%s/image.png", i, strings.Repeat("x", 40))
		upload.Files = append(upload.Files, bigFile(path, []xet.Hash{hash}))
		pull.Changes = append(pull.Changes, trees.Change{Path: path, Kind: trees.Large, SHA256: upload.Files[i].SHA256, Size: -1})
	}
	catalogtest.Do(r, upload)
	cost(r, pull)
	made := catalogtest.Do(r, pull)
	if thread := catalogtest.Ask(r, discussions.GetDiscussion{Repo: repo, Num: made.Pull}); len(thread.Changes) != trees.MaxChanges {
		t.Errorf("the pull request lists %d changes", len(thread.Changes))
	}
	cost(r, discussions.Merge{User: r.Admin, Repo: repo, Num: made.Pull})
	catalogtest.Do(r, discussions.Merge{User: r.Admin, Repo: repo, Num: made.Pull})
	for _, id := range []catalog.RepoID{duplicate(r, repo, "admin/copy"), repo} {
		catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: id})
	}
	cleanUp(r)
	if r.View().Meta().Bundles != 0 {
		t.Errorf("cleanup left %+v", r.View().Meta())
	}
}

// The file has a terabyte in full bundles, which is the most that a gateway takes, and each leans on two of another file's.
func TestLargestPatchedFileFitsEveryStep(t *testing.T) {
	t.Parallel()
	const count, perPack = 1 << 14, 16
	r := catalogtest.New(t)
	repo, bases, hashes := r.NewRepo("admin/model"), storeBundles(r, count+1), storeBundles(r, count)
	catalog.WriteRows(r.DB, r.Now, func(tx *catalog.Tx) {
		for first := 0; first < count; first += perPack {
			var members [][]xet.Hash
			for i := first; i < first+perPack; i++ {
				members = append(members, []xet.Hash{hashes[i], bases[i], bases[i+1]})
			}
			must.Get(catalogtest.Pack(tx.View, must.Get(storage.OpenUpload{}.Apply(tx)).Gen, repo, members...).Apply(tx))
		}
	})
	change := record(r, repo, "weights", hashes)
	cost(r, committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "weights", Changes: []trees.Change{change}})
	r.Commit(repo, change)
	catalogtest.Ask(r, repos.FindFiles{User: r.Admin, Repo: repo, SHA256s: []catalog.SHA256{change.SHA256}})
	catalogtest.Ask(r, files.WeakBundles{Repo: repo, SHA256s: []catalog.SHA256{change.SHA256}})
	if patched := r.View().Meta().Patched; patched != count {
		t.Errorf("%d bundles are patched", patched)
	}

	var usual [][]xet.Hash
	for i := range perPack {
		usual = append(usual, []xet.Hash{hashes[i], bases[i], bases[i+1]})
	}
	if work := cost(r, catalogtest.Pack(r.View(), catalogtest.Do(r, storage.OpenUpload{}).Gen, repo, usual...)); work > catalog.StepWork/8 {
		t.Errorf("recoding a usual pack costs %d, which holds up commits for longer than a step of cleanup", work)
	}

	// The largest pack has the most members, each with the most bases.
	var members [][]xet.Hash
	for i := range storage.MaxMembers {
		members = append(members, append([]xet.Hash{hashes[i]}, bases[i*storage.MaxBases:][:storage.MaxBases]...))
	}
	cost(r, catalogtest.Pack(r.View(), catalogtest.Do(r, storage.OpenUpload{}).Gen, repo, members...))

	for _, id := range []catalog.RepoID{duplicate(r, repo, "admin/copy"), repo} {
		catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: id})
	}
	cleanUp(r)
	cleanUp(r) // for the carriers
	if m := r.View().Meta(); m.Bundles != 0 || m.Patched != 0 {
		t.Errorf("cleanup left %+v", m)
	}
}
