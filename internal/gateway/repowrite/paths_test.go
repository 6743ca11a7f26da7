package repowrite

import (
	"strings"
	"testing"

	"granary/internal/gateway/gittest"
)

func TestGitsOwnNamesAreThoseThatFsckReports(t *testing.T) {
	_, git := gittest.NewRepo(t)
	some := gittest.Picker()
	paths := map[string]string{} // by the ids of objects that each has to itself, which fsck names if it finds fault
	for range 150 {
		name := some(1, "", "", "", "", "a", `a\`) +
			some(1, "", ".git", ".GIT", "git~1", "git~2", ".g\u200cit", "git", ".gitmodules", "GITMOD~1", "gi7eba~1", ".github") + some(2, "", "", "", "", ".", " ", ":a", "a")
		for _, path := range []string{name, name + "/a"} {
			id := strings.TrimSpace(git("# "+path, "hash-object", "-w", "--stdin"))
			entry := "100644 blob " + id
			if path != name {
				id = strings.TrimSpace(git(entry+"\ta\n", "mktree"))
				entry = "40000 tree " + id
			}
			paths[id], paths[strings.TrimSpace(git(entry+"\t"+name+"\x00", "mktree", "-z"))] = path, path
		}
	}
	report, faulted := git("", "-c", "alias.check=!git fsck --strict --no-dangling 2>&1 || true", "check"), map[string]bool{}
	for id, path := range paths {
		faulted[path] = faulted[path] || strings.Contains(report, id)
	}
	for path, want := range faulted {
		// The hub also refuses a name that needs the rules of both HFS+ and NTFS to be git's.
		if got := isGitsOwn(path); got != want && (want || !invisible.MatchString(path)) {
			t.Errorf("%q: git finds fault: %v", path, want)
		}
	}
}
