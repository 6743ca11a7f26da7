package e2e

import (
	"net/http"
	"testing"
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
