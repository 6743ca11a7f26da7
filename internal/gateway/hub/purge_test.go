package hub_test

import (
	"strings"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

func TestOlderRevisionsFollowAPurgedFileToItsNewXetHash(t *testing.T) {
	r := newRig(t)
	f := r.Push(r.Ann, ingesttest.Noise(1, 1<<20))
	old := r.Head()
	check := func() {
		t.Helper()
		want := f.Hash.String()
		if got := r.Want(200, "ann", "HEAD /ann/model/resolve/"+old+"/file-0", "").Header.Get("X-Xet-Hash"); got != want {
			t.Errorf("resolve gives %s, want %s", got, want)
		}
		for _, a := range []hubtest.Answer{
			r.Want(200, "ann", "GET "+hubtest.Model+"/tree/"+old, ""),
			r.Want(200, "ann", "POST "+hubtest.Model+"/paths-info/"+old, `{"paths":["file-0"]}`, "Content-Type", "application/json"),
		} {
			if !strings.Contains(a.Body, want) {
				t.Errorf("%s lacks %s", a.Body, want)
			}
		}
	}
	check()
	r.Want(200, "ann", "POST "+hubtest.Model+"/lfs-files/batch", `{"deletions":{"sha":["`+f.SHA256.String()+`"]}}`)

	f.Hash[0]++ // as another chunker would have it
	ingesttest.Do(r.Rig, files.RecordFiles{Repo: r.Ann.Repo, User: r.Ann.User, Files: []files.File{f.File}})
	must.Do(r.Commit(r.Ann, f.SHA256))
	check()
}
