package signin

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/must"
	"granary/internal/signin/signintest"
)

func TestOnlyAValidAnswerOfTheProviderPasses(t *testing.T) {
	provider, stranger := signintest.New(t), signintest.New(t)
	p := must.Get(New(Config{Trust: Trust{Issuer: provider.Issuer, ClientID: signintest.ClientID, GroupsClaim: "groups", TokenLife: time.Hour}}))
	with := func(name string, value any) string {
		return provider.Sign(signintest.Claims{"sub": "ann", name: value})
	}
	check := func(idToken, accessToken, claim string) (accounts.SignIn, error) {
		return p.Check(t.Context(), accounts.SignIn{Proof: accounts.Proof{IDToken: idToken, AccessToken: accessToken, GroupsClaim: claim}, TokenLife: 2 * time.Hour})
	}
	plain, listed := with("email", "ann@lab.example"), with("groups", []string{"staff"})
	elsewhere := provider.Sign(provider.GroupsElsewhere("ann"))
	for what, proof := range map[string][3]string{
		"no ID token":                {"", plain, "groups"},
		"another key's signature":    {stranger.Sign(signintest.Claims{"sub": "ann", "iss": provider.Issuer}), plain, "groups"},
		"another issuer":             {with("iss", stranger.Issuer), plain, "groups"},
		"another audience":           {with("aud", "wiki"), plain, "groups"},
		"another client":             {with("azp", "wiki"), plain, "groups"},
		"an expired ID token":        {with("exp", time.Now().Add(-time.Minute).Unix()), plain, "groups"},
		"no UserInfo":                {plain, "", "groups"},
		"another person's UserInfo":  {plain, with("sub", "bob"), "groups"},
		"another claim for groups":   {plain, plain, "roles"},
		"groups that are elsewhere":  {elsewhere, plain, "groups"},
		"groups that are only noted": {with("hasgroups", true), plain, "groups"},
	} {
		if got, err := check(proof[0], proof[1], proof[2]); err == nil {
			t.Errorf("%s gave %+v", what, got)
		}
	}

	got := must.Get(check(plain, plain, "groups"))
	if got.Name != "ann" || got.Groups != nil || got.TokenLife != time.Hour || got.Proof != (accounts.Proof{}) {
		t.Errorf("a person with no groups gave %+v", got)
	}
	if got := must.Get(check(elsewhere, listed, "groups")); !slices.Equal(got.Groups, []string{"staff"}) {
		t.Errorf("groups that only the UserInfo lists gave %v", got.Groups)
	}
	if first, second := must.Get(check(with("nonce", "1"), plain, "groups")), must.Get(check(with("nonce", "1"), plain, "groups")); first.Checked.Digest != second.Checked.Digest {
		t.Error("an answer with a second signature counts as a new one")
	}
}

func TestTheProviderIsAskedOnceHoweverOftenASignInIsTried(t *testing.T) {
	provider := signintest.New(t)
	p := must.Get(New(Config{Trust: Trust{Issuer: provider.Issuer, ClientID: signintest.ClientID, TokenLife: time.Hour}}))
	token := provider.Sign(signintest.Claims{"sub": "ann"})
	asked := accounts.SignIn{Proof: accounts.Proof{IDToken: token, AccessToken: token}, Began: 7}
	try, giveUp := context.WithCancel(t.Context())
	var calls atomic.Int32
	provider.BeforeUserInfo = func() {
		calls.Add(1)
		giveUp()
	}
	_, _ = p.Check(try, asked)
	for range 3 {
		if got := must.Get(p.Check(t.Context(), asked)); got.Login.Subject != "ann" || got.Began != 7 || calls.Load() != 1 {
			t.Fatalf("got %+v after %d calls", got, calls.Load())
		}
	}
}

// signInOf checks the sign-in of a person with these claims, at a hub that reads their groups from groupsClaim.
func signInOf(t *testing.T, groupsClaim string, person signintest.Claims) (accounts.SignIn, error) {
	provider := signintest.New(t)
	p := must.Get(New(Config{Trust: Trust{Issuer: provider.Issuer, ClientID: signintest.ClientID, GroupsClaim: groupsClaim, TokenLife: time.Hour}}))
	token := provider.Sign(person)
	return p.Check(t.Context(), accounts.SignIn{Proof: accounts.Proof{IDToken: token, AccessToken: token, GroupsClaim: groupsClaim}})
}

func TestGroupsAreFoundInANestedClaim(t *testing.T) {
	type object = signintest.Claims
	person := object{"sub": "ann", "groups": "top", "realm": object{"roles": []string{"nested"}, "hub.example": "dotted"},
		"apps": object{"hub": object{"roles": "deep"}}, "both.ways": []string{}, "both": object{"ways": "shadowed"}, "https://lab.example/groups": "url"}
	for claim, want := range map[string][]string{
		"realm.roles": {"nested"}, "apps.hub.roles": {"deep"}, "realm.hub.example": {"dotted"}, "https://lab.example/groups": {"url"},
		"both.ways": nil, "realm": nil, "roles": nil, "absent.groups": nil, "groups.top": nil, "apps.wiki.roles": nil,
	} {
		if got := must.Get(signInOf(t, claim, person)).Groups; !slices.Equal(got, want) {
			t.Errorf("%s gave %q", claim, got)
		}
	}
	elsewhere := object{"sub": "ann", "_claim_names": object{"realm": "src1"}, "_claim_sources": object{"src1": object{}}}
	if got, err := signInOf(t, "realm.roles", elsewhere); catalog.CodeOf(err) != catalog.Forbidden {
		t.Errorf("an object that is elsewhere gave %+v (%v)", got, err)
	}
}

func TestANameWithNoLatinLettersIsPassedOver(t *testing.T) {
	nameOf := func(subject, preferred, email string) string {
		return must.Get(signInOf(t, "groups", signintest.Claims{"sub": subject, "preferred_username": preferred, "email": email})).Name
	}
	for _, c := range [][3]string{
		{"张伟", "wei@lab.example", "wei"}, {"иван_петров1", "ivan@lab.example", "ivan"},
		{"Ann Lee", "al@lab.example", "Ann-Lee"}, {"10452", "al@lab.example", "10452"}, {"", "", ""},
	} {
		if got := nameOf("s", c[0], c[1]); got != c[2] {
			t.Errorf("%q gave %q", c, got)
		}
	}
	first, second := nameOf("1", "张伟", ""), nameOf("2", "张伟", "张伟@lab.example")
	if accounts.CheckName(first) != nil || accounts.CheckName(second) != nil || first == second {
		t.Errorf("two people of one name gave %q and %q", first, second)
	}
}
