package web

import (
	"regexp"
	"testing"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/gateway/ingest/ingesttest"
)

var undoLink = regexp.MustCompile(`/settings/undo/\d+`)

func TestOnlyItsAdminsAreOfferedADeletedRepository(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	b.User("bob")
	ingesttest.Do(b.Rig, accounts.CreateToken{By: ann.User, User: "ann", Hash: accounts.HashToken("reads"), ReadOnly: true})
	ingesttest.Do(b.Rig, lifecycle.DeleteRepo{User: ann.User, Repo: ann.Repo})
	link := undoLink.FindString(b.visit(404, "ann", "/ann/model/tree/main", "").Body.String())
	b.says(b.visit(200, "ann", "/settings/audit", ""), `href="`+link+`"`)
	b.omits(b.visit(404, "ann", "/datasets/ann/model", ""), "undo")
	b.omits(b.visit(404, "bob", "/ann/model", ""), "undo")
	b.omits(b.visit(200, "bob", "/settings/audit", ""), "undo")
	b.omits(b.visit(404, "bob", link, ""), "ann/model")
	b.visit(404, "bob", link, "as=")
	b.visit(403, "reads", link, "as=")
	b.visit(404, "ann", "/settings/undo/0", "as=")

	ingesttest.Do(b.Rig, lifecycle.CreateRepo{User: ann.User, Type: repos.Model, Name: "ann/model"})
	b.says(b.visit(409, "ann", link, "as="), `name="as"`)
	back := b.visit(303, "ann", link, "as=ann/old").Header().Get("Location")
	b.says(b.visit(200, "ann", back, ""), "ann/old is back")
}

func TestAMistakeLeavesItsFormAsItWasFilledIn(t *testing.T) {
	b := newBrowser(t)
	b.User("ann")
	const words = "a+b+c+d+e+f+g+h+i+j+k+l+m+n+o+p+q"
	for _, c := range []struct {
		status     int
		path, form string
		keeps      []string
	}{
		{404, tokensPage, "name=laptop&access=read&days=30&scope=nobody", []string{`value="laptop"`, `value="nobody"`, `"read" selected`, `"30" selected`}},
		{400, tokensPage, "name=laptop&days=soon", []string{`value="laptop"`}},
		{404, tokensPage + "/revoke", "id=99999", []string{"New token"}},
		{400, "/login/device", "user_code=ABC&access=read&answer=approve", []string{`value="ABC"`, `"read" selected`}},
		{404, "/settings/audit?user=nobody", "", []string{`value="nobody"`}},
		{400, "/settings/audit?since=today", "", []string{`value="today"`}},
		{400, "/models?q=" + words, "", []string{`value="a b c`}},
	} {
		page := b.visit(c.status, "ann", c.path, c.form)
		for _, text := range append(c.keeps, "Refused: ") {
			b.says(page, text)
		}
	}
}
