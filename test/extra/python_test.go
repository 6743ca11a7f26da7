//go:build extra

package extra

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"granary/internal/must"
	"granary/test/cluster"
)

// The package's tests start a cluster of their own: see python/tests/conftest.py.
func TestThePythonPackage(t *testing.T) {
	t.Parallel()
	root := must.Get(cluster.Root())
	venvs := cmp.Or(os.Getenv("GRANARY_VENVS"), filepath.Join(root, ".venv"))
	pytest := exec.CommandContext(t.Context(), filepath.Join(venvs, "ml", "bin", "python"), "-m", "pytest", "--durations=5")
	pytest.Dir = filepath.Join(root, "python")
	out, err := pytest.CombinedOutput()
	t.Log(string(out))
	cluster.Must(t, err)
}
