package parts_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog"
	. "granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/parts"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

func (j *job) rankOn(branch string, part, of int, weights string) *rank {
	r := j.newRank("1", part, of, weights)
	r.Rev = branch
	return r
}

// headOf is zero if there is no such branch.
func (j *job) headOf(branch string) gitobj.Oid {
	ref, _ := revisions.FindRef(j.View(), j.repo, branch)
	return ref.Commit
}

func TestABranchIsMadeOnlyByItsStepsCommit(t *testing.T) {
	j := newJob(t)
	main := j.Commit(j.repo, j.Put(j.repo, "README", trees.Inline, "of main"))
	first := j.rankOn("exp", 0, 2, "a")
	j.run(first)
	if j.headOf("exp") != (gitobj.Oid{}) {
		t.Fatal("half of a step has made the branch")
	}
	j.run(first, j.rankOn("exp", 1, 2, "b"))
	if made := Ask(j.Rig, revisions.Resolve{Repo: j.repo, Rev: "exp"}); made.ID != first.heard.Commit || made.Parent != main || j.head().ID != main {
		t.Errorf("the rank heard %+v, and the branch is at %+v", first.heard, made)
	}

	refused := j.rankOn("refused", 0, 1, "c")
	refused.Contents.Changes[0].SHA256[0]++
	j.run(refused)
	if refused.heard.Refusal == nil || j.headOf("refused") != (gitobj.Oid{}) {
		t.Errorf("a step with a missing file heard %+v, or has made its branch", refused.heard)
	}
	Refuses(j.Rig, catalog.Invalid, j.rankOn("exp/below", 0, 2, "a").Send)
	Refuses(j.Rig, trees.RevisionNotFound, j.rankOn("refs/pr/7", 0, 2, "a").Send)
	readers := j.rankOn("other", 0, 2, "a")
	readers.User = j.NewUser("reader")
	Refuses(j.Rig, catalog.Forbidden, readers.Send)
}

func TestRerunsFillABranchThatWasDeleted(t *testing.T) {
	for _, isRemade := range []bool{false, true} {
		j := newJob(t)
		Do(j.Rig, branching.CreateRef{User: j.Admin, Repo: j.repo, Name: "exp"})
		j.run(j.rankOn("exp", 0, 1, "tuned"))
		j.run(j.rankOn("exp", 0, 1, "tuned more"))
		Do(j.Rig, branching.CreateRef{User: j.Admin, Repo: j.repo, Name: "v1", Tag: true, From: "exp"})
		Do(j.Rig, branching.DeleteRef{User: j.Admin, Repo: j.repo, Name: "exp"})
		if isRemade {
			Do(j.Rig, branching.CreateRef{User: j.Admin, Repo: j.repo, Name: "exp"})
		}
		for _, weights := range []string{"tuned", "tuned more"} {
			again := j.rankOn("exp", 0, 1, weights)
			j.run(again)
			if head := Ask(j.Rig, revisions.Resolve{Repo: j.repo, Rev: "exp"}); !j.holds(head, again) || again.heard.Commit != head.ID {
				t.Errorf("remade %v: the rerun of %q heard %+v, and the branch is at %s", isRemade, weights, again.heard, head.ID)
			}
		}
	}
}

func TestARerunIsRefusedIfASquashHasTakenItsCommitFromTheBranch(t *testing.T) {
	j := newJob(t)
	j.run(j.rankOn("main", 0, 1, "tuned"))
	Do(j.Rig, branching.CreateRef{User: j.Admin, Repo: j.repo, Name: "v1", Tag: true})
	j.run(j.rankOn("main", 0, 1, "tuned more"))
	Do(j.Rig, branching.Squash{User: j.Admin, Repo: j.repo, Branch: "main", Summary: "All"})
	head, again := j.head().ID, j.rankOn("main", 0, 1, "tuned")
	j.run(again)
	if again.heard.Refusal == nil || j.head().ID != head {
		t.Errorf("the rerun heard %+v, and the head is %+v", again.heard, j.head())
	}
}

func TestARerunIsRefusedIfItsCommitWasStillOnTheBranchAtASquash(t *testing.T) {
	for history, isRefused := range map[string]bool{
		"delete undo push squash":        true,
		"squash delete undo":             true,
		"delete undo squash push squash": true,
		"push reset-to-it push squash":   true,
		"delete push squash":             false,
		"reset-to-main push squash":      false,
		"squash-main delete push":        false,
		"squash reset-to-main":           false,
	} {
		j := newJob(t)
		first := j.rankOn("exp", 0, 1, "first")
		j.run(first)
		j.run(j.rankOn("exp", 0, 1, "second"))
		for i, event := range strings.Fields(history) {
			switch event {
			case "delete":
				Do(j.Rig, branching.DeleteRef{User: j.Admin, Repo: j.repo, Name: "exp"})
			case "undo":
				repostest.Finish(j.Rig, repostest.UndoOfNewest(j.Rig))
			case "push":
				j.run(j.rankOn("exp", 0, 1, fmt.Sprint(i)))
			case "squash":
				Do(j.Rig, branching.Squash{User: j.Admin, Repo: j.repo, Branch: "exp", Summary: "All"})
			case "squash-main":
				Do(j.Rig, branching.Squash{User: j.Admin, Repo: j.repo, Branch: "main", Summary: "All"})
			case "reset-to-it":
				Do(j.Rig, branching.SetBranch{User: j.Admin, Repo: j.repo, Name: "exp", From: first.heard.Commit.String(), Overwrite: true})
			case "reset-to-main":
				Do(j.Rig, branching.SetBranch{User: j.Admin, Repo: j.repo, Name: "exp", From: "main", Overwrite: true})
			}
			repostest.ReleaseAll(j.Rig)
		}
		head, again := j.headOf("exp"), j.rankOn("exp", 0, 1, "first")
		j.run(again)
		if (again.heard.Refusal != nil) != isRefused || (j.headOf("exp") == head) != isRefused {
			t.Errorf("after %s, the rerun heard %+v", history, again.heard)
		}
	}
}

func TestAStepDeletesWhatItsPatternsMatchOnABranchThatHasMovedOn(t *testing.T) {
	j := newJob(t)
	put := func(path string) trees.Change { return j.Put(j.repo, path, trees.Inline, "x") }
	listed := j.Commit(j.repo, put("shard-old"), put("shard-gone"))
	r := j.newRank("1", 0, 1, "new")
	r.Delete = []string{"shard-*"}
	last := parts.Confirm{Sender: r.Sender, Call: Do(j.Rig, r.Send).Call}
	j.Commit(j.repo, put("result"), put("shard-late"), put(shard(0)), trees.Change{Path: "shard-gone"})
	Do(j.Rig, parts.Commit{Confirm: last, Parent: listed.String(), Deleted: []string{"shard-gone", "shard-old"}})
	for path, stays := range map[string]bool{"result": true, shard(0): true, "shard-old": false, "shard-late": false, "shard-gone": false} {
		if e := trees.NewForest(j.View(), j.repo).File(j.head().Root, path); e.IsFile() != stays {
			t.Errorf("%s is %+v", path, e)
		}
	}
}
