package complete

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"granary/internal/must"
)

const self = "granary/internal/catalog/complete"

// filesWith lists the Go files under the folders whose text matches the pattern.
func filesWith(t *testing.T, pattern string, roots ...string) (found []string) {
	wanted := regexp.MustCompile(pattern)
	for _, root := range roots {
		must.Do(filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(path, ".go") && wanted.Match(must.Get(os.ReadFile(path))) {
				found = append(found, path)
			}
			return err
		}))
	}
	if found == nil {
		t.Fatalf("no file has %s", pattern)
	}
	return found
}

// linkedInto lists the packages in a program. args are those of go list.
func linkedInto(args ...string) []string {
	return strings.Fields(string(must.Get(exec.Command("go", append([]string{"list", "-deps"}, args...)...).Output())))
}

func TestEveryPartOfTheCatalogIsImported(t *testing.T) {
	t.Chdir("../../..")
	linked := linkedInto(self)
	for _, file := range filesWith(t, `catalog\.(Register|New\w*Table|NewPast|OnReaching)`, "internal") {
		if !strings.HasSuffix(file, "_test.go") && !slices.Contains(linked, "granary/"+filepath.Dir(file)) {
			t.Errorf("%s lacks the tables and operations in %s", self, file)
		}
	}
}

// The test of the wire form is included because it sees only the operations that are registered.
func TestWhateverAppliesTheLogHasTheWholeCatalog(t *testing.T) {
	t.Chdir("../../..")
	for _, file := range append(filesWith(t, `catalog\.Machine\{`, "bench", "cmd", "internal", "test"), "internal/catalog/wire_test.go") {
		args := []string{"./" + filepath.Dir(file)}
		if strings.HasSuffix(file, "_test.go") {
			args = append([]string{"-test"}, args...)
		}
		if !slices.Contains(linkedInto(args...), self) {
			t.Errorf("%s needs the whole catalog, and its package does not import %s", file, self)
		}
	}
}
