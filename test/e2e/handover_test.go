package e2e

import (
	"testing"

	"granary/test/cluster"
)

// The second cut leaves the stagers' heartbeats, and takes only the leader's calls to them.
func TestALeaderThatIsCutFromARoleHandsOver(t *testing.T) {
	c := start(t)
	for _, role := range []string{"gateway", "stager"} {
		leader := status(t, c).Leader
		must(t, c.Partition([]string{leader}, c.Names(role), role == "stager"))
		await(t, c, func(st cluster.Status) bool { return st.Leader != leader })
	}
	cp := newCheckpoint(t, mib, 1)
	push(t, c, repo, cp)
	pull(t, c, repo, cp)
}

// The gateways' calls still arrive.
func TestALeaderWhoseAnswersReachNoGatewayHandsOver(t *testing.T) {
	c := start(t)
	leader := status(t, c).Leader
	must(t, c.Partition([]string{leader}, c.Names("gateway"), true))
	await(t, c, func(st cluster.Status) bool { return st.Leader != leader })
	cp := newCheckpoint(t, mib, 1)
	push(t, c, repo, cp)
	pull(t, c, repo, cp)
}
