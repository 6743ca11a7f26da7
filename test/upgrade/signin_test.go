package upgrade

import (
	"io"
	"net/http"
	"net/http/cookiejar"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/signin/signintest"
	"granary/test/cluster"
)

// signIn goes to the provider and back as a browser does, and returns the last page.
func (in installation) signIn(gateway string) string {
	jar, err := cookiejar.New(nil)
	must(in.t, err)
	browser := &http.Client{Jar: jar}
	onward, err := browser.PostForm(gateway+"/login/provider", map[string][]string{"next": {"/settings/tokens"}})
	must(in.t, err)
	defer onward.Body.Close()
	last, err := browser.Get(strings.TrimPrefix(onward.Header.Get("Refresh"), "0; url="))
	must(in.t, err)
	defer last.Body.Close()
	page, err := io.ReadAll(last.Body)
	must(in.t, err)
	return string(page)
}

func TestSigningInAndPrivateNamesAcrossTheUpgrade(t *testing.T) {
	forEach(t, signInAcrossTheUpgrade, secondRelease, thirdRelease, fifthRelease, seventhRelease)
}

func signInAcrossTheUpgrade(t *testing.T, from release) {
	provider := signintest.New(t)
	provider.Recognise(signintest.Claims{"sub": "s-ann", "preferred_username": "ann", "groups": "research"})
	in := start(t, from, "--hosts=30", "--oidc-issuer", provider.Issuer, "--oidc-client-id", signintest.ClientID)
	in.granary("org", "add", "lab")
	in.granary("org", "add-group", "lab", "research")
	_, err := in.Client(cluster.Current).Python(`from huggingface_hub import *
for name, private in {"lab/secret": True, "lab/open": False}.items():
    create_repo(name, private=private)
    delete_repo(name)`)
	must(t, err)
	expectPage := func(want string) {
		t.Helper()
		for _, gateway := range in.Gateways() {
			if page := in.signIn(gateway); !strings.Contains(page, want) {
				t.Fatalf("signing in at %s did not say %q:\n%s", gateway, want, page)
			}
		}
	}
	if from.version >= int(catalog.Floor) {
		old := in.upgradeAllButOneGateway()
		expectPage("Access tokens")
		in.restart(old)
		in.awaitVersion(latest)
	} else {
		expectPage("Access tokens")
		in.stopAndReplaceAllBut()
		in.awaitVersion(latest)
		in.awaitReady(in.Nodes("gateway")...)
		if from.version == secondRelease.version {
			// The second release's `granary up` gives the control nodes no provider, like an operator who skips that step.
			expectPage("gives the control nodes --oidc-issuer")
		} else {
			expectPage("Access tokens")
		}
	}
	if members := in.granary("org", "members", "lab"); !strings.Contains(members, "ann") {
		t.Errorf("the upgrade took her role:\n%s", members)
	}
	must(t, in.Restart())
	expectPage("Access tokens")

	_, err = in.Client(cluster.V036).Python(`from huggingface_hub import *
for name, private in {"lab/secret": True, "lab/open": False}.items():
    create_repo(name, private=False)
    assert model_info(name).private == private, name`)
	must(t, err)
	in.granary("control", "compare", in.key())
}
