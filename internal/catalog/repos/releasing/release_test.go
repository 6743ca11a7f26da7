package releasing_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

type rig struct {
	*catalogtest.Rig
	repo  catalog.RepoID
	steps uint64
}

func newRig(t *testing.T) *rig { return newRigAt(t, catalog.Latest) }

func newRigAt(t *testing.T, version catalog.Version) *rig {
	r := catalogtest.NewAt(t, version)
	return &rig{Rig: r, repo: r.NewRepo("admin/model")}
}

func (r *rig) step() gitobj.Oid {
	r.steps++
	return r.Commit(r.repo, r.Put(r.repo, "weights", trees.Large, fmt.Sprint("step ", r.steps)))
}

func (r *rig) tag() releasing.Tag {
	return catalogtest.Ask(r.Rig, releasing.GetTag{Repo: r.repo, Name: "prod"})
}

// release returns the command of a caller who has just looked at the tag.
func (r *rig) release(commit gitobj.Oid) releasing.ReleaseTag {
	r.steps++
	return releasing.ReleaseTag{User: r.Admin, Repo: r.repo, Tag: "prod", Commit: commit, SeenCommit: r.tag().Commit, SeenSerial: r.tag().Serial, Request: r.steps}
}

func TestATagKeepsExactlyWhatItsReleasesNeed(t *testing.T) {
	r, rng := newRig(t), rand.New(rand.NewPCG(1, 2))
	held, prepared := []gitobj.Oid{r.step()}, gitobj.Oid{} // held starts with the tag's commit
	all, sent := slices.Clone(held), []releasing.ReleaseTag{r.release(held[0])}
	catalogtest.Do(r.Rig, sent[0])
	for range 150 {
		all = append(all, r.step())
		cmd := r.release(all[len(all)-1])
		if old := append(slices.Clone(held), prepared)[rng.IntN(len(held)+1)]; rng.IntN(2) == 0 && old != (gitobj.Oid{}) {
			cmd.Commit = old
		}
		switch draw := rng.IntN(3); {
		case draw == 0 && len(held) > 1:
			cmd.Back, cmd.Commit, held = true, held[1], held[1:]
		case draw == 1:
			cmd.Prepare, prepared = true, cmd.Commit
		default:
			held = append([]gitobj.Oid{cmd.Commit}, slices.DeleteFunc(held, func(id gitobj.Oid) bool { return id == cmd.Commit })...)
			held = held[:min(len(held), 3)]
		}
		if prepared == held[0] {
			prepared = gitobj.Oid{}
		}
		before := catalogtest.Ask(r.Rig, releasing.GetHead{Repo: r.repo, Rev: "prod"})
		if first := catalogtest.Do(r.Rig, cmd); catalogtest.Do(r.Rig, cmd) != first {
			t.Fatalf("a repeat of %+v got another answer", cmd)
		}
		sent = append(sent, cmd)
		_, _ = catalogtest.Try(r.Rig, sent[rng.IntN(len(sent))]) // A request that comes late must change nothing.
		catalogtest.Do(r.Rig, branching.Squash{User: r.Admin, Repo: r.repo, Branch: "main", Summary: "squash"})
		repostest.ReleaseAll(r.Rig)
		if tag := r.tag(); tag.Commit != held[0] || tag.Prepared != prepared {
			t.Fatalf("after %+v the tag is %+v", cmd, tag)
		}
		after := catalogtest.Ask(r.Rig, releasing.GetHead{Repo: r.repo, Rev: "prod"})
		if withdraws := cmd.Back || slices.Index(all, after.Commit) < slices.Index(all, before.Commit); withdraws != (after.Course != before.Course) {
			t.Fatalf("%+v took the head from %+v to %+v", cmd, before, after)
		}
		for _, id := range all {
			if needed := id == prepared || slices.Contains(held, id); revisions.HasCommit(r.View(), r.repo, id) != needed {
				t.Fatalf("after %+v, the commit %s is needed (%t) or kept, but not both", cmd, id, needed)
			}
		}
	}
}

func TestTwoReleasesAtOnceHaveOneWinner(t *testing.T) {
	r := newRig(t)
	for range 3 { // The first round creates the tag.
		winner, loser := r.release(r.step()), r.release(r.step())
		catalogtest.Do(r.Rig, winner)
		catalogtest.Refuses(r.Rig, committing.StaleParent, loser)
	}
	winner, loser := r.release(r.tag().Before), r.release(r.tag().Before)
	winner.Back, loser.Back = true, true
	catalogtest.Do(r.Rig, winner)
	catalogtest.Refuses(r.Rig, committing.StaleParent, loser)
}

func TestOnlyAnAdminsReleaseSetsATagThatIsProtectedForReleases(t *testing.T) {
	r := newRig(t)
	writer := r.NewUser("writer")
	catalogtest.Do(r.Rig, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation})
	catalogtest.Do(r.Rig, accounts.SetMember{By: r.Admin, Org: "lab", User: "writer", Access: accounts.Write})
	r.repo = r.NewRepo("lab/model")
	catalogtest.Do(r.Rig, policies.Protect{User: r.Admin, Repo: r.repo, Tag: true, Pattern: "prod", Releases: true})
	catalogtest.Refuses(r.Rig, catalog.Forbidden, branching.CreateRef{User: r.Admin, Repo: r.repo, Tag: true, Name: "prod"})
	catalogtest.Do(r.Rig, branching.CreateRef{User: r.Admin, Repo: r.repo, Tag: true, Name: "trial"})
	catalogtest.Do(r.Rig, branching.DeleteRef{User: r.Admin, Repo: r.repo, Tag: true, Name: "trial"})
	renaming := repostest.UndoOfNewest(r.Rig)
	renaming.As = "prod"
	catalogtest.Refuses(r.Rig, catalog.Forbidden, renaming)
	for _, prepare := range []bool{false, false, true} {
		cmd := r.release(r.step())
		cmd.User, cmd.Prepare = writer, prepare
		catalogtest.Refuses(r.Rig, catalog.Forbidden, cmd)
		cmd.User = r.Admin
		catalogtest.Do(r.Rig, cmd)
	}
	catalogtest.Refuses(r.Rig, catalog.Forbidden, repostest.UndoOfNewest(r.Rig))

	// A writer cannot have the servers prepare another commit either.
	r.step()
	catalogtest.Do(r.Rig, branching.DeleteRef{User: writer, Repo: r.repo, Tag: true, Name: "prepared/prod"})
	catalogtest.Do(r.Rig, branching.CreateRef{User: writer, Repo: r.repo, Tag: true, Name: "prepared/prod"})
	if head := catalogtest.Ask(r.Rig, releasing.GetHead{Repo: r.repo, Rev: "prod"}); head.Prepared != (gitobj.Oid{}) {
		t.Errorf("followers are told %+v", head)
	}
}

func TestAtVersion6AnUploadThatDiedIsOverOnceItsFilesAreReplacedOrDeleted(t *testing.T) {
	r := newRigAt(t, catalog.V6)
	commit := func(stage committing.Stage, change trees.Change, unfinished bool) {
		t.Helper()
		catalogtest.Do(r.Rig, committing.MakeCommit{User: r.Admin, Repo: r.repo, Summary: "upload", Stage: stage, Changes: []trees.Change{change}})
		if head := catalogtest.Ask(r.Rig, releasing.GetHead{Repo: r.repo}); (head.Unfinished != "") != unfinished {
			t.Fatalf("followers are told %+v", head)
		}
	}
	put := func(path, content string) trees.Change { return r.Put(r.repo, path, trees.Large, content) }
	commit(committing.MoreFollows, put("run/a", "1"), true)
	commit(0, put("run/ab", "log"), true)
	commit(0, put("run/a", "2"), false)
	commit(committing.MoreFollows, put("run/a", "2"), false) // It changes nothing.
	commit(committing.MoreFollows, put("run/a", "3"), true)
	commit(committing.LastOfSeveral, put("run/ab", "log"), false) // Nor does this, but it is the end.
	commit(committing.MoreFollows, put("run/a", "4"), true)
	commit(0, trees.Change{Path: "run/"}, false)

	// Its user's next uploads do not end it, whether or not they change anything. Running it again does.
	commit(committing.FirstOfSeveral, put("dead/a", "1"), true)
	for range 2 {
		commit(committing.FirstOfSeveral, put("next/a", "1"), true)
		commit(committing.MoreFollows, put("next/b", "1"), true)
		commit(committing.LastOfSeveral, put("next/c", "1"), true)
		commit(committing.LastOfSeveral, put("next/c", "1"), true)
	}
	commit(committing.FirstOfSeveral, put("dead/a", "1"), true)
	commit(committing.LastOfSeveral, put("dead/b", "1"), false)
}

// withEachMark runs a test at version 6 and now, and with a mark of version 6 that the cluster has taken to version 7. sendHalf
// commits half an upload, which writes "shard".
func withEachMark(t *testing.T, test func(t *testing.T, r *rig, sendHalf func(rev string) gitobj.Oid)) {
	for _, versions := range [][2]catalog.Version{{catalog.V6, catalog.V6}, {catalog.V6, catalog.V7}, {catalog.Latest, catalog.Latest}} {
		for _, stage := range []committing.Stage{committing.FirstOfSeveral, committing.MoreFollows} {
			t.Run(fmt.Sprint(versions, stage), func(t *testing.T) {
				r := newRigAt(t, versions[0])
				test(t, r, func(rev string) gitobj.Oid {
					cmd := r.upload(rev, "upload", "new", "shard")
					if versions[0] == catalog.V6 {
						cmd.Stage = stage
					} else {
						r.announce(rev, "shard", "rest")
					}
					defer catalogtest.Do(r.Rig, catalog.RaiseVersion{To: versions[1]})
					return catalogtest.Do(r.Rig, cmd).ID
				})
			})
		}
	}
}

func TestHalfAnUploadStaysUnfinishedWhenItsPullRequestIsSquashedAndMerged(t *testing.T) {
	withEachMark(t, func(t *testing.T, r *rig, sendHalf func(string) gitobj.Oid) {
		commit := committing.MakeCommit{User: r.Admin, Repo: r.repo, Summary: "upload", NewPull: true, Changes: []trees.Change{r.Put(r.repo, "log", trees.Large, "1")}}
		pull := catalogtest.Do(r.Rig, commit).Pull
		sendHalf(refname.PullRef(pull))
		catalogtest.Do(r.Rig, branching.Squash{User: r.Admin, Repo: r.repo, Branch: refname.PullRef(pull), Summary: "squash"})
		catalogtest.Do(r.Rig, discussions.Merge{User: r.Admin, Repo: r.repo, Num: pull})
		if head := catalogtest.Ask(r.Rig, releasing.GetHead{Repo: r.repo}); head.Unfinished != "shard" {
			t.Errorf("followers are told %+v", head)
		}
	})
}

func TestHalfAnUploadStaysUnfinishedInADuplicateAndAfterAnUndo(t *testing.T) {
	withEachMark(t, func(t *testing.T, r *rig, sendHalf func(string) gitobj.Oid) {
		half := sendHalf("main")
		duplicate := repostest.Duplicate(r.Rig, r.Admin, r.repo, "admin/copy")

		catalogtest.Do(r.Rig, branching.Squash{User: r.Admin, Repo: r.repo, Branch: "main", Summary: "squash"})
		if !r.isUnfinished() {
			t.Error("the squash passes for whole")
		}
		repostest.ReleaseAll(r.Rig)
		repostest.Finish(r.Rig, repostest.UndoOfNewest(r.Rig))

		for when, repo := range map[string]catalog.RepoID{"in the duplicate": duplicate, "after the undo": r.repo} {
			if head := catalogtest.Ask(r.Rig, releasing.GetHead{Repo: repo}); head.Commit != half || head.Unfinished != "shard" {
				t.Errorf("%s, followers are told %+v", when, head)
				continue
			}
			catalogtest.Refuses(r.Rig, catalog.Invalid, releasing.ReleaseTag{User: r.Admin, Repo: repo, Tag: "prod", Commit: half})
		}
	})
}
