package e2e

import (
	"net/http"
	"testing"

	"granary/test/cluster"
)

func TestAGatewayThatIsCutOffStepsAsideUnlessAllAre(t *testing.T) {
	c := start(t)
	names := c.Names("gateway")
	ready := func(i int) bool { return answers(http.DefaultClient, c.Nodes("gateway")[i].Ops+"/readyz") }
	for _, role := range []string{"stager", "host"} {
		must(t, c.Partition(names[:1], c.Names(role), false))
		eventually(t, "the gateway is not ready", func() bool { return !ready(0) })
		awaitWarning(t, c, names[0]+" cannot reach the "+role+"s")
		if !ready(1) {
			t.Errorf("%s is not ready either", names[1])
		}
		must(t, c.Partition(names[1:], c.Names(role), false))
		eventually(t, "all are ready, since none is better", func() bool { return ready(0) && ready(1) })
		must(t, c.Heal())
	}
}

func TestGatewaysThatEachLackARoleShareTheWork(t *testing.T) {
	c := start(t)
	names := c.Names("gateway")
	must(t, c.Partition(names[:1], c.Names("host"), false))
	must(t, c.Partition(names[1:], c.Names("stager"), false))
	awaitWarning(t, c, names[0]+" cannot reach the hosts")
	awaitWarning(t, c, names[1]+" cannot reach the stagers")
	ready := func(i int) bool { return answers(http.DefaultClient, c.Nodes("gateway")[i].Ops+"/readyz") }
	eventually(t, "only the gateway that has the stagers is ready", func() bool { return ready(0) && !ready(1) })
	cp := newCheckpoint(t, 4*mib, 2)
	push(t, c, repo, cp)
	must(t, download(c.Client(cluster.Current), repo, cp))
}
