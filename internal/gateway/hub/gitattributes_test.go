package hub_test

import (
	"encoding/json"
	"strings"
	"testing"

	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

func TestPreuploadFollowsTheCommittedRules(t *testing.T) {
	r := newRig(t)
	want := func(modes map[string]string) {
		t.Helper()
		for path, mode := range modes {
			body := must.Get(json.Marshal(map[string]any{"files": []map[string]any{{"path": path, "size": 4, "sample": []byte("text")}}}))
			if got := r.Want(200, "ann", "POST "+hubtest.Model+"/preupload/main", string(body)).Body; !strings.Contains(got, `"uploadMode":"`+mode) {
				t.Errorf("%s must be %s: %s", path, mode, got)
			}
		}
	}
	want(map[string]string{"a/w.bin": "lfs", "a.csv": "regular"}) // as in a repository from before version 2, there is no file
	r.CommitLines(hubtest.File(trees.AttributesPath, []byte("* filter=lfs\n*.bin -filter\n")))
	want(map[string]string{"a/w.bin": "regular", "a.csv": "lfs", "README.md": "regular", ".gitattributes": "regular", "a/.gitattributes": "regular"})
	r.CommitLines(hubtest.File(trees.AttributesPath, []byte("*.csv filter=lfs\n"+strings.Repeat("# more than the hub reads\n", gitrules.MaxFile/10))))
	want(map[string]string{"a.csv": "lfs", "a.txt": "regular"})
	r.Server.Reader = failing{r.Reader, 0}
	want(map[string]string{"a/w.bin": "lfs", "a.csv": "regular"})

	r.Want(200, "ann", "POST /api/repos/create", `{"name": "new"}`)
	if got := r.Want(200, "ann", "GET /ann/new/resolve/main/.gitattributes", "").Body; got != gitrules.Defaults {
		t.Errorf("a new repository has %q", got)
	}
}

func TestACommitReadsRulesFromBundles(t *testing.T) {
	r := newRig(t)
	own := []byte(strings.Repeat("# as the first release stored it\n", 200))
	infos := must.Get(r.Store.PutBytes(t.Context(), r.Ann, own, []byte("weights")))
	ingesttest.Do(r.Rig, committing.MakeCommit{User: r.Ann.User, Repo: r.Ann.Repo, Summary: "old", Changes: []trees.Change{
		{Path: trees.AttributesPath, Kind: trees.Stored, SHA256: infos[0].SHA256, Oid: gitobj.BlobOid(own)}}})
	r.CommitLines(hubtest.Line("lfsFile", map[string]any{"path": "w.dat", "oid": infos[1].SHA256.String()}))
	if got := r.Want(200, "ann", "GET /ann/model/resolve/main/.gitattributes", "").Body; !strings.HasPrefix(got, string(own)+"/w.dat ") {
		t.Errorf("the rules are %q", got)
	}
}
