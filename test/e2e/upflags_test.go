package e2e

import (
	"net/http"
	"testing"

	"granary/test/cluster"
)

func TestUpWithTLSBetweenNodes(t *testing.T) {
	c := start(t, "--tls")
	cp := newCheckpoint(t, 8*mib, 2)
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	for _, n := range c.Nodes("") {
		_, err := http.Get(n.PeerURL) // This client does not trust the cluster's authority, so the handshake fails.
		refused(t, err, "tls: ")
	}
	must(t, c.Restart())
	must(t, c.Kill("stager-0"))
	must(t, c.Revive("stager-0"))
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}
