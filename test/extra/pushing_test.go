//go:build extra

package extra

import (
	"os"
	"path/filepath"
	"testing"

	"granary/test/cluster"
)

func TestTheManualsExamplesOfPushing(t *testing.T) {
	t.Parallel()
	c, bin := cluster.New(t, cluster.Options{}), t.TempDir()
	cluster.Must(t, os.Symlink(c.Program(), filepath.Join(bin, "granary")))
	job := c.Client("ml")
	job.Env = []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "GLOO_SOCKET_IFNAME=lo", "OMP_NUM_THREADS=1"}
	run(t, job, "pushing.py", "trainer", t.TempDir())
	run(t, job, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1", "--nproc-per-node=2", "pushing.py", "ranks", t.TempDir())
}
