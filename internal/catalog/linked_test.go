package catalog_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/internal/must"
)

// A package registers its operations only in a program that imports it. A replica that
// lacked one would stop at its first command, and the test of the wire form would not see it.
func TestControlNodesAndTheWireTestHaveEveryOperation(t *testing.T) {
	for _, program := range [][]string{{"granary/internal/control"}, {"-test", "."}} {
		out := must.Get(exec.Command("go", append([]string{"list", "-deps"}, program...)...).Output())
		linked, found := strings.Fields(string(out)), 0
		for _, file := range must.Get(filepath.Glob("*/*.go")) {
			if !strings.Contains(string(must.Get(os.ReadFile(file))), "catalog.Register") {
				continue
			}
			found++
			if !slices.Contains(linked, "granary/internal/catalog/"+filepath.Dir(file)) {
				t.Errorf("%v lacks the operations in %s", program, file)
			}
		}
		if found == 0 {
			t.Fatal("no file registers an operation")
		}
	}
}
