package accounts_test

import (
	"crypto/rand"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
)

func signIn(issuer, subject, name string, groups ...string) accounts.SignIn {
	return accounts.SignIn{Login: accounts.Login{Issuer: issuer, Subject: subject}, Name: name, Groups: groups,
		Hash: accounts.HashToken(rand.Text()), Lifetime: time.Hour, TokenLife: 2 * time.Hour,
		Checked: accounts.CheckedProof{Digest: accounts.HashToken(rand.Text()), Issued: time.Unix(1_800_000_000, 0)}}
}

func TestOnlyIssuerAndSubjectLeadToAnAccount(t *testing.T) {
	r := catalogtest.New(t)
	catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation})
	catalogtest.Refuses(r, catalog.Forbidden, signIn("https://a", "1", "ann", accounts.Everyone))
	catalogtest.Do(r, accounts.SetGroup{By: r.Admin, Org: "lab", Group: accounts.Everyone, Access: accounts.Read})
	ann := catalogtest.Do(r, signIn("https://a", "1", "ann")).User
	if again := catalogtest.Do(r, signIn("https://a", "1", "admin")).User; again != ann {
		t.Errorf("under a new name she is user %d, and was %d", again, ann)
	}
	catalogtest.Refuses(r, catalog.Exists, signIn("https://b", "1", "ann"))
	catalogtest.Refuses(r, catalog.Exists, signIn("https://a", "2", "ann"))
	catalogtest.Refuses(r, catalog.Exists, signIn("https://", "a1", "ann"))
	catalogtest.Refuses(r, catalog.Invalid, signIn("https://a", "", "nobody"))
	catalogtest.Refuses(r, catalog.Invalid, signIn("https://a", "2", "login"))

	// A login has one account, an account has one login, and only a person's account has any.
	for user, subject := range map[catalog.UserID]string{r.Admin: "1", ann: "2"} {
		link := signIn("https://a", subject, "")
		link.LinkTo = user
		catalogtest.Refuses(r, catalog.Exists, link)
	}
	other := accounts.Login{Issuer: "https://a", Subject: "2"}
	catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "ci", Kind: accounts.Service})
	catalogtest.Refuses(r, catalog.Invalid, accounts.SetLogin{By: r.Admin, User: "ci", Login: other})
	catalogtest.Refuses(r, catalog.Forbidden, accounts.SetLogin{By: ann, User: "admin", Login: other})
}

func TestGroupsChangeOnlyTheRolesThatTheyGave(t *testing.T) {
	r := catalogtest.New(t)
	lab := catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation}).ID
	group := func(name string, role accounts.Access) {
		catalogtest.Do(r, accounts.SetGroup{By: r.Admin, Org: "lab", Group: name, Access: role})
	}
	byHand := func(role accounts.Access) {
		catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: "ann", Access: role})
	}
	var ann catalog.UserID
	in := func(groups ...string) { ann = catalogtest.Do(r, signIn("https://a", "1", "ann", groups...)).User }
	group("staff", accounts.Read)
	group("research", accounts.Write)
	for i, step := range []struct {
		do   func()
		want accounts.Access
	}{
		{func() { in("research", "staff", "leads") }, accounts.Write},
		{func() { group("leads", accounts.Admin) }, accounts.Write},
		{func() { group("research", accounts.NoAccess) }, accounts.Read},
		{func() { group("research", accounts.Write) }, accounts.Read},
		{func() { group("staff", accounts.Write) }, accounts.Write},
		{func() { in("leads") }, accounts.Admin},
		{func() { in() }, accounts.NoAccess},
		{func() { in("leads"); byHand(accounts.Read); in("leads") }, accounts.Read},
		{func() { in(); group("leads", accounts.NoAccess) }, accounts.Read},
		{func() { byHand(accounts.NoAccess); in("staff") }, accounts.Write},
		{func() { byHand(accounts.NoAccess); group("staff", accounts.Admin) }, accounts.NoAccess},
		{func() { in("staff") }, accounts.Admin},
		{func() {
			catalogtest.Refuses(r, catalog.Forbidden, accounts.SetGroup{By: ann, Org: "lab", Group: accounts.Everyone, Access: accounts.Read})
			catalogtest.Do(r, accounts.SetLogin{By: r.Admin, User: "ann"})
		}, accounts.NoAccess},
	} {
		step.do()
		if accounts.IdentityOf(r.View(), ann).AccessIn(lab) != step.want {
			t.Fatalf("step %d: she has %v, want %s", i, accounts.IdentityOf(r.View(), ann).Orgs, step.want)
		}
	}
}
