package pinning_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

// oldCookie is how the name of the fourth release's cookie for main's weights starts.
const oldCookie = "gr_read_6b8fe358d3a5."

func (p process) oldCookies() (found []*http.Cookie) {
	for _, cookie := range p.jar.Cookies(must.Get(url.Parse(p.URL))) {
		if strings.HasPrefix(cookie.Name, oldCookie) {
			found = append(found, cookie)
		}
	}
	return found
}

// hasReadPart gives the process the cookie that the fourth release sets for a part of main's weights.
func (p process) hasReadPart(f catalog.SHA256) {
	p.jar.SetCookies(must.Get(url.Parse(p.URL)), []*http.Cookie{{Name: oldCookie + f.String()[:16], Value: "0.part", Path: "/"}})
}

func TestAReadThatAnEarlierReleaseBeganStaysWithOneVersion(t *testing.T) {
	r := newOldRig(t)
	r.setLarge(1, "weights")
	second := r.setLarge(2, "weights").SHA256
	browser, other := r.process(), r.process()
	browser.hasReadPart(second)
	other.hasReadPart(second)
	other.ask(206, "GET"+weights, nil, "Range", "bytes=100-199")

	r.setLarge(3, "weights")
	other.ask(412, "GET"+weights, nil, "Range", "bytes=0-99")
	for _, status := range []int{412, 206, 206} {
		browser.ask(200, "GET "+hubtest.Model+"/tree/main", hubtest.Reading)
		browser.ask(status, "GET"+weights, hubtest.Reading, "Range", "bytes=100-199")
	}
	if left := browser.oldCookies(); len(left) > 0 {
		t.Errorf("the process still has %v", left)
	}
}

func TestDuringAnUpgradeAnEarlierReleaseLearnsOfAnOpenFile(t *testing.T) {
	base := ingesttest.NewAt(t, catalog.V4)
	base.Control.Behind.Store(int64(24 * time.Hour))
	r := serve(base)
	r.Ann = r.User("ann")
	sum, p := r.setLarge(1, "weights").SHA256, r.process()
	p.ask(206, "GET"+weights, hubtest.Reading, "Range", "bytes=100-199")
	p.ask(200, "GET"+weights, hubtest.Reading)
	if got := p.oldCookies(); len(got) != 1 || got[0].Name != oldCookie+sum.String()[:16] || !strings.HasSuffix(got[0].Value, ".part") {
		t.Errorf("the process has %v", got)
	}
}
