package purging_test

import (
	"fmt"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// prepared sends BeginPurge until the repository is prepared for it, and returns the command that will be judged.
func prepared(r *catalogtest.Rig, repo catalog.RepoID, all ...trees.Change) (cmd purging.BeginPurge, steps int) {
	cmd = purging.BeginPurge{User: r.Admin, Repo: repo, Checked: r.View().Meta().LastCommand, Request: 7}
	for catalogtest.Do(r, cmd).Again {
		steps++
	}
	for _, f := range all {
		cmd.SHA256s = append(cmd.SHA256s, f.SHA256)
	}
	cmd.Drops = []purging.Drop{{Branch: "main", Files: all}}
	return cmd, steps
}

// halfPurged is a repository in which a purge of all its files has begun, and has yet to reach the last.
type halfPurged struct {
	*catalogtest.Rig
	repo   catalog.RepoID
	commit string
	all    []trees.Change
	last   trees.Change
}

func newHalfPurged(t *testing.T) halfPurged {
	r := catalogtest.New(t)
	h := halfPurged{Rig: r, repo: r.NewRepo("admin/model")}
	for i := range largefiles.MaxLargeFiles {
		h.last = r.Put(h.repo, fmt.Sprint(i, ".bin"), trees.Large, fmt.Sprintf("%04d", i))
		h.all = append(h.all, h.last)
	}
	h.commit = r.Commit(h.repo, h.all...).String()
	cmd, _ := prepared(r, h.repo, h.all...)
	if begun := catalogtest.Do(r, cmd); begun.Files != len(h.all) || begun.Bytes != int64(4*len(h.all)) || begun.Done == len(h.all) {
		t.Fatalf("the purge began with %+v", begun)
	}
	return h
}

func (h halfPurged) wantReadable(want int) {
	h.T.Helper()
	got := 0
	for _, f := range h.all {
		if files.IsCommitted(h.View(), h.repo, f.SHA256) {
			got++
		}
	}
	if repo, _ := repos.ByID(h.View(), h.repo); got != want || repo.Bytes != int64(4*want) || trash.IsPurging(h.View(), h.repo) {
		h.T.Fatalf("%d files of %d bytes can be read, want %d and no purge under way", got, repo.Bytes, want)
	}
	repostest.Recount(h.Rig, h.repo)
}

func (h halfPurged) finish() {
	for catalogtest.Do(h.Rig, purging.HelpPurges{Repo: h.repo}) {
		continue
	}
}

// branchOff makes a branch that still lists all the files, and returns the deletion of the first and the last.
func (h halfPurged) branchOff() purging.Drop {
	catalogtest.Do(h.Rig, branching.CreateRef{User: h.Admin, Repo: h.repo, Name: "side", From: h.commit})
	return purging.Drop{Branch: "refs/heads/side", Files: []trees.Change{h.all[0], h.last}}
}

func (h halfPurged) wantPathsOnSide(want int) {
	h.T.Helper()
	head, got := catalogtest.Ask(h.Rig, revisions.Resolve{Repo: h.repo, Rev: "side"}), 0
	forest := trees.NewForest(h.View(), h.repo)
	for _, f := range h.all {
		if forest.File(head.Root, f.Path).SHA256 == f.SHA256 {
			got++
		}
	}
	if got != want {
		h.T.Fatalf("the branch lists %d files, want %d", got, want)
	}
}

func TestAPurgeThatHasBegunTakesEffectAsAWhole(t *testing.T) {
	for name, test := range map[string]func(halfPurged){
		"a tag waits for it": func(h halfPurged) {
			repo, _ := repos.ByID(h.View(), h.repo)
			catalogtest.Refuses(h.Rig, repos.StaleCheck, branching.CreateRef{User: h.Admin, Repo: h.repo, Tag: true, Name: "v1", From: h.commit, Purges: repo.Purges})
		},
		"a duplicate is refused": func(h halfPurged) {
			catalogtest.Refuses(h.Rig, catalog.Invalid, lifecycle.BeginDuplicate{User: h.Admin, Source: h.repo, Name: "admin/copy"})
		},
		"a new branch does not stop it": func(h halfPurged) {
			catalogtest.Do(h.Rig, branching.CreateRef{User: h.Admin, Repo: h.repo, Name: "side", From: h.commit})
			h.finish()
			h.wantReadable(0)
		},
		"a writer brings a file back": func(h halfPurged) {
			h.Commit(h.repo, h.last)
			h.finish()
			h.wantReadable(1)
		},
		"an outsider does not": func(h halfPurged) {
			catalogtest.Refuses(h.Rig, catalog.Forbidden,
				committing.MakeCommit{User: h.NewUser("eve"), Repo: h.repo, NewPull: true, Summary: "mine", Changes: []trees.Change{h.last}})
		},
		"its gateway goes away": func(h halfPurged) {
			h.Now = h.Now.Add(2 * time.Minute)
			repostest.ReleaseAll(h.Rig)
			h.wantReadable(0)
			repostest.Finish(h.Rig, repostest.UndoOfNewest(h.Rig))
			h.wantReadable(len(h.all))
		},
		"it is run again, and undone": func(h halfPurged) {
			again := purging.BeginPurge{User: h.Admin, Repo: h.repo, SHA256s: []catalog.SHA256{h.last.SHA256}, Checked: h.View().Meta().LastCommand, Request: 8}
			if begun := catalogtest.Do(h.Rig, again); begun.Files != 0 {
				h.T.Errorf("the second run counts %d files as its own", begun.Files)
			}
			h.finish()
			h.wantReadable(0)
			repostest.Finish(h.Rig, repostest.UndoOfNewest(h.Rig))
			h.wantReadable(len(h.all))
		},
		"a rerun deletes the paths of a doomed file and of a purged one": func(h halfPurged) {
			again := purging.BeginPurge{User: h.Admin, Repo: h.repo, Drops: []purging.Drop{h.branchOff()}, Request: 8}
			again.SHA256s, again.Checked = []catalog.SHA256{h.all[0].SHA256, h.last.SHA256}, h.View().Meta().LastCommand
			catalogtest.Do(h.Rig, again)
			h.wantPathsOnSide(len(h.all) - 2)
			repostest.Finish(h.Rig, repostest.UndoOfNewest(h.Rig))
			h.wantReadable(len(h.all))
			h.wantPathsOnSide(len(h.all))
		},
		"it is undone at once": func(h halfPurged) {
			repostest.Finish(h.Rig, repostest.UndoOfNewest(h.Rig))
			h.wantReadable(len(h.all))
		},
		"a squash is made and undone": func(h halfPurged) {
			catalogtest.Do(h.Rig, branching.Squash{User: h.Admin, Repo: h.repo, Branch: "main", Summary: "squash"})
			undo := repostest.UndoOfNewest(h.Rig)
			repostest.ReleaseAll(h.Rig)
			repostest.Finish(h.Rig, undo)
			h.wantReadable(0)
		},
		"the repository is deleted and comes back": func(h halfPurged) {
			catalogtest.Do(h.Rig, lifecycle.DeleteRepo{User: h.Admin, Repo: h.repo})
			h.Now = h.Now.Add(2 * time.Minute)
			repostest.ReleaseAll(h.Rig)
			repostest.Finish(h.Rig, repostest.UndoOfNewest(h.Rig))
			repostest.ReleaseAll(h.Rig)
			h.wantReadable(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newHalfPurged(t))
		})
	}
}

func TestAPurgeLeavesTheCommitsThatDoNotFitToLaterCommands(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	var tree, all []trees.Change
	for i := range 5000 {
		tree = append(tree, trees.Change{Path: fmt.Sprint(i), Kind: trees.Inline, Content: []byte("text")})
	}
	r.Commit(repo, tree...)
	var drops []purging.Drop
	commitTo := func(drop purging.Drop) gitobj.Oid {
		return catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: repo, Rev: drop.Branch, Summary: fmt.Sprint(r.Sent), Changes: drop.Files}).ID
	}
	for i := range 300 {
		drop := purging.Drop{Branch: fmt.Sprint("run-", i), Files: []trees.Change{r.Put(repo, "w.bin", trees.Large, fmt.Sprint(i))}}
		catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: drop.Branch})
		commitTo(drop)
		drops, all = append(drops, drop), append(all, drop.Files...)
	}
	cmd, _ := prepared(r, repo, all...)
	cmd.Drops = drops
	dropped := catalogtest.Do(r, cmd).Dropped
	if dropped == 0 || dropped > len(drops)-2 {
		t.Fatalf("one command made %d of %d commits", dropped, len(drops))
	}
	for i, drop := range drops[dropped:][:2] {
		head, again := catalogtest.Ask(r, revisions.Resolve{Repo: repo, Rev: drop.Branch}).ID, i == 0
		if again {
			head = commitTo(purging.Drop{Branch: drop.Branch, Files: []trees.Change{r.Put(repo, "w.bin", trees.Large, fmt.Sprint(dropped))}})
		}
		late := purging.DropFiles{User: r.Admin, Repo: repo, Branch: drop.Branch, Files: drop.Files, Request: cmd.Request, Checked: cmd.Checked}
		if stayed := catalogtest.Do(r, late).ID == head; stayed != again {
			t.Errorf("the file was committed again: %t, and stayed: %t", again, stayed)
		}
	}
}

func TestAPurgesLateCommitSparesWhatAnUndoBroughtBack(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	file := r.Put(repo, "w.bin", trees.Large, "weights")
	head := r.Commit(repo, file)
	cmd, _ := prepared(r, repo, file)
	cmd.Drops = nil
	catalogtest.Do(r, cmd)
	repostest.Finish(r, repostest.UndoOfNewest(r))
	late := purging.DropFiles{User: r.Admin, Repo: repo, Branch: "main", Files: []trees.Change{file}, Request: cmd.Request, Checked: cmd.Checked}
	if catalogtest.Do(r, late).ID != head {
		t.Error("the path was deleted after the undo")
	}
}

func TestAPurgeSparesARegularFileOfTheFirstRelease(t *testing.T) {
	r := catalogtest.NewAt(t, catalog.V1)
	repo := r.NewRepo("admin/model")
	var folders []trees.Change
	for i := range 6000 { // more pages than one step reads
		folders = append(folders, trees.Change{Path: fmt.Sprint(i, "/a/b/c"), Kind: trees.Inline, Content: fmt.Append(nil, i)})
	}
	r.Commit(repo, folders...)
	var all []trees.Change
	for i := range 8 {
		large := r.Put(repo, fmt.Sprint(i, ".bin"), trees.Large, fmt.Sprint("text ", i))
		regular := large
		regular.Kind, regular.Path = trees.Stored, fmt.Sprint(i, "/a.txt")
		r.Commit(repo, large, regular)
		r.Commit(repo, trees.Change{Path: regular.Path})
		all = append(all, large)
	}
	catalogtest.Do(r, catalog.RaiseVersion{To: catalog.Latest})
	for i, large := range all {
		cmd, steps := prepared(r, repo, large)
		if i == 0 && steps < 2 || i > 0 && steps > 0 {
			t.Errorf("purge %d took %d steps to prepare", i, steps)
		}
		catalogtest.Refuses(r, repos.StaleCheck, cmd)
		if !catalogtest.Ask(r, largefiles.GetLargeFiles{Repo: repo, SHA256s: cmd.SHA256s})[0].Regular {
			t.Errorf("the next check will not find that %s has the bytes of a regular file", large.Path)
		}
	}
}
