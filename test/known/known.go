// Package known runs a script for each bug that docs/known-issues.md lists. Each is expected to fail.
//
// A script starts a cluster of its own, from the root of the checkout. It exits with 1 if it saw the bug, with 0 if the hub
// behaved rightly, and with 2 if it could not do its work. Most take --control, which leaves the trigger out.
package known

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"granary/internal/must"
	"granary/test/cluster"
)

// Scripts lists the scripts as FOLDER/NAME. The folder rig holds what they share.
func Scripts() (names []string) {
	here := os.DirFS(filepath.Join(must.Get(cluster.Root()), "test", "known"))
	for _, path := range must.Get(fs.Glob(here, "*/*.py")) {
		if !strings.HasPrefix(path, "rig/") {
			names = append(names, strings.TrimSuffix(path, ".py"))
		}
	}
	return names
}
