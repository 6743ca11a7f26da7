package web

import (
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
