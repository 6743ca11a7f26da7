//go:build extra

package extra

import (
	"cmp"
	"os"
	"testing"

	"granary/test/cluster"
)

func TestTheStepsPageInABrowser(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	t.Log(run(t, c.Client("browser"), "steps_page.py", cmp.Or(os.Getenv("GRANARY_SCREENSHOTS"), t.TempDir()), c.Program(), t.TempDir()))
}
