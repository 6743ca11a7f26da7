package hub_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/hub/hubtest"
)

func TestUnchangedFilesDoNotCountTowardsACommitsPaths(t *testing.T) {
	r := newRig(t)
	folder := func(name string, files int) string {
		var lines strings.Builder
		for i := range files {
			lines.WriteString(hubtest.File(fmt.Sprint(name, "/", i), []byte("x")))
		}
		return lines.String()
	}
	has := func(path string) { r.Want(200, "ann", "GET /ann/model/resolve/main/"+path, "") }
	old, replaced := folder("old", 1000), folder("replaced", 2)
	r.CommitLines(old, replaced)
	r.CommitLines(hubtest.Line("deletedFolder", map[string]any{"path": "replaced"}), replaced, old, folder("new", trees.MaxChanges-900))
	has("old/0")
	has("replaced/1")
	has(fmt.Sprint("new/", trees.MaxChanges-901))
}
