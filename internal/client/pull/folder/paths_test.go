package folder

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/must"
)

func revisionOf(names ...string) (rev Revision) {
	for _, name := range names {
		rev.All = append(rev.All, hubapi.File{Path: name})
	}
	rev.Chosen = rev.All
	return rev
}

func TestALocalFolderKeepsItsRecordsToItself(t *testing.T) {
	for name, allowed := range map[string]bool{".cache/other": true, "a/.cache/huggingface/x": true, ".cache": false,
		".cache/huggingface": false, ".Cache/HuggingFace/granary/lock": false, ".cache/huggingface/download/x.metadata": false} {
		f := Local(t.TempDir(), theRepo)
		must.Do(f.Lock(t.Context(), nil))
		if _, err := f.Plan(t.Context(), revisionOf(name)); (err == nil) != allowed {
			t.Errorf("%s: %v", name, err)
		}
		f.Close()
	}
}

func TestNamesThatDifferInCaseAreLeftToTheFileSystem(t *testing.T) {
	if fold("A/\u00c9") != fold("a/e\u0301") {
		t.Error("names that macOS takes for one are not compared")
	}
	dir := t.TempDir()
	f := InCache(dir, "model", "a/b")
	must.Do(f.Lock(t.Context(), nil))
	defer f.Close()
	_, probe := os.Stat(filepath.Join(dir, "MODELS--A--B"))
	if _, err := f.Plan(t.Context(), revisionOf("Readme", "README", "A/x", "a/x")); (err == nil) != (probe != nil) {
		t.Errorf("got %v, although the other spelling of a folder gives %v", err, probe)
	}
}

func FuzzCheckPath(f *testing.F) {
	for _, seed := range []string{"a/b.txt", "../a", "/a", `a\..\b`, "a//b", "a/.Git/x", "a\x00", ".", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if CheckPath(name) == nil && (filepath.Join("/top", name) != "/top/"+name || !filepath.IsLocal(strings.ReplaceAll(name, `\`, "/"))) {
			t.Fatalf("%q was accepted", name)
		}
	})
}

func FuzzParseNote(f *testing.F) {
	f.Add(strings.Repeat("a", 40) + "\n" + strings.Repeat("b", 64) + "\n1700000000.5\n")
	f.Fuzz(func(t *testing.T, text string) {
		if n, ok := parseNote(text); ok && strings.ContainsAny(n.commit+n.etag, `./\`) {
			t.Fatalf("%q was accepted", text)
		}
	})
}
