//go:build extra

package extra

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/test/cluster"
)

func TestFromPretrainedGetsNoOldWeightsAfterAPull(t *testing.T) {
	t.Parallel()
	const repo = "admin/resharded"
	c := cluster.New(t, cluster.Options{})
	server, pulled, copied := c.Client("ml"), t.TempDir(), t.TempDir()
	loads := func(where, seed string) {
		t.Helper()
		offline := *server
		offline.Env = []string{"HF_HUB_OFFLINE=1"}
		if out := run(t, &offline, "reshard.py", "load", where); !strings.Contains(out, "loaded seed "+seed) {
			t.Errorf("want seed %s from %s, got %s", seed, where, out)
		}
	}
	pulls := func(succeeds bool, args ...string) {
		t.Helper()
		if _, err := server.Pull(append([]string{repo}, args...)...); (err == nil) != succeeds {
			t.Errorf("pull %q gave %v", args, err)
		}
	}
	run(t, c.Client("ml"), "reshard.py", "push", repo, "1", "1GB")
	pulls(true)
	pulls(true, "--local-dir", pulled)
	cluster.Must(t, os.Link(filepath.Join(pulled, "model.safetensors"), filepath.Join(copied, "model.safetensors")))
	run(t, c.Client("ml"), "reshard.py", "push", repo, "2", "2MB")

	pulls(false, "--include", "config.json")
	loads(repo, "1")
	pulls(false, "--local-dir", pulled, "--exclude", "*.safetensors")
	loads(pulled, "1")
	pulls(true, "--local-dir", pulled)
	loads(pulled, "2")

	// The stock client shows what the refusal prevents.
	pulls(false, "--local-dir", copied)
	_, err := server.HF("download", repo, "--local-dir", copied)
	cluster.Must(t, err)
	loads(copied, "1")
	cluster.Must(t, os.Remove(filepath.Join(copied, "model.safetensors")))
	pulls(true, "--local-dir", copied)
	loads(copied, "2")
}
