package e2e

import (
	"net/http"
	"strings"
	"testing"

	"granary/test/cluster"
)

// Losing commits with three disks is within the promises. Serving them afterwards, in place of newer ones, is not.
func TestGatewaysForgetWhatARolledBackCatalogHasLost(t *testing.T) {
	c := start(t)
	controls := c.Names("control")
	must(t, c.Kill(controls...))
	for _, name := range controls {
		must(t, c.Snapshot(name))
	}
	must(t, c.Revive(controls...))

	granary(t, c, "user", "add", "ann")
	token := strings.TrimSpace(granary(t, c, "token", "create", "ann"))
	whoami := func() int {
		t.Helper()
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Endpoint+"/api/whoami-v2", nil)
		must(t, err)
		req.Header.Set("Authorization", "Bearer "+token)
		resp, err := http.DefaultClient.Do(req)
		must(t, err)
		defer resp.Body.Close()
		return resp.StatusCode
	}
	if got := whoami(); got != http.StatusOK {
		t.Fatalf("status %d", got)
	}

	must(t, c.Kill(controls...))
	for _, name := range controls {
		must(t, c.Rollback(name))
	}
	must(t, c.Revive(controls...))
	await(t, c, cluster.Whole)
	if got := whoami(); got != http.StatusUnauthorized {
		t.Fatalf("a token that the catalog does not have, and so cannot revoke, gets status %d", got)
	}
}
