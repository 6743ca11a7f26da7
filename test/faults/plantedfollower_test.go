package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/internal/must"
	"granary/test/cluster"
)

// No storm has the Python package among its clients, so one of that package's tests must catch this bug.
func TestPlantedUpdateIsHandedOverUnchecked(t *testing.T) {
	bug := newOverlay(t, []edit{{"|| sum != f.SHA256 {", "|| sum != f.SHA256 && f.Reused == nil {"}})
	if !*plant {
		bug.build(t, os.DevNull, bug.packages...)
		return
	}
	// The package carries its program, so the bug goes into a copy of it.
	copied := t.TempDir()
	cluster.Must(t, os.CopyFS(copied, os.DirFS(filepath.Join(must.Get(cluster.Root()), "python"))))
	bug.build(t, filepath.Join(copied, "src/granary/bin/granary"), "./cmd/granary")
	cluster.Must(t, os.WriteFile(filepath.Join(copied, "tests/test_planted.py"), []byte(`
import pytest
from test_follower import started, test_a_damaged_copy_is_mended_before_anything_is_handed_over, trainer

@pytest.fixture(scope="session")
def program():
    pass
`), 0o600))
	pytest := (&cluster.Client{Version: "ml", Home: t.TempDir()}).Command(t.Context(), "python", "-m", "pytest", "tests/test_planted.py")
	pytest.Dir = copied
	if said, _ := pytest.CombinedOutput(); !strings.Contains(string(said), "AssertionError: layers.") {
		t.Errorf("no model was found to be wrong:\n%s", said)
	}
}
