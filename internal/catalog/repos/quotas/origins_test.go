package quotas_test

import (
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
)

// replace commits a new file of that size in place of an earlier commit's.
func (l openLab) replace(old committing.MakeCommit, rev string, size int64) {
	next := l.upload(old.User, rev, size)
	next.Changes[0].Path = old.Changes[0].Path
	catalogtest.Do(l.Rig, next)
}

func (l openLab) squash(rev string) {
	catalogtest.Do(l.Rig, branching.Squash{User: l.Admin, Repo: l.repo, Branch: rev, Summary: "s"})
	repostest.ReleaseAll(l.Rig)
}

func TestAFileThatLeavesAPullRequestLeavesItsCountUntilThatIsUndone(t *testing.T) {
	for _, way := range []string{"squash", "purge"} {
		t.Run(way, func(t *testing.T) {
			r := catalogtest.New(t)
			l := newOpenLab(r)
			first := l.upload(l.eve, "", 80)
			pull := catalogtest.Do(r, first).Pull
			l.replace(first, refname.PullRef(pull), 10)
			if way == "squash" {
				l.squash(refname.PullRef(pull))
			} else {
				repostest.Purge(r, l.repo, 1, first.Changes[0].SHA256)
			}
			l.wantProposed(10, 10)
			catalogtest.Refuses(r, quotas.OverQuota, l.upload(r.Admin, "main", 101))
			repostest.Finish(r, repostest.UndoOfNewest(r))
			l.wantProposed(90, 90)
			catalogtest.Do(r, l.status(pull, threads.Closed))
			l.wantProposed(0, 0)
		})
	}
}

func TestAnOutsiderCannotBlockTheUndoOfAPurge(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	first := l.upload(l.eve, "", 80)
	ref := refname.PullRef(catalogtest.Do(r, first).Pull)
	l.replace(first, ref, 10)
	repostest.Purge(r, l.repo, 1, first.Changes[0].SHA256)
	catalogtest.Do(r, l.upload(l.eve, ref, 90))
	repostest.Finish(r, repostest.UndoOfNewest(r))
	l.wantProposed(180, 100)
}

func TestAFileThatAWriterHasTakenLeavesTheOwnersCount(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	first := l.upload(l.eve, "", 60)
	ref := refname.PullRef(catalogtest.Do(r, first).Pull)
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: l.repo, Name: "taken", From: ref})
	l.replace(first, ref, 30)
	l.wantProposed(90, 30)
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: l.repo, Name: "taken"})
	l.squash(ref)
	l.wantProposed(30, 30)
	repostest.Finish(r, repostest.UndoOfNewest(r))
	l.wantProposed(90, 30)
}

func TestUndoingAClosingMakesTheBytesProposedAgain(t *testing.T) {
	const count = 1500
	for _, way := range []string{"released", "half released", "after an abandoned undo"} {
		t.Run(way, func(t *testing.T) {
			r := catalogtest.New(t)
			l := newOpenLab(r)
			catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: count})
			commit := l.upload(l.eve, "", 1)
			for range count - 1 {
				commit.Changes = append(commit.Changes, l.upload(l.eve, "", 1).Changes...)
			}
			pull := catalogtest.Do(r, commit).Pull
			catalogtest.Do(r, l.upload(r.Admin, "main", count-1))
			catalogtest.Do(r, l.status(pull, threads.Closed))
			undo := repostest.UndoOfNewest(r)
			if way != "half released" {
				repostest.ReleaseAll(r)
			}
			if way == "after an abandoned undo" {
				catalogtest.Do(r, undo)
				catalogtest.Do(r, trash.AbandonUndo{Repo: l.repo, ID: undo.ID})
				repostest.ReleaseAll(r)
				l.wantProposed(count-1, 0)
			}
			repostest.Finish(r, undo)
			repostest.ReleaseAll(r)
			l.squash("main")
			l.wantProposed(2*count-1, count)
			catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: l.repo, Summary: "copy", Changes: commit.Changes[:1]})
			l.wantProposed(2*count-1, count-1)
			catalogtest.Do(r, l.status(pull, threads.Open))
			catalogtest.Refuses(r, quotas.OverQuota, discussions.Merge{User: r.Admin, Repo: l.repo, Num: pull})
			catalogtest.Do(r, l.status(pull, threads.Closed))
			repostest.ReleaseAll(r)
			l.wantProposed(count, 0)
		})
	}
}

func TestUndoingAClosingNeedsRoomWhereTheBytesGo(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	catalogtest.Do(r, l.status(catalogtest.Do(r, l.upload(l.eve, "", 60)).Pull, threads.Closed))
	undo := repostest.UndoOfNewest(r)
	catalogtest.Do(r, l.upload(l.eve, "", 60))
	catalogtest.Refuses(r, quotas.OverQuota, undo)
	undo.As = "taken"
	repostest.Finish(r, undo)
	l.wantProposed(120, 60)
}

func TestASquashDropsOnlyOutsidersClosedPullRequests(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	typo := func(user catalog.UserID, status threads.DiscussionStatus) int {
		changes := []trees.Change{r.Put(l.repo, "f", trees.Inline, string(status))}
		pull := catalogtest.Do(r, committing.MakeCommit{User: user, Repo: l.repo, NewPull: true, Summary: "s", Changes: changes}).Pull
		change := l.status(pull, status)
		change.User = user
		catalogtest.Do(r, change)
		return pull
	}
	stay := []int{typo(l.eve, threads.Open), typo(r.Admin, threads.Closed)}
	first := l.upload(r.Admin, "main", 45)
	catalogtest.Do(r, first)
	l.replace(first, "main", 40)
	closed := typo(l.eve, threads.Closed)
	l.squash("main")
	l.wantProposed(40, 0)
	for _, pull := range stay {
		catalogtest.Ask(r, revisions.Resolve{Repo: l.repo, Rev: refname.PullRef(pull)})
	}
	catalogtest.Refuses(r, catalog.Invalid, l.status(closed, threads.Open))
	repostest.Finish(r, repostest.UndoOfNewest(r))
	catalogtest.Do(r, l.status(closed, threads.Open))
	catalogtest.Do(r, discussions.Merge{User: r.Admin, Repo: l.repo, Num: closed})
	repostest.Recount(r, l.repo)
}

func TestASquashDropsAClosedPullRequestToADeletedBranch(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	first := l.upload(r.Admin, "main", 45)
	catalogtest.Do(r, first)
	l.replace(first, "main", 40)
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: l.repo, Name: "dev", From: "main"})
	changes := []trees.Change{r.Put(l.repo, "f", trees.Inline, "typo")}
	pull := catalogtest.Do(r, committing.MakeCommit{User: l.eve, Repo: l.repo, Rev: "dev", NewPull: true, Summary: "s", Changes: changes}).Pull
	catalogtest.Do(r, l.status(pull, threads.Closed))
	l.squash("main")
	catalogtest.Ask(r, revisions.Resolve{Repo: l.repo, Rev: refname.PullRef(pull)})
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: l.repo, Name: "dev"})
	l.squash("main")
	l.wantProposed(40, 0)
}

func TestUndoingASquashOfARevivedPullRequestCountsForIt(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	first := l.upload(l.eve, "", 80)
	pull := catalogtest.Do(r, first).Pull
	l.replace(first, refname.PullRef(pull), 1)
	l.squash(refname.PullRef(pull))
	undoSquash := repostest.UndoOfNewest(r)
	catalogtest.Do(r, l.status(pull, threads.Closed))
	repostest.Finish(r, repostest.UndoOfNewest(r))
	repostest.Finish(r, undoSquash)
	repostest.ReleaseAll(r)
	l.wantProposed(81, 81)
}

func TestAnUndoThatAnOutsiderBlocksAdvisesAnotherName(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	catalogtest.Do(r, l.status(catalogtest.Do(r, l.upload(l.eve, "", 10)).Pull, threads.Closed))
	repostest.ReleaseAll(r)
	undo := repostest.UndoOfNewest(r)
	catalogtest.Do(r, l.upload(l.eve, "", 95))
	if _, err := catalogtest.Try(r, undo); catalog.CodeOf(err) != quotas.OverQuota || !strings.Contains(err.Error(), "--as") {
		t.Fatalf("got %v", err)
	}
	undo.As = "saved"
	repostest.Finish(r, undo)
	l.wantProposed(105, 95)
}
