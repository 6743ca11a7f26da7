package upgrade

import (
	"strings"
	"testing"

	"granary/test/cluster"
)

func TestScopesAndDisablingWaitForTheLastGateway(t *testing.T) {
	in := startReleased(t)
	in.granary("user", "add", "alice")
	alice := in.Client(cluster.Current)
	alice.Token = in.granary("token", "create", "alice")
	old := in.upgradeAllButOneGateway()
	for _, gateway := range in.Gateways() {
		for _, line := range []string{"token create alice --scope alice", "user disable alice"} {
			if out, err := in.Granary(append(strings.Fields(line), "--endpoint", gateway)...); err == nil {
				t.Errorf("beside an old gateway, %s took %s: %s", gateway, line, out)
			}
		}
	}
	in.restart(old)
	in.eventually("the version rises", func() bool { return in.version() == latest })
	_, err := alice.HF("auth", "whoami")
	must(t, err)
	in.granary("token", "create", "alice", "--scope", "alice")
	in.granary("user", "disable", "alice")
	if out, err := alice.HF("auth", "whoami"); err == nil {
		t.Errorf("her token from the first release still works: %s", out)
	}
}
