package web

import (
	"html"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/upload"
)

// deleteTag makes a tag and deletes it, and returns the page that undoes that.
func (b browser) deleteTag(to upload.Target) string {
	ingesttest.Do(b.Rig, branching.CreateRef{User: to.User, Repo: to.Repo, Tag: true, Name: "v1"})
	ingesttest.Do(b.Rig, branching.DeleteRef{User: to.User, Repo: to.Repo, Tag: true, Name: "v1"})
	return undoLink.FindString(b.visit(200, "ann", "/settings/audit", "").Body.String())
}

func TestASecondUndoIsToldThatItMayBeDone(t *testing.T) {
	b := newBrowser(t)
	link := b.deleteTag(b.User("ann"))
	b.visit(303, "ann", link, "as=")
	b.says(b.visit(404, "ann", link, "as="), "undone already")
}

func TestTheAuditFilterIgnoresSpacesAroundNames(t *testing.T) {
	b := newBrowser(t)
	link := b.deleteTag(b.User("ann"))
	b.says(b.visit(200, "ann", "/settings/audit?repo=ann/model+&user=+ann", ""), link)
}

func TestFormsAreFilledInAgainAfterSigningIn(t *testing.T) {
	b := newBrowser(t)
	link := b.deleteTag(b.User("ann"))
	for _, c := range [][]string{
		{tokensPage, "name=my+laptop&access=read&days=30&scope=ann", `value="my laptop"`, `value="ann"`, `"read" selected`, `"30" selected`},
		{link, "as=old&force=on", `value="old"`, `"force" checked`},
	} {
		next := regexp.MustCompile(`name="next" value="(.*?)"`).FindStringSubmatch(b.visit(401, "", c[0], c[1]).Body.String())[1]
		back := b.visit(303, "", "/login", "token=ann&next="+url.QueryEscape(html.UnescapeString(next))).Header().Get("Location")
		for _, text := range c[2:] {
			b.says(b.visit(200, "ann", back, ""), text)
		}
	}
}

func TestAVeryLongCommentIsShownAgain(t *testing.T) {
	b, _, _ := proposal(t)
	comment := strings.Repeat("x", 1<<20)
	page := b.visit(400, "ann", pullPage, b.form("comment", comment)).Body.String()
	if !strings.Contains(page, comment+"</textarea>") || !strings.Contains(page, "a comment can have at most") {
		t.Error("the page lacks the comment or the limit")
	}
}

func TestAProtectedReleaseIsNotOfferedForUndo(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	old := ingesttest.Do(b.Rig, branching.CreateRef{User: ann.User, Repo: ann.Repo, Tag: true, Name: "prod"})
	b.write(ann, "main", "weights", "new")
	head := ingesttest.Get(b.Rig, revisions.Resolve{Repo: ann.Repo})
	ingesttest.Do(b.Rig, releasing.ReleaseTag{User: ann.User, Repo: ann.Repo, Tag: "prod", Commit: head.ID, SeenCommit: old, Request: 1})
	page := b.visit(200, "ann", "/settings/audit", "")
	b.omits(page, "release --back")
	link := undoLink.FindString(page.Body.String())
	ingesttest.Do(b.Rig, policies.Protect{User: ann.User, Owner: ann.User, Tag: true, Pattern: "prod", Releases: true})
	for _, path := range []string{"/settings/audit", link} {
		page := b.visit(200, "ann", path, "")
		b.says(page, "release --back")
		b.omits(page, "granary undo")
	}
	b.says(b.visit(403, "ann", link, "as="), "To take back a release")
	b.visit(303, "ann", link, "as=old")
}
