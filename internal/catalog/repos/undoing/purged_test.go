package undoing_test

import (
	"fmt"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/repos/undoing"
)

// leak is a repository with a large file that is in the history of main and of the branch "side", and in neither head.
type leak struct {
	*catalogtest.Rig
	repo catalog.RepoID
	file trees.Change
}

func newLeak(t *testing.T) leak {
	r := catalogtest.New(t)
	l := leak{Rig: r, repo: r.NewRepo("admin/model")}
	l.commitAndDelete()
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: l.repo, Name: "side"})
	return l
}

func (l *leak) commitAndDelete() {
	l.file = l.Put(l.repo, "customers", trees.Large, "secret")
	l.Commit(l.repo, l.file)
	l.Commit(l.repo, trees.Change{Path: l.file.Path})
}

func (l leak) deleteSide() undoing.Undo {
	catalogtest.Do(l.Rig, branching.DeleteRef{User: l.Admin, Repo: l.repo, Name: "side"})
	return repostest.UndoOfNewest(l.Rig)
}

func (l leak) purge() undoing.Undo {
	repostest.Purge(l.Rig, l.repo, 0, l.file.SHA256)
	return repostest.UndoOfNewest(l.Rig)
}

func (l leak) squash() {
	catalogtest.Do(l.Rig, branching.Squash{User: l.Admin, Repo: l.repo, Branch: "main", Summary: "squash"})
}

func (l leak) wantReadable(want bool) {
	l.T.Helper()
	if got := files.IsCommitted(l.View(), l.repo, l.file.SHA256); got != want {
		l.T.Fatalf("the file can be read: %v", got)
	}
	repostest.ReleaseAll(l.Rig)
	repostest.Recount(l.Rig, l.repo)
}

func TestOnlyThePurgesOwnUndoBringsBackAFileOfABranchsHistory(t *testing.T) {
	for _, purgeFirst := range []bool{false, true} {
		l := newLeak(t)
		deletion, purge := l.deleteSide(), l.purge()
		l.squash()
		repostest.ReleaseAll(l.Rig)
		if purgeFirst {
			repostest.Finish(l.Rig, purge)
			repostest.ReleaseAll(l.Rig)
		}
		repostest.Finish(l.Rig, deletion)
		l.wantReadable(purgeFirst)
		if !purgeFirst {
			repostest.Finish(l.Rig, purge)
			l.wantReadable(true)
		}
	}
}

func TestAnUndoBringsBackAFileThatWasCommittedAgainAfterItsPurge(t *testing.T) {
	for _, deleteRepo := range []bool{false, true} {
		l := newLeak(t)
		deletion := l.deleteSide()
		l.purge()
		l.commitAndDelete()
		l.squash()
		if deleteRepo { // which gives the file up before the squash has released it
			catalogtest.Do(l.Rig, lifecycle.DeleteRepo{User: l.Admin, Repo: l.repo})
			repostest.ReleaseAll(l.Rig)
			repostest.Finish(l.Rig, repostest.UndoOfNewest(l.Rig))
		}
		repostest.ReleaseAll(l.Rig)
		repostest.Finish(l.Rig, deletion)
		l.wantReadable(true)
	}
}

func TestOnlyAWriterCanCommitAPurgedFileAgain(t *testing.T) {
	for _, then := range []string{"nothing", "squash", "duplicate"} {
		l := newLeak(t)
		propose := func(user catalog.UserID, kind trees.EntryKind) committing.MakeCommit {
			file := files.File{FileInfo: files.FileInfo{SHA256: l.file.SHA256, Size: l.file.Size, Hash: [32]byte(l.file.SHA256)}}
			catalogtest.Do(l.Rig, files.RecordFiles{Repo: l.repo, User: user, Files: []files.File{file}})
			change := trees.Change{Path: "copy", Kind: kind, SHA256: l.file.SHA256, Size: l.file.Size}
			return committing.MakeCommit{User: user, Repo: l.repo, NewPull: true, Summary: "s", Changes: []trees.Change{change}}
		}
		l.deleteSide()
		l.purge()
		switch then {
		case "squash": // an undo of that would have commits name the file again
			l.squash()
			repostest.ReleaseAll(l.Rig)
		case "duplicate":
			l.repo = repostest.Duplicate(l.Rig, l.Admin, l.repo, "admin/copy")
		}
		outsider := l.NewUser("eve")
		catalogtest.Refuses(l.Rig, catalog.Forbidden, propose(outsider, trees.Large))
		catalogtest.Refuses(l.Rig, catalog.Forbidden, propose(outsider, trees.Stored))
		l.wantReadable(false)
		catalogtest.Do(l.Rig, propose(l.Admin, trees.Large))
		l.wantReadable(true)
		catalogtest.Do(l.Rig, propose(outsider, trees.Large))
	}
}

func TestAnUndoKeepsItsRegularFilesFromAPurgeOfTheSameBytes(t *testing.T) {
	for _, purgedMeanwhile := range []bool{false, true} {
		r := catalogtest.New(t)
		l := leak{Rig: r, repo: r.NewRepo("admin/model")}
		catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: l.repo, Name: "side"})
		for _, change := range []trees.Change{r.Put(l.repo, "notes", trees.Stored, "secret"), {Path: "notes"}} {
			catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: l.repo, Rev: "side", Summary: "s", Changes: []trees.Change{change}})
		}
		deletion := l.deleteSide()
		repostest.ReleaseAll(r)
		l.commitAndDelete()
		if purgedMeanwhile {
			l.purge()
		}
		repostest.Finish(r, deletion)
		l.wantReadable(true)
		if row, _ := largefiles.Get(r.View(), l.repo, l.file.SHA256); !row.Regular {
			t.Error("a purge could take the regular file")
		}
	}
}

func TestAPurgeIsOneChangeBesideAnInterruptedUndo(t *testing.T) {
	l := newLeak(t)
	for i := range 400 {
		change := l.Put(l.repo, "log", trees.Inline, fmt.Sprint(i))
		catalogtest.Do(l.Rig, committing.MakeCommit{User: l.Admin, Repo: l.repo, Rev: "side", Summary: "s", Changes: []trees.Change{change}})
	}
	deletion := l.deleteSide()
	repostest.ReleaseAll(l.Rig)
	if catalogtest.Do(l.Rig, deletion).Done {
		t.Fatal("the undo took only one step")
	}
	const request = 7
	l.Commit(l.repo, l.file)
	catalogtest.Do(l.Rig, purging.DropFiles{User: l.Admin, Repo: l.repo, Branch: "main", Files: []trees.Change{l.file}, Request: request})
	repostest.Purge(l.Rig, l.repo, request, l.file.SHA256)

	l.Now = l.Now.Add(2 * time.Minute)
	repostest.Finish(l.Rig, repostest.UndoOfNewest(l.Rig))
	head := catalogtest.Ask(l.Rig, revisions.Resolve{Repo: l.repo})
	if !trees.NewForest(l.View(), l.repo).HasFile(head.Root, l.file.Path) {
		t.Error("the purge's undo left the file off its branch")
	}
}

func TestUndoingAPullRequestsClosingRevivesOnlyWhatItAdds(t *testing.T) {
	l := newLeak(t)
	l.Commit(l.repo, l.file)
	outsider, own := l.NewUser("eve"), files.FileInfo{SHA256: catalog.SHA256{1}, Hash: [32]byte{1}, Size: 5}
	catalogtest.Do(l.Rig, files.RecordFiles{Repo: l.repo, User: outsider, Files: []files.File{{FileInfo: own}}})
	added := trees.Change{Path: "own", Kind: trees.Large, SHA256: own.SHA256, Size: own.Size}
	pull := catalogtest.Do(l.Rig, committing.MakeCommit{User: outsider, Repo: l.repo, NewPull: true, Summary: "s", Changes: []trees.Change{added}}).Pull
	catalogtest.Do(l.Rig, discussions.Discuss{User: l.Admin, Repo: l.repo, Num: pull, Type: threads.StatusChanged, Value: string(threads.Closed)})
	closing := repostest.UndoOfNewest(l.Rig)
	l.purge()
	repostest.Finish(l.Rig, closing)
	l.wantReadable(false)
	if !files.IsCommitted(l.View(), l.repo, own.SHA256) {
		t.Error("the pull request lacks its own file")
	}
}
