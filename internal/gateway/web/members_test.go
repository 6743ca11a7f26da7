package web

import (
	"strings"
	"testing"

	"granary/internal/catalog/accounts"
	"granary/internal/gateway/ingest/ingesttest"
)

func TestAMembersFormChangesOnlyWhatItsPageShowed(t *testing.T) {
	b := newBrowser(t)
	bob, operator := b.User("bob").User, ingesttest.Get(b.Rig, accounts.GetAccount{Name: "admin"}).ID
	lab := ingesttest.Do(b.Rig, accounts.AddAccount{By: operator, Name: "lab", Kind: accounts.Organisation}).ID
	const page = membersPage + "lab"
	for _, step := range []struct {
		form   string
		status int
		says   string
		want   accounts.Access
	}{
		{"role=admin", 303, "", accounts.Admin},
		{"role=admin", 303, "", accounts.Admin}, // the same form, sent twice
		{"role=read", 409, "bob has the role admin in lab", accounts.Admin},
		{"role=write&was=admin", 303, "", accounts.Write},
		{"role=write&was=admin", 303, "", accounts.Write},
		{"role=read&was=admin", 409, `name="was" value="write"`, accounts.Write},
		{"role=none", 303, "", accounts.NoAccess},
		{"role=write&was=write", 409, "no longer a member", accounts.NoAccess},
		{"role=admin&was=write", 409, "no longer a member", accounts.NoAccess},
		{"role=admin&was=owner", 400, "must be read, write", accounts.NoAccess},
	} {
		b.says(b.visit(step.status, "admin", page, "user=bob&"+step.form), step.says)
		if who := ingesttest.Get(b.Rig, accounts.Identify{Hash: accounts.HashToken("bob")}); who.ID != bob || who.AccessIn(lab) != step.want {
			t.Fatalf("after %s he has %v, want %s", step.form, who.Orgs, step.want)
		}
	}
}

func TestOnlyMembersLearnWhoIsInAnOrganisation(t *testing.T) {
	b := newBrowser(t)
	b.User("ann")
	b.User("bob")
	operator := ingesttest.Get(b.Rig, accounts.GetAccount{Name: "admin"}).ID
	ingesttest.Do(b.Rig, accounts.AddAccount{By: operator, Name: "lab", Kind: accounts.Organisation})
	ingesttest.Do(b.Rig, accounts.SetMember{By: operator, Org: "lab", User: "ann", Access: accounts.Read})
	for user, status := range map[string]int{"ann": 200, "bob": 403} {
		b.visit(status, "", "/api/organizations/lab/members", "", "Authorization", "Bearer "+user)
		for path, word := range map[string]string{"/api/users/ann/overview": `"lab"`, "/api/organizations/lab/overview": "numUsers"} {
			if got := b.visit(200, "", path, "", "Authorization", "Bearer "+user).Body.String(); strings.Contains(got, word) != (status == 200) {
				t.Errorf("%s tells %s %s", path, user, got)
			}
		}
	}
}

func TestAnOperatorIsWarnedBeforeTheLastAdminGoes(t *testing.T) {
	b := newBrowser(t)
	b.User("ann")
	b.User("bob")
	operator := ingesttest.Get(b.Rig, accounts.GetAccount{Name: "admin"}).ID
	ingesttest.Do(b.Rig, accounts.AddAccount{By: operator, Name: "lab", Kind: accounts.Organisation})
	const page = membersPage + "lab"
	for _, form := range []string{"user=ann&role=admin", "user=bob&role=admin", "user=admin&role=none"} {
		b.visit(303, "admin", page, form)
	}
	ingesttest.Do(b.Rig, accounts.SetDisabled{By: operator, User: "bob", Disabled: true})
	for _, form := range []string{"user=ann&role=read&was=admin", "user=ANN&role=none"} {
		b.says(b.visit(409, "admin", page, form), "is the last admin of lab")
	}
	b.visit(303, "admin", page, "user=bob&role=none")
	b.visit(303, "admin", page, "user=ann&role=read&was=admin&sure=yes")
}
