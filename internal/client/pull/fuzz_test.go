package pull

import (
	"encoding/json"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"granary/internal/must"

	"granary/internal/format/fnmatch"
)

// misread matches sets such as [z-a!b], which Python negates by accident once it has dropped the empty range.
var misread = regexp.MustCompile(`(?s)\[(.-.)+!`)

func FuzzGlobsAgreeWithPython(f *testing.F) {
	python := exec.Command("python3", "-uIWignore", "-c",
		"import fnmatch, json, sys\nfor line in sys.stdin.buffer: print(json.dumps(fnmatch.fnmatchcase(*json.loads(line))))")
	in, out := must.Get(python.StdinPipe()), json.NewDecoder(must.Get(python.StdoutPipe()))
	must.Do(python.Start())
	f.Cleanup(func() { in.Close(); python.Wait() })
	for _, glob := range []string{"*.js?n", "[!0-3]", "[]a-c-]", "[z-ab]", "[!z-a]", "[[:alpha:]]", "[--b]"} {
		f.Add(glob, "b")
	}
	f.Fuzz(func(t *testing.T, glob, path string) {
		// The stock client changes backslashes and a final slash before it calls fnmatch.
		glob, path = strings.ToValidUTF8(glob, "-"), strings.ToValidUTF8(path, "b")
		if strings.Contains(glob+path, `\`) || strings.HasSuffix(glob, "/") || misread.MatchString(glob) {
			return
		}
		var want bool
		must.Do(json.NewEncoder(in).Encode([]string{path, glob}))
		must.Do(out.Decode(&want))
		if fnmatch.Any([]string{glob})(path) != want {
			t.Fatalf("Python says %t of %q for %q", want, path, glob)
		}
	})
}
