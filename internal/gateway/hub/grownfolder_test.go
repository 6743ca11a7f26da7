package hub_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/hub/hubtest"
)

func folder(name string, files int) string {
	var lines strings.Builder
	for i := range files {
		lines.WriteString(hubtest.File(fmt.Sprint(name, "/", i), []byte("x")))
	}
	return lines.String()
}

func TestUnchangedFilesDoNotCountTowardsACommitsPaths(t *testing.T) {
	r := newRig(t)
	has := func(path string) { r.Want(200, "ann", "GET /ann/model/resolve/main/"+path, "") }
	old, replaced := folder("old", 1000), folder("replaced", 2)
	r.CommitLines(old, replaced)
	lines := hubtest.Line("deletedFolder", map[string]any{"path": "replaced"}) + replaced + old + folder("new", trees.MaxChanges-900)
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main", hubtest.Header+lines, "User-Agent", "hf_hub/2.9.0")
	has("old/0")
	has("replaced/1")
	has(fmt.Sprint("new/", trees.MaxChanges-901))
}

func TestTheRustCrateKeepsTheUnchangedFilesThatItsPatternDeletes(t *testing.T) {
	r, files := newRig(t), trees.MaxChanges/2+1
	lines := []string{hubtest.Header, folder("d", files)}
	r.CommitLines(lines[1])
	for i := range files {
		lines = append(lines, hubtest.Line("deletedFile", map[string]any{"path": fmt.Sprint("d/", i)}))
	}
	for agent, status := range map[string]int{"hf-hub/1.0.0": 200, "the crate under another name": 400} {
		r.Want(status, "ann", "POST "+hubtest.Model+"/commit/main", strings.Join(lines, ""), "User-Agent", agent)
		r.Want(200, "ann", "GET /ann/model/resolve/main/d/0", "")
	}
}
