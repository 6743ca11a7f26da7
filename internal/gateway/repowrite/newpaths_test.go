package repowrite_test

import (
	"strings"
	"testing"

	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/repowrite"
)

func TestOnlyNewFilesAreRefusedForTheirPaths(t *testing.T) {
	r := hubtest.New(t)
	bad := []string{"plots/x:y.txt", "é:a", `a/\b`, "git~1", "a/git~1/x", "a/.git./b", ".git./x", ".git /x", ".gitattributes/a", ".cache/huggingface/a", strings.Repeat("n", repowrite.MaxFileName+1)}
	for _, path := range bad {
		r.Want(400, "ann", "POST "+hubtest.Model+"/commit/main", hubtest.Header+hubtest.File(path, nil))
	}
	r.Want(400, "ann", "POST "+hubtest.Model+"/preupload/main", `{"files": [{"path": "x:y"}]}`)
	r.Want(400, "ann", "POST /api/repos/create", `{"name": "new", "files": [{"path": "x:y", "content": ""}]}`)
	for _, path := range []string{"12:30.log", `a\b`, ".github/a", "x/.cache/huggingface/a", strings.Repeat("n", 255) + "/" + strings.Repeat("n", repowrite.MaxFileName)} {
		r.CommitLines(hubtest.File(path, nil))
	}

	// An earlier release took them.
	for _, path := range bad {
		ingesttest.Do(r.Rig, committing.MakeCommit{User: r.Ann.User, Repo: r.Ann.Repo, Summary: "old", Changes: []trees.Change{{Path: path, Kind: trees.Inline}}})
		r.CommitLines(hubtest.File(path, []byte("replaced")))
		r.CommitLines(hubtest.Line("deletedFile", map[string]any{"path": path}))
	}
}
