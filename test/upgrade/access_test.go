package upgrade

import (
	"testing"

	"granary/test/cluster"
)

func TestScopesAndDisablingCoverReleasedUsers(t *testing.T) {
	in := startReleased(t)
	in.granary("user", "add", "alice")
	alice := in.Client(cluster.Current)
	alice.Token = in.granary("token", "create", "alice")
	in.stopAndReplace()
	_, err := alice.HF("auth", "whoami")
	must(t, err)
	in.granary("token", "create", "alice", "--scope", "alice")
	in.granary("user", "disable", "alice")
	if out, err := alice.HF("auth", "whoami"); err == nil {
		t.Errorf("her token from the first release still works: %s", out)
	}
}
