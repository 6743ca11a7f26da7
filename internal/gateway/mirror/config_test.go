package mirror

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"granary/internal/must"
)

func TestAllowedDomainsMatchInAnyCase(t *testing.T) {
	cfg := Config{Upstream: "https://Hub.invalid", UpstreamCDN: []string{"CDN.invalid"}, Refresh: time.Hour, Unused: time.Hour}
	check := must.Get(cfg.client()).CheckRedirect
	for host, allowed := range map[string]bool{"hub.invalid": true, "cdn.invalid": true, "eu.Cdn.invalid": true, "othercdn.invalid": false} {
		next := httptest.NewRequest(http.MethodGet, "https://"+host, nil)
		next.Response = &http.Response{StatusCode: http.StatusFound}
		if err := check(next, []*http.Request{httptest.NewRequest(http.MethodGet, cfg.Upstream, nil)}); (err == nil) != allowed {
			t.Errorf("a redirect to %s gave %v", host, err)
		}
	}
	must.Do(cfg.Check())
	for _, domain := range []string{" cdn.invalid", "cdn.invalid\r"} {
		cfg.UpstreamCDN = []string{domain}
		if cfg.Check() == nil {
			t.Errorf("%q, which can match no host, was accepted", domain)
		}
	}
}
