package quotas_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/auditlog"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
	"granary/internal/must"
)

// openLab is a public repository of an organisation whose quota is 100 bytes, and an outsider.
type openLab struct {
	*catalogtest.Rig
	lab, eve catalog.UserID
	repo     catalog.RepoID
}

func newOpenLab(r *catalogtest.Rig) openLab {
	lab := catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation}).ID
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 100})
	return openLab{r, lab, r.NewUser("eve"), r.NewRepo("lab/m")}
}

// upload is the commit of a new file of that size.
func (l openLab) upload(user catalog.UserID, rev string, size int64) committing.MakeCommit {
	info := files.FileInfo{Size: size}
	copy(info.SHA256[:], fmt.Sprint("file ", l.Sent))
	info.Hash = [32]byte(info.SHA256)
	catalogtest.Do(l.Rig, files.RecordFiles{Repo: l.repo, User: user, Files: []files.File{{FileInfo: info}}})
	change := trees.Change{Path: fmt.Sprint("w", l.Sent), Kind: trees.Large, SHA256: info.SHA256, Size: size}
	return committing.MakeCommit{User: user, Repo: l.repo, Rev: rev, NewPull: rev == "", Summary: "s", Changes: []trees.Change{change}}
}

func (l openLab) status(num int, status threads.DiscussionStatus) discussions.Discuss {
	return discussions.Discuss{User: l.eve, Repo: l.repo, Num: num, Type: threads.StatusChanged, Value: string(status)}
}

func (l openLab) wantProposed(used, proposed int64) {
	l.T.Helper()
	repostest.WantUsed(l.Rig, l.lab, used)
	if q := catalogtest.Ask(l.Rig, quotas.GetQuota{Owner: l.lab}); q.Proposed != proposed {
		l.T.Fatalf("the quota is %+v, want %d proposed", q, proposed)
	}
}

func TestAnOutsiderCannotBlockTheOwnerAndClosingFreesTheBytes(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	pull := catalogtest.Do(r, l.upload(l.eve, "", 100)).Pull
	catalogtest.Refuses(r, quotas.OverQuota, l.upload(l.eve, "", 1))
	catalogtest.Do(r, l.upload(r.Admin, "main", 60))
	catalogtest.Refuses(r, quotas.OverQuota, l.upload(r.Admin, "main", 41))
	catalogtest.Refuses(r, quotas.OverQuota, discussions.Merge{User: r.Admin, Repo: l.repo, Num: pull})
	l.wantProposed(160, 100)

	catalogtest.Do(r, l.status(pull, threads.Closed))
	l.wantProposed(60, 0)
	catalogtest.Refuses(r, catalog.Invalid, l.status(pull, threads.Open))
	repostest.Recount(r, l.repo)

	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 200})
	repostest.Finish(r, repostest.UndoOfNewest(r))
	catalogtest.Do(r, l.status(pull, threads.Open))
	catalogtest.Do(r, discussions.Merge{User: r.Admin, Repo: l.repo, Num: pull})
	pull = catalogtest.Do(r, l.upload(l.eve, "", 30)).Pull
	catalogtest.Do(r, discussions.Merge{User: r.Admin, Repo: l.repo, Num: pull})
	l.wantProposed(190, 0)
}

func TestProposedBytesFollowTheirRepository(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	pull := catalogtest.Do(r, l.upload(l.eve, "", 70)).Pull
	catalogtest.Do(r, lifecycle.MoveRepo{User: r.Admin, Repo: l.repo, To: "admin/m"})
	l.wantProposed(0, 0)
	catalogtest.Do(r, lifecycle.MoveRepo{User: r.Admin, Repo: l.repo, To: "lab/m"})
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: l.repo})
	l.wantProposed(0, 0)
	repostest.Finish(r, repostest.UndoOfNewest(r))
	l.wantProposed(70, 70)
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab"})
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 100})
	l.wantProposed(70, 70)

	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: l.repo, Name: "taken", From: refname.PullRef(pull)})
	catalogtest.Do(r, l.status(pull, threads.Closed))
	l.wantProposed(70, 0)
}

func TestAClosedPullRequestDoesNotBlockTheOwnerWhileItIsReleased(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 2000})
	commit := l.upload(l.eve, "", 1)
	for range 1999 {
		commit.Changes = append(commit.Changes, l.upload(l.eve, "", 1).Changes...)
	}
	catalogtest.Do(r, l.status(catalogtest.Do(r, commit).Pull, threads.Closed))
	if repo, _ := repos.ByID(r.View(), l.repo); repo.Bytes == 0 {
		t.Fatal("one step released everything")
	}
	catalogtest.Do(r, l.upload(r.Admin, "main", 2000))
	repostest.ReleaseAll(r)
	l.wantProposed(2000, 0)
}

func TestAnOutsidersPullRequestsKeepToTheirOwnQuota(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "eve", Limit: 50})
	pull := catalogtest.Do(r, l.upload(l.eve, "", 30)).Pull
	unlimited := l
	unlimited.repo = r.NewRepo("admin/m")
	catalogtest.Refuses(r, quotas.OverQuota, unlimited.upload(l.eve, "", 30))
	catalogtest.Do(r, l.status(pull, threads.Closed))
	catalogtest.Do(r, unlimited.upload(l.eve, "", 30))
}

func TestClosingGivesUpOnlyAnOutsidersFiles(t *testing.T) {
	r := catalogtest.NewAt(t, catalog.V2)
	l := newOpenLab(r)
	hidden := l.upload(l.eve, "", 60)
	old := catalogtest.Do(r, hidden).Pull
	catalogtest.Do(r, committing.MakeCommit{User: l.eve, Repo: l.repo, Rev: refname.PullRef(old), Summary: "s", Changes: []trees.Change{{Path: hidden.Changes[0].Path}}})
	catalogtest.Do(r, catalog.RaiseVersion{To: catalog.V3})
	catalogtest.Do(r, l.status(old, threads.Closed))
	l.wantProposed(0, 0)

	typo := committing.MakeCommit{User: l.eve, Repo: l.repo, NewPull: true, Summary: "s", Changes: []trees.Change{r.Put(l.repo, "f", trees.Inline, "text")}}
	for _, commit := range []committing.MakeCommit{typo, l.upload(r.Admin, "", 10)} {
		made := catalogtest.Do(r, commit)
		for _, status := range []threads.DiscussionStatus{threads.Closed, threads.Open} {
			change := l.status(made.Pull, status)
			change.User = commit.User
			catalogtest.Do(r, change)
		}
		if catalogtest.Ask(r, revisions.Resolve{Repo: l.repo, Rev: refname.PullRef(made.Pull)}).ID != made.ID {
			t.Errorf("pull request %d lost its commit", made.Pull)
		}
	}
}

func TestPullRequestsLeaveRoomForBranches(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	// Opening so many would take seconds, so the repository's row is given their count.
	const repoTable = 0x48
	repo, _ := repos.ByID(r.View(), l.repo)
	repo.Refs = 44_999
	must.Do(r.DB.Set(catalog.Key{repoTable}.U64(uint64(l.repo)), catalog.Marshal(repo), nil))
	open := discussions.OpenDiscussion{User: l.eve, Repo: l.repo, Title: "t", Pull: true}
	catalogtest.Do(r, open)
	catalogtest.Refuses(r, catalog.Invalid, open)
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: l.repo, Name: "release"})
}

func TestAMergeThatChangesNothingHasItsOwnCommit(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	change := r.Put(l.repo, "f", trees.Inline, "text")
	empty := catalogtest.Do(r, discussions.OpenDiscussion{User: l.eve, Repo: l.repo, Title: "s", Pull: true}).Num
	overtaken := catalogtest.Do(r, committing.MakeCommit{User: l.eve, Repo: l.repo, NewPull: true, Summary: "s", Changes: []trees.Change{change}}).Pull
	r.Commit(l.repo, change)
	for _, num := range []int{empty, overtaken} {
		before := catalogtest.Ask(r, revisions.Resolve{Repo: l.repo})
		id := catalogtest.Do(r, discussions.Merge{User: r.Admin, Repo: l.repo, Num: num})
		head := catalogtest.Ask(r, revisions.Resolve{Repo: l.repo})
		if head.ID != id || head.Parent != before.ID || head.Tree != before.Tree || head.Depth != before.Depth+1 || head.Summary != fmt.Sprintf("s (#%d)", num) {
			t.Errorf("merging %d gives %s, and leaves %+v", num, id, head)
		}
	}
	repostest.Recount(r, l.repo)
}

func TestTheTrailHasOnlyWhatHappened(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	secret := catalogtest.Do(r, lifecycle.CreateRepo{User: r.Admin, Type: repos.Model, Name: "admin/secret", Private: true}).ID
	r.Commit(secret, r.Put(secret, "w", trees.Large, strings.Repeat("w", 101)))
	refused := catalogtest.Do(r, lifecycle.BeginDuplicate{User: r.Admin, Source: secret, Name: "lab/copy"})
	catalogtest.Refuses(r, quotas.OverQuota, lifecycle.ContinueDuplicate{User: r.Admin, Repo: refused})
	repostest.Duplicate(r, r.Admin, secret, "admin/copy")
	catalogtest.Do(r, committing.MakeCommit{User: l.eve, Repo: l.repo, NewPull: true, Summary: "nothing"})

	for name, want := range map[string][]string{
		"admin/secret": {"repo.copy to admin/copy, which is public", "commit", "repo.create"},
		"lab/m":        {"discussion.open #1", "repo.create"},
	} {
		var got []string
		for _, e := range catalogtest.Ask(r, auditlog.ReadTrail{User: r.Admin, Type: repos.Model, Repo: name}).Entries {
			got = append(got, e.Action+" "+e.Detail)
		}
		if !slices.EqualFunc(got, want, strings.HasPrefix) {
			t.Errorf("the trail of %s is %q, want %q", name, got, want)
		}
	}
}

func TestWhatAWriterTakesFromAPullRequestNeedsRoom(t *testing.T) {
	for _, way := range []string{"copy", "copy to a pull request", "branch", "tag", "moved branch", "pull request on top", "branch of one on top"} {
		t.Run(way, func(t *testing.T) {
			r := catalogtest.New(t)
			l := newOpenLab(r)
			proposal := l.upload(l.eve, "", 70)
			made := catalogtest.Do(r, proposal)
			catalogtest.Do(r, l.upload(r.Admin, "main", 60))
			from := refname.PullRef(made.Pull)
			onTop := committing.MakeCommit{User: r.Admin, Repo: l.repo, NewPull: true, Parent: made.ID.String(), Summary: "s",
				Changes: []trees.Change{r.Put(l.repo, "f", trees.Inline, "text")}}
			switch way {
			case "copy", "copy to a pull request":
				takeOnceThereIsRoom(l, committing.MakeCommit{User: r.Admin, Repo: l.repo, NewPull: way != "copy", Summary: "s", Changes: proposal.Changes})
			case "branch", "tag":
				takeOnceThereIsRoom(l, branching.CreateRef{User: r.Admin, Repo: l.repo, Tag: way == "tag", Name: "taken", From: from})
			case "moved branch":
				catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: l.repo, Name: "taken"})
				takeOnceThereIsRoom(l, branching.SetBranch{User: r.Admin, Repo: l.repo, Name: "taken", From: from, Overwrite: true})
			case "pull request on top":
				takeOnceThereIsRoom(l, onTop)
			default:
				onTop.User = l.eve
				takeOnceThereIsRoom(l, branching.CreateRef{User: r.Admin, Repo: l.repo, Name: "taken", From: catalogtest.Do(r, onTop).ID.String()})
			}
			l.wantProposed(130, 0)
			catalogtest.Do(r, l.status(made.Pull, threads.Closed))
			l.wantProposed(130, 0)
		})
	}
}

func takeOnceThereIsRoom[R any](l openLab, take catalog.Command[R]) {
	l.T.Helper()
	catalogtest.Refuses(l.Rig, quotas.OverQuota, take)
	catalogtest.Do(l.Rig, repos.SetQuota{By: l.Admin, Owner: "lab", Limit: 130})
	catalogtest.Do(l.Rig, take)
}

func TestACopyFromAPullRequestPaysOnceAndOnlyForItsFile(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	small := l.upload(l.eve, "", 10)
	small.Changes[0].Kind = trees.Stored
	pull := catalogtest.Do(r, small).Pull
	catalogtest.Do(r, l.upload(l.eve, refname.PullRef(pull), 70))
	catalogtest.Do(r, l.upload(r.Admin, "main", 60))
	catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: l.repo, Branch: refname.PullRef(pull), Summary: "s"})
	l.wantProposed(140, 80)
	for _, path := range []string{"a", "b"} {
		small.Changes[0].Path = path
		catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: l.repo, Summary: "s", Changes: small.Changes})
		l.wantProposed(140, 70)
	}
}

func TestClosingFreesWhatAPullRequestHoldsOfAnother(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	first := catalogtest.Do(r, l.upload(l.eve, "", 100))
	onTop := catalogtest.Do(r, committing.MakeCommit{User: l.eve, Repo: l.repo, NewPull: true, Parent: first.ID.String(), Summary: "s",
		Changes: []trees.Change{r.Put(l.repo, "f", trees.Inline, "text")}})
	catalogtest.Do(r, l.status(first.Pull, threads.Closed))
	catalogtest.Do(r, l.status(onTop.Pull, threads.Closed))
	l.wantProposed(0, 0)
}

func TestBytesStayProposedWhileAnyOutsidersPullRequestHasThem(t *testing.T) {
	for _, way := range []string{"the same file", "on top"} {
		for _, end := range []string{"closed", "accepted", "copied"} {
			t.Run(way+", "+end, func(t *testing.T) {
				r := catalogtest.New(t)
				l := newOpenLab(r)
				again := l.upload(l.eve, "", 70)
				shared, first := again.Changes, catalogtest.Do(r, again)
				catalogtest.Do(r, l.upload(l.eve, refname.PullRef(first.Pull), 10))
				again.Summary = "again"
				if way == "on top" {
					again.Parent, again.Changes = first.ID.String(), []trees.Change{r.Put(l.repo, "f", trees.Inline, "text")}
				}
				second := catalogtest.Do(r, again).Pull
				catalogtest.Do(r, l.status(first.Pull, threads.Closed))
				repostest.ReleaseAll(r)
				l.wantProposed(70, 70)
				catalogtest.Do(r, l.upload(r.Admin, "main", 60))
				switch end {
				case "closed":
					catalogtest.Do(r, l.status(second, threads.Closed))
					l.wantProposed(60, 0)
					return
				case "accepted":
					takeOnceThereIsRoom(l, branching.CreateRef{User: r.Admin, Repo: l.repo, Name: "taken", From: refname.PullRef(second)})
				case "copied":
					takeOnceThereIsRoom(l, committing.MakeCommit{User: r.Admin, Repo: l.repo, Summary: "copy", Changes: shared})
				}
				l.wantProposed(130, 0)
				catalogtest.Do(r, l.status(second, threads.Closed))
				l.wantProposed(130, 0)
			})
		}
	}
}

func TestAnOutsiderCannotBlockAnUndelete(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	catalogtest.Do(r, l.upload(l.eve, "", 80))
	catalogtest.Do(r, l.upload(r.Admin, "main", 50))
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: l.repo})
	undo, other := repostest.UndoOfNewest(r), l
	other.repo = r.NewRepo("lab/other")
	catalogtest.Do(r, other.upload(l.eve, "", 100))
	catalogtest.Do(r, other.upload(r.Admin, "main", 50))
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 99})
	catalogtest.Refuses(r, quotas.OverQuota, undo)
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 100})
	repostest.Finish(r, undo)
	l.wantProposed(280, 180)
}

func TestAMoveNeedsRoomForItsPullRequests(t *testing.T) {
	r := catalogtest.New(t)
	l := newOpenLab(r)
	pull := catalogtest.Do(r, l.upload(l.eve, "", 60)).Pull
	other := l
	other.repo = r.NewRepo("admin/other")
	catalogtest.Do(r, other.upload(l.eve, "", 41))
	move := lifecycle.MoveRepo{User: r.Admin, Repo: other.repo, To: "lab/other"}
	catalogtest.Refuses(r, quotas.OverQuota, move)
	catalogtest.Do(r, l.status(pull, threads.Closed))
	catalogtest.Do(r, move)
	l.wantProposed(41, 41)
}
