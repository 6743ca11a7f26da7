package web

import (
	"fmt"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/upload"
)

// change stores a regular file as a commit would.
func (b browser) change(to upload.Target, path, text string) trees.Change {
	if len(text) <= trees.MaxInline {
		return trees.Change{Path: path, Kind: trees.Inline, Content: []byte(text)}
	}
	sum := must.Get(b.PutBytes(b.T.Context(), to, []byte(text)))[0].SHA256
	return trees.Change{Path: path, Kind: trees.Stored, SHA256: sum, Oid: gitobj.BlobOid([]byte(text)), Size: -1}
}

// write commits regular files, given as path and text in turn. The revision "new" opens a pull request.
func (b browser) write(to upload.Target, rev string, files ...string) committing.Committed {
	commit := committing.MakeCommit{User: to.User, Repo: to.Repo, Rev: rev, Summary: "Write " + files[0]}
	if rev == "new" {
		commit.Rev, commit.NewPull = "main", true
	}
	for i := 0; i < len(files); i += 2 {
		commit.Changes = append(commit.Changes, b.change(to, files[i], files[i+1]))
	}
	return ingesttest.Do(b.Rig, commit)
}

func (b browser) omits(w *httptest.ResponseRecorder, unwanted string) {
	b.T.Helper()
	if strings.Contains(w.Body.String(), unwanted) {
		b.T.Errorf("the page says %q:\n%.20000s", unwanted, w.Body)
	}
}

const pullPage = "/ann/model/discussions/1"

// form fills in the form of the first discussion as its page is now.
func (b browser) form(action, comment string) string {
	form := url.Values{"action": {action}, "comment": {comment}}
	for _, field := range regexp.MustCompile(`type="hidden" name="(\w+)" value="(\w+)"`).FindAllStringSubmatch(b.visit(200, "ann", pullPage, "").Body.String(), -1) {
		form.Set(field[1], field[2])
	}
	return form.Encode()
}

// proposal has ann's public repository, to which bob proposes a file.
func proposal(t *testing.T) (b browser, ann, bob upload.Target) {
	b = newBrowser(t)
	ann, bob = b.User("ann"), b.User("bob")
	bob.Repo = ann.Repo
	ingesttest.Do(b.Rig, repos.SetPrivate{User: ann.User, Repo: ann.Repo})
	b.write(bob, "new", "a.txt", "proposed\n")
	return b, ann, bob
}

func (b browser) thread(to upload.Target) discussions.Thread {
	return ingesttest.Get(b.Rig, discussions.GetDiscussion{Repo: to.Repo, Num: 1})
}

func TestAFormThatIsSentManyTimesActsOnce(t *testing.T) {
	b, ann, _ := proposal(t)
	for _, action := range []string{"comment", "comment", "close", "reopen", "close", "reopen", "merge"} {
		form, before := b.form(action, "the same\r\nwords"), b.thread(ann).Discussion.Events
		var senders sync.WaitGroup
		for range 8 {
			senders.Go(func() { b.visit(303, "ann", pullPage, form) })
		}
		senders.Wait()
		added := b.thread(ann).Events[before:]
		if want := map[bool]int{true: 1, false: 2}[action == "comment"]; len(added) != want || added[0].Text != "the same\nwords" {
			t.Fatalf("%s added %+v", action, added)
		}
	}
	if head := ingesttest.Get(b.Rig, revisions.Resolve{Repo: ann.Repo}); head.ID != b.thread(ann).Discussion.Merge || head.Depth != 2 {
		t.Errorf("main is at %+v", head)
	}
}

func TestTheFormsCheckAccess(t *testing.T) {
	b, ann, _ := proposal(t)
	b.User("eve")
	ingesttest.Do(b.Rig, accounts.CreateToken{By: ann.User, User: "ann", Hash: accounts.HashToken("reader"), ReadOnly: true})
	before := b.thread(ann).Discussion.Events
	for _, action := range []string{"comment", "close", "merge"} {
		form := b.form(action, "words")
		b.visit(401, "", pullPage, form)
		b.visit(403, "reader", pullPage, form)
		b.visit(403, "ann", pullPage, form, "Sec-Fetch-Site", "same-site")
		b.visit(403, "ann", pullPage, form, "Origin", "http://elsewhere.test")
		b.visit(200, "ann", pullPage+"?"+form, "")
	}
	b.visit(403, "eve", pullPage, b.form("close", "words"))
	b.visit(403, "bob", pullPage, b.form("merge", "words"))
	for _, form := range []string{"action=comment&comment=x", "action=merge&seen=2", "action=merge&seen=2&head=" + strings.Repeat("0", 40), b.form("comment", " \r\n"), b.form("delete", "")} {
		b.visit(400, "ann", pullPage, form)
	}
	b.visit(413, "ann", pullPage, b.form("close", strings.Repeat("x", maxCommentForm)))
	if after := b.thread(ann); after.Discussion.Events != before {
		t.Fatalf("a refused form added %+v", after.Events[before:])
	}
	for token, buttons := range map[string]string{"ann": "comment merge close", "bob": "comment close", "eve": "comment", "reader": ""} {
		var got []string
		for _, button := range regexp.MustCompile(`name="action" value="(\w+)"`).FindAllStringSubmatch(b.visit(200, token, pullPage, "").Body.String(), -1) {
			got = append(got, button[1])
		}
		if strings.Join(got, " ") != buttons {
			t.Errorf("%s is offered %v", token, got)
		}
	}
	b.visit(303, "eve", pullPage, b.form("comment", strings.Repeat("é", 16<<10)))
	b.visit(303, "bob", pullPage, b.form("close", ""))
	ingesttest.Do(b.Rig, repos.SetPrivate{User: ann.User, Repo: ann.Repo, Private: true})
	b.visit(404, "bob", pullPage, b.form("reopen", ""))
}

func TestOnlyWhatWasReviewedIsMerged(t *testing.T) {
	b, ann, bob := proposal(t)
	reviewed := b.form("merge", markup)
	b.write(bob, "refs/pr/1", "b.txt", "slipped in\n")
	refused := b.visit(412, "ann", pullPage, reviewed)
	for _, text := range []string{"has changed since you saw it", "slipped in", "&lt;img src=x"} {
		b.says(refused, text)
	}
	reviewed = b.form("merge", "")
	b.write(ann, "main", "b.txt", "conflict\n")
	b.says(b.visit(409, "ann", pullPage, reviewed), "has also changed")
	if status := b.thread(ann).Discussion.Status; status != threads.Open {
		t.Errorf("it is %s", status)
	}
}

// A pull request's files count when they are committed to it, and a protected branch takes commits.
func TestAMergeKeepsToQuotasAndProtection(t *testing.T) {
	b, ann, bob := proposal(t)
	b.write(bob, "refs/pr/1", "long.txt", strings.Repeat("x", 10_000))
	operator := ingesttest.Get(b.Rig, accounts.GetAccount{Name: "admin"}).ID
	ingesttest.Do(b.Rig, repos.SetQuota{By: operator, Owner: "ann", Limit: 10_000})
	ingesttest.Do(b.Rig, policies.Protect{User: ann.User, Repo: ann.Repo, Pattern: "main"})
	before := ingesttest.Get(b.Rig, revisions.Resolve{Repo: ann.Repo})
	b.visit(303, "ann", pullPage, b.form("merge", ""))
	if head := ingesttest.Get(b.Rig, revisions.Resolve{Repo: ann.Repo}); head.Parent != before.ID {
		t.Errorf("main's history was not kept: %+v", head)
	}
	if quota := ingesttest.Get(b.Rig, quotas.GetQuota{Owner: ann.User}); quota.Used != 10_000 {
		t.Errorf("the quota is %+v", quota)
	}
}

func TestANewCommentIsOnThePageThatFollows(t *testing.T) {
	b, _, _ := proposal(t)
	for i := range 2 * searchPage {
		comment := fmt.Sprintf("remark %d.", i)
		to, _, _ := strings.Cut(b.visit(303, "ann", pullPage, b.form("comment", comment)).Header().Get("Location"), "#")
		b.says(b.visit(200, "ann", to, ""), comment)
	}
}

func TestACommitLeadsToItsPullRequest(t *testing.T) {
	b, ann, bob := proposal(t)
	first, second := b.write(bob, "new", "b.txt", "b"), b.write(bob, "refs/pr/2", "c.txt", "c")
	for _, made := range []committing.Committed{first, second} {
		b.says(b.visit(200, "ann", "/ann/model/commit/"+made.ID.String(), ""), `href="/ann/model/discussions/2"`)
	}
	b.omits(b.visit(200, "ann", "/ann/model/commit/"+b.write(ann, "main", "d.txt", "d").ID.String(), ""), "pull request")
}

func TestMembers(t *testing.T) {
	b := newBrowser(t)
	b.User("bob")
	b.User("eve")
	ann, operator := b.User("ann"), ingesttest.Get(b.Rig, accounts.GetAccount{Name: "admin"}).ID
	ingesttest.Do(b.Rig, accounts.AddAccount{By: operator, Name: "lab", Kind: accounts.Organisation})
	ingesttest.Do(b.Rig, accounts.CreateToken{By: ann.User, User: "ann", Hash: accounts.HashToken("reader"), ReadOnly: true})
	const page = membersPage + "lab"
	b.visit(303, "admin", page, "user=ann&role=admin")
	b.visit(303, "ann", page, "user=bob&role=write")
	b.says(b.visit(200, "bob", "/lab/", ""), page)
	b.says(b.visit(200, "bob", page, ""), ">ann<")
	b.omits(b.visit(200, "bob", page, ""), "Remove")
	b.omits(b.visit(200, "eve", "/lab", ""), page)
	b.omits(b.visit(403, "eve", page, ""), ">ann<")
	b.visit(401, "", page, "")
	for _, token := range []string{"bob", "eve", "reader"} {
		b.visit(403, token, page, "user=eve&role=admin")
	}
	b.omits(b.visit(404, "eve", page, "user=nobody&role=read"), ">ann<")
	b.visit(403, "ann", page, "user=eve&role=admin", "Sec-Fetch-Site", "cross-site")
	b.visit(400, "ann", page, "user=eve")
	b.says(b.visit(404, "ann", page, "user=nobody&role=read"), `value="nobody"`)
	b.visit(303, "ann", page, "user=bob&role=none")
	b.follow("ann", b.visit(303, "ann", page, "user=ann&role=none"))
	if left := ingesttest.Get(b.Rig, accounts.GetAccount{Name: "lab"}).Members; len(left) != 1 || left[0].Name != "admin" {
		t.Errorf("the members are %v", left)
	}
}

func TestTheFormsWaitForAnUpgradeToFinish(t *testing.T) {
	b := browse(ingesttest.NewAt(t, catalog.V1))
	made := b.write(b.User("ann"), "new", "a.txt", "a")
	b.visit(200, "ann", "/ann/model/commit/"+made.ID.String(), "")
	b.says(b.visit(503, "ann", pullPage, b.form("merge", "my words")), "my words")
}

func TestAFormDoesNotFollowAPrivateNameIntoAPublicRepository(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	b.write(ann, "new", "a.txt", "proposed\n")
	form := b.form("comment", "secret")
	ingesttest.Do(b.Rig, lifecycle.MoveRepo{User: ann.User, Repo: ann.Repo, To: "ann/release"})
	ingesttest.Do(b.Rig, repos.SetPrivate{User: ann.User, Repo: ann.Repo})
	b.says(b.visit(400, "ann", pullPage, form), "private name")
	b.omits(b.visit(200, "ann", "/ann/release/discussions/1", ""), "secret")
}

func TestACommentKeepsItsWordsInAngleBrackets(t *testing.T) {
	b, _, _ := proposal(t)
	b.visit(303, "ann", pullPage, b.form("comment", "It ends in <UNK>, and the <title> is **wrong**: <script>alert(1)</script> <kbd>x"))
	b.says(b.visit(200, "ann", pullPage, ""), "It ends in &lt;UNK&gt;, and the &lt;title&gt; is <strong>wrong</strong>: &lt;script&gt;alert(1)&lt;/script&gt; &lt;kbd&gt;x")
}

func TestNoCommentVanishes(t *testing.T) {
	b, ann, _ := proposal(t)
	b.says(b.visit(401, "ended", pullPage, b.form("comment", "my <words>")), "my &lt;words&gt;")
	b.says(b.visit(404, "ann", "/ann/gone/discussions/1", b.form("comment", "my words")), "my words")
	first, second := b.form("merge", "first"), b.form("merge", "second")
	b.visit(303, "ann", pullPage, first)
	b.visit(303, "ann", pullPage, second)
	if events := b.thread(ann).Events; events[len(events)-1].Text != "second" {
		t.Errorf("the events are %+v", events)
	}
}

func TestThePageSaysThatClosingDropsAnOutsidersFiles(t *testing.T) {
	b, ann, bob := proposal(t)
	f := b.Push(ann, ingesttest.Noise(1, 100_000))
	ingesttest.Do(b.Rig, committing.MakeCommit{User: bob.User, Repo: bob.Repo, Rev: "refs/pr/1", Summary: "weights",
		Changes: []trees.Change{{Path: "weights", Kind: trees.Large, SHA256: f.SHA256, Size: f.Size}}})
	b.says(b.visit(200, "ann", pullPage, ""), "closing can drop the proposed files")
	b.visit(303, "ann", pullPage, b.form("close", ""))
	closed := b.visit(200, "ann", pullPage, "")
	b.says(closed, "granary undo ")
	b.says(b.visit(200, "bob", pullPage, ""), "Its files were dropped")
	b.omits(closed, "Reopen")
}

func TestThePageWarnsOfClosingAfterTheAuthorHasBecomeAWriter(t *testing.T) {
	b, ann, bob := proposal(t)
	b.write(bob, "refs/pr/1", "long.txt", strings.Repeat("a", 10_000))
	admin := ingesttest.Get(b.Rig, accounts.GetAccount{Name: "admin"}).ID
	ingesttest.Do(b.Rig, accounts.AddAccount{By: admin, Name: "lab", Kind: accounts.Organisation})
	for _, user := range []string{"ann", "bob"} {
		ingesttest.Do(b.Rig, accounts.SetMember{By: admin, Org: "lab", User: user, Access: accounts.Admin})
	}
	ingesttest.Do(b.Rig, lifecycle.MoveRepo{User: ann.User, Repo: ann.Repo, To: "lab/model"})
	b.says(b.visit(200, "bob", "/lab/model/discussions/1", ""), "or could not at the time, closing can drop")
}
