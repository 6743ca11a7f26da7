package hub

import (
	"strings"
	"testing"

	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/ingest/ingesttest"
)

func TestGitsOwnNamesAreThoseThatFsckReports(t *testing.T) {
	_, git := newGit(t)
	some := picker()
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

func TestOnlyNewFilesAreRefusedForTheirPaths(t *testing.T) {
	r := newRig(t)
	bad := []string{"plots/x:y.txt", "é:a", `a/\b`, "git~1", "a/git~1/x", "a/.git./b", ".git./x", ".git /x", ".gitattributes/a", ".cache/huggingface/a", strings.Repeat("n", maxFileName+1)}
	for _, path := range bad {
		r.want(400, "ann", "POST "+model+"/commit/main", header+file(path, nil))
	}
	r.want(400, "ann", "POST "+model+"/preupload/main", `{"files": [{"path": "x:y"}]}`)
	r.want(400, "ann", "POST /api/repos/create", `{"name": "new", "files": [{"path": "x:y", "content": ""}]}`)
	for _, path := range []string{"12:30.log", `a\b`, ".github/a", "x/.cache/huggingface/a", strings.Repeat("n", 255) + "/" + strings.Repeat("n", maxFileName)} {
		r.commit(file(path, nil))
	}

	// An earlier release took them.
	for _, path := range bad {
		ingesttest.Do(r.Rig, committing.MakeCommit{User: r.ann.User, Repo: r.ann.Repo, Summary: "old", Changes: []trees.Change{{Path: path, Kind: trees.Inline}}})
		r.commit(file(path, []byte("replaced")))
		r.commit(line("deletedFile", object{"path": path}))
	}
}
