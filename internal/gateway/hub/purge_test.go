package hub

import (
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

func TestOlderRevisionsFollowAPurgedFileToItsNewXetHash(t *testing.T) {
	r := newRig(t)
	f := r.Push(r.ann, ingesttest.Noise(1, 1<<20))
	old := r.head()
	check := func() {
		t.Helper()
		want := f.Hash.String()
		if got := r.want(200, "ann", "HEAD /ann/model/resolve/"+old+"/file-0", "").Header.Get("X-Xet-Hash"); got != want {
			t.Errorf("resolve gives %s, want %s", got, want)
		}
		for _, a := range []answer{
			r.want(200, "ann", "GET "+model+"/tree/"+old, ""),
			r.want(200, "ann", "POST "+model+"/paths-info/"+old, `{"paths":["file-0"]}`, "Content-Type", "application/json"),
		} {
			if !strings.Contains(a.body, want) {
				t.Errorf("%s lacks %s", a.body, want)
			}
		}
	}
	check()
	r.want(200, "ann", "POST "+model+"/lfs-files/batch", `{"deletions":{"sha":["`+f.SHA256.String()+`"]}}`)

	f.Hash[0]++ // as another chunker would have it
	ingesttest.Do(r.Rig, files.RecordFiles{Repo: r.ann.Repo, User: r.ann.User, Files: []files.File{f.File}})
	must.Do(r.Commit(r.ann, f.SHA256))
	check()
}

func TestNothingIsPurgedDuringAnUpgrade(t *testing.T) {
	r := serve(ingesttest.NewAt(t, catalog.V1))
	r.ann = r.User("ann")
	sum := r.upload("weights")
	r.put("main", "w.bin", sum)
	r.want(503, "ann", purgeRequest, deletions(true, sum))
	r.want(200, "ann", "GET /ann/model/resolve/main/w.bin", "")
}
