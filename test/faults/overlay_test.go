package faults

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"granary/internal/must"
	"granary/test/cluster"
)

// edit replaces a text that occurs once in the whole product, so it holds when code moves to another file.
type edit struct{ old, new string }

// overlay is edited copies of some of the product's files. The checkout is left alone.
type overlay struct {
	file     string // for the compiler's -overlay flag
	packages []string
}

// productSources holds the text of every file of the product, by path.
var productSources = sync.OnceValue(func() map[string]string {
	sources := map[string]string{}
	must.Do(filepath.WalkDir(filepath.Join(must.Get(cluster.Root()), "internal"), func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			sources[path] = string(must.Get(os.ReadFile(path)))
		}
		return err
	}))
	return sources
})

func newOverlay(t *testing.T, edits []edit) overlay {
	dir, edited := t.TempDir(), map[string]string{}
	for _, e := range edits {
		found := 0
		for path, source := range productSources() {
			if n := strings.Count(source, e.old); n > 0 {
				found += n
				if edited[path] != "" {
					source = edited[path]
				}
				edited[path] = strings.Replace(source, e.old, e.new, 1)
			}
		}
		if found != 1 {
			t.Fatalf("the product has %q %d times: bring this bug in bugs_test.go up to date", e.old, found)
		}
	}
	o, copies := overlay{file: filepath.Join(dir, "overlay.json")}, map[string]string{}
	for path, source := range edited {
		copies[path] = filepath.Join(dir, fmt.Sprint(len(copies), ".go"))
		cluster.Must(t, os.WriteFile(copies[path], []byte(source), 0o600))
		o.packages = append(o.packages, filepath.Dir(path))
	}
	cluster.Must(t, os.WriteFile(o.file, must.Get(json.Marshal(map[string]any{"Replace": copies})), 0o600))
	return o
}

func (o overlay) build(t *testing.T, output string, packages ...string) {
	args := []string{"build", "-C", must.Get(cluster.Root()), "-buildvcs=false", "-trimpath", "-overlay", o.file, "-o", output}
	build := exec.Command("go", append(args, packages...)...)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("bring this bug in bugs_test.go up to date: %v\n%s", err, out)
	}
}
