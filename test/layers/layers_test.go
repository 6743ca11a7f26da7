// Package layers holds the code to the table of packages in docs/architecture.md, and the state machine to one order.
package layers

import (
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"granary/internal/must"
)

// listed returns the packages in the table's first column, in reading order.
func listed() (order []string) {
	_, table, _ := strings.Cut(string(must.Get(os.ReadFile("docs/architecture.md"))), "\n## Code\n")
	for _, cell := range regexp.MustCompile(`(?m)^\|[^|]*`).FindAllString(table, -1) {
		for _, name := range regexp.MustCompile("`(.+?)`").FindAllStringSubmatch(cell, -1) {
			order = append(order, name[1])
		}
	}
	return order
}

func TestImportsPointDownTheTable(t *testing.T) {
	t.Chdir("../..")
	order, found := listed(), 0
	rank := func(dir string) int { return slices.Index(order, strings.TrimPrefix(dir, "internal/")) }
	for _, root := range []string{"cmd", "internal"} {
		must.Do(filepath.WalkDir(root, func(dir string, d fs.DirEntry, err error) error {
			if err != nil || !d.IsDir() {
				return err
			}
			pkg, _ := build.ImportDir(dir, 0)
			if len(pkg.GoFiles) == 0 || strings.HasSuffix(dir, "test") && rank(dir) < 0 {
				return nil
			}
			found++
			if rank(dir) < 0 {
				t.Errorf("the table lacks %s", dir)
			}
			for _, path := range pkg.Imports {
				if other, ours := strings.CutPrefix(path, "granary/"); ours && rank(other) <= rank(dir) {
					t.Errorf("%s imports %s, which does not come after it", dir, other)
				}
			}
			return nil
		}))
	}
	if found != len(order) {
		t.Errorf("the table lists %d packages, and there are %d", len(order), found)
	}
}
