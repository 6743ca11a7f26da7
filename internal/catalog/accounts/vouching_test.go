package accounts_test

import (
	"crypto/rand"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/must"
)

const day = 24 * time.Hour

// hub is a catalog in which everyone whom the provider signs in is an admin of lab.
type hub struct {
	t *testing.T
	*remotetest.Control
	client     *remote.Client
	admin, lab catalog.UserID
}

func newHub(t *testing.T, version catalog.Version) hub {
	h := hub{t: t, Control: remotetest.NewAt(t, version)}
	h.client = h.Client(t, "gateway-0")
	must.Get(send(h, "", accounts.Found{Token: accounts.HashToken("admin")}))
	h.admin = h.holder("admin").ID
	h.lab = must.Get(send(h, "", accounts.AddAccount{By: h.admin, Name: "lab", Kind: accounts.Organisation})).ID
	must.Get(send(h, "", accounts.SetGroup{By: h.admin, Org: "lab", Group: accounts.Everyone, Access: accounts.Admin}))
	return h
}

// send runs a command with a token, unless that is empty.
func send[R any](h hub, token string, cmd catalog.Command[R]) (R, error) {
	ctx := h.t.Context()
	if token != "" {
		ctx = remote.WithToken(remote.ForClient(ctx, func() bool { return false }), accounts.HashToken(token))
	}
	return remote.Do(ctx, h.client, cmd)
}

func (h hub) holder(token string) accounts.Bearer {
	return must.Get(remote.Read(h.t.Context(), h.client, accounts.Identify{Hash: accounts.HashToken(token)}))
}

func (h hub) now() time.Time        { return time.Now().Add(-time.Duration(h.Behind.Load())) }
func (h hub) wait(by time.Duration) { h.Behind.Add(-int64(by)) }

// signIn is the command that starts a session, whose token is the person's name and the suffix.
func (h hub) signIn(name, suffix string) accounts.SignIn {
	c := signIn("https://a", name, name)
	c.Hash, c.Lifetime, c.TokenLife, c.Checked.Issued = accounts.HashToken(name+suffix), day, 90*day, h.now()
	return c
}

// lapse does what the leader does, and returns those of the people who still have their role.
func (h hub) lapse(names ...string) (left string) {
	var due []accounts.LapseGroupRoles
	h.View(func(v *catalog.View) { due = accounts.DueLapses(v, 90*day, h.now()) })
	for _, c := range due {
		must.Get(send(h, "", c))
	}
	for _, name := range names {
		if h.holder(name).AccessIn(h.lab) != accounts.NoAccess {
			left += name + " "
		}
	}
	return left
}

func TestAProofStartsOneSessionWhileItIsNew(t *testing.T) {
	r := catalogtest.New(t)
	catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation})
	catalogtest.Do(r, accounts.SetGroup{By: r.Admin, Org: "lab", Group: accounts.Everyone, Access: accounts.Read})
	first, unchecked := signIn("https://a", "1", "ann"), signIn("https://a", "1", "ann")
	unchecked.Checked = accounts.CheckedProof{}
	catalogtest.Refuses(r, catalog.Forbidden, unchecked)
	catalogtest.Do(r, first)
	for range 20 {
		r.Now = r.Now.Add(time.Minute)
		later := signIn("https://a", "1", "ann")
		later.Checked.Issued = r.Now
		catalogtest.Do(r, later) // which clears away old proofs
		first.Hash = accounts.HashToken(rand.Text())
		catalogtest.Refuses(r, catalog.Forbidden, first)
	}
}

func TestRolesFromGroupsEndWithoutASignIn(t *testing.T) {
	h := newHub(t, catalog.V2)
	early := h.signIn("early", "")
	early.Checked, early.Lifetime, early.TokenLife = accounts.CheckedProof{}, 3650*day, 3650*day
	must.Get(send(h, "", early))
	h.wait(10 * day)
	must.Get(send(h, "", catalog.RaiseVersion{To: catalog.Floor}))
	if _, err := send(h, "early", accounts.RevokeSecrets{}); catalog.CodeOf(err) != accounts.TokenEnded || !h.holder("early").Token.ExpiredAt(h.now()) {
		t.Errorf("a session of ten years from before the upgrade still works (%v)", err)
	}
	must.Get(send(h, "", accounts.CreateToken{By: h.admin, User: "early", Hash: accounts.HashToken("endless")}))

	h.wait(10 * day)
	for _, name := range []string{"dropped", "active", "named"} {
		must.Get(send(h, "", h.signIn(name, "-session")))
		must.Get(send(h, "", accounts.CreateToken{By: h.admin, User: name, Hash: accounts.HashToken(name)}))
	}
	must.Get(send(h, "", accounts.SetMember{By: h.admin, Org: "lab", User: "named", Access: accounts.Read}))
	if _, err := send(h, "", accounts.SetMember{By: h.holder("dropped").ID, Org: "lab", User: "dropped", Access: accounts.Admin}); catalog.CodeOf(err) != catalog.Forbidden {
		t.Errorf("making one's own role last gave %v", err)
	}
	for _, step := range []struct {
		after time.Duration
		want  string
	}{{79 * day, "endless dropped active named "}, {2 * day, "dropped active named "}, {10 * day, "active named "}} {
		h.wait(step.after)
		if got := h.lapse("endless", "dropped", "active", "named"); got != step.want {
			t.Fatalf("%q have roles, want %q", got, step.want)
		}
		must.Get(send(h, "", h.signIn("active", rand.Text())))
	}

	// A lapse that a sign-in has overtaken does nothing.
	must.Get(send(h, "", h.signIn("dropped", "-back")))
	must.Get(send(h, "", accounts.LapseGroupRoles{User: h.holder("dropped").ID, Life: 90 * day}))
	if h.lapse("dropped") == "" {
		t.Error("signing in again gave no role")
	}
}

func TestTheCatalogItselfBoundsWhatATokenMakes(t *testing.T) {
	h := newHub(t, catalog.Floor)
	session := must.Get(send(h, "", h.signIn("ann", "")))
	create := func(by, secret string, life time.Duration) error {
		_, err := send(h, by, accounts.CreateToken{By: session.User, User: "ann", Hash: accounts.HashToken(secret), Lifetime: life})
		return err
	}
	approve := accounts.ApproveDevice{User: session.User, Code: accounts.UserCode("device")}
	must.Do(create("ann", "laptop", 0))
	must.Get(send(h, "ann", approve))
	must.Get(send(h, "", accounts.ClaimDevice{Code: approve.Code, Hash: accounts.HashToken("device"), Secret: "device"}))
	h.wait(time.Hour)
	must.Do(create("laptop", "job", 3650*day))
	for _, token := range []string{"laptop", "device", "job"} {
		if got := h.holder(token).Token.Expires; !got.Equal(session.Vouched) {
			t.Errorf("%s lasts until %v, and the provider vouched until %v", token, got, session.Vouched)
		}
	}

	link := h.signIn("other", "")
	link.LinkTo = h.admin
	must.Get(send(h, "", accounts.CreateToken{By: h.admin, User: "admin", Hash: accounts.HashToken("brief"), Lifetime: day}))
	_, errLink := send(h, "brief", link)
	_, errApprove := send(h, "ann", approve)
	for what, err := range map[string]error{"an old session's token": create("ann", "late", day), "its device": errApprove, "a brief token's link": errLink} {
		if catalog.CodeOf(err) != catalog.Forbidden {
			t.Errorf("%s gave %v", what, err)
		}
	}
}

func TestAnOperatorsExpiringTokenLinksNobody(t *testing.T) {
	h := newHub(t, catalog.Latest)
	must.Get(send(h, "", accounts.CreateToken{By: h.admin, User: "admin", Hash: accounts.HashToken("brief"), Lifetime: day}))
	link := accounts.SetLogin{By: h.admin, User: "admin", Login: accounts.Login{Issuer: "https://a", Subject: "1"}}
	if _, err := send(h, "brief", link); catalog.CodeOf(err) != catalog.Forbidden {
		t.Errorf("the link gave %v", err)
	}
	must.Get(send(h, "admin", link))
	must.Get(send(h, "brief", accounts.SetLogin{By: h.admin, User: "admin"}))
}
