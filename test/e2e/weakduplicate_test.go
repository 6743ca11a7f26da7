package e2e

import (
	"slices"
	"testing"

	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

func TestADuplicateThatCannotBeToppedUpLeavesStagingFree(t *testing.T) {
	c := start(t, "--hosts=30", "--host-lost-after=5s")
	push(t, c, repo, newCheckpoint(t, 8*mib, 2))
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Staged == 0 && s.Bundles.Placed > 0 })
	must(t, c.Kill("host-1"))
	eventually(t, "the host is lost", func() bool {
		return slices.ContainsFunc(listAs[leaderapi.NodeStatus](t, c, c.Token, "nodes"), func(n leaderapi.NodeStatus) bool { return n.State == leaderapi.Lost })
	})

	refused(t, tryHub(c.Client(cluster.Current), `api.duplicate_repo("`+repo+`", "admin/copy")`), "no host can take")
	if staged := metric(t, c.Nodes("gateway"), "granary_restaged_bytes_total"); staged != 0 {
		t.Errorf("%v bytes were staged again", staged)
	}
}
