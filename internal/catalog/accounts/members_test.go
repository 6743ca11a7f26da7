package accounts_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
)

// newLab has an organisation in which the group leads has the role admin, and guests has read.
func newLab(t *testing.T) (_ *catalogtest.Rig, lab catalog.UserID) {
	r := catalogtest.New(t)
	lab = catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation}).ID
	catalogtest.Do(r, accounts.SetGroup{By: r.Admin, Org: "lab", Group: "leads", Access: accounts.Admin})
	catalogtest.Do(r, accounts.SetGroup{By: r.Admin, Org: "lab", Group: "guests", Access: accounts.Read})
	return r, lab
}

func TestAddingAMemberLeavesARoleToItsGroup(t *testing.T) {
	for was, want := range map[accounts.Access]accounts.Access{accounts.NoAccess: accounts.NoAccess, accounts.Read: accounts.Read} {
		r, lab := newLab(t)
		ann := catalogtest.Do(r, signIn("https://a", "1", "ann", "guests")).User
		catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: "ann", Access: accounts.Read, Was: &was})
		catalogtest.Do(r, signIn("https://a", "1", "ann"))
		if got := accounts.IdentityOf(r.View(), ann).AccessIn(lab); got != want {
			t.Errorf("if the sender believed her to have %s, she has %s after leaving the group", was, got)
		}
	}
}

func TestASignInThatAnotherHasOvertakenChangesNoRole(t *testing.T) {
	r, lab := newLab(t)
	begin := func(group string) accounts.SignIn {
		c := signIn("https://a", "1", "ann", group)
		c.Began = r.View().Meta().LastCommand
		return c
	}
	older, alike := begin("leads"), begin("guests")
	ann := catalogtest.Do(r, begin("guests")).User
	catalogtest.Refuses(r, catalog.Forbidden, older)
	catalogtest.Do(r, alike)
	if got := accounts.IdentityOf(r.View(), ann).AccessIn(lab); got != accounts.Read {
		t.Errorf("she has the role %s", got)
	}
	catalogtest.Do(r, begin("leads"))
}

func TestTheLastAdminCannotStepDown(t *testing.T) {
	r, _ := newLab(t)
	ann := r.NewUser("ann")
	r.NewUser("bob")
	set := func(by catalog.UserID, user string, role accounts.Access) accounts.SetMember {
		return accounts.SetMember{By: by, Org: "lab", User: user, Access: role}
	}
	catalogtest.Do(r, set(r.Admin, "admin", accounts.NoAccess)) // an operator can always name another
	catalogtest.Do(r, set(r.Admin, "ann", accounts.Admin))
	catalogtest.Do(r, set(ann, "bob", accounts.Write))
	catalogtest.Refuses(r, catalog.Invalid, set(ann, "ann", accounts.Write))
	catalogtest.Do(r, set(ann, "bob", accounts.Admin))
	catalogtest.Do(r, accounts.SetDisabled{By: r.Admin, User: "bob", Disabled: true})
	catalogtest.Refuses(r, catalog.Invalid, set(ann, "ann", accounts.NoAccess))
	catalogtest.Do(r, accounts.SetDisabled{By: r.Admin, User: "bob"})
	catalogtest.Do(r, set(ann, "ann", accounts.NoAccess))
}
