package hub_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"granary/internal/format/gitobj"
	"granary/internal/gateway/hub/hubtest"
)

func TestRawServesWhatGitHolds(t *testing.T) {
	r := newRig(t)
	text := strings.Repeat("<script>", 1000)
	r.CommitLines(hubtest.File("a b/100%.html", []byte(text)), hubtest.File("empty", nil))
	r.PutLarge("main", "w.bin", r.Upload("weights"))
	for path, want := range map[string]string{
		"a%20b/100%25.html": text, "empty": "", "w.bin": string(gitobj.Pointer(sha256.Sum256([]byte("weights")), 7)),
	} {
		a := r.Want(200, "ann", "GET /ann/model/raw/main/"+path, "")
		if a.Body != want || a.Header.Get("ETag") != fmt.Sprintf("%q", gitobj.BlobOid([]byte(want))) || a.Header.Get("Content-Type") != "text/plain; charset=utf-8" {
			t.Errorf("%s came as %.100q with %v", path, a.Body, a.Header)
		}
		if !strings.Contains(a.Request.URL.Path, r.Head()) {
			t.Errorf("%s is not pinned to a commit", a.Request.URL)
		}
		r.Want(200, "ann", "HEAD /ann/model/raw/main/"+path, "")
		r.Want(401, "", "GET /ann/model/raw/main/"+path, "")
	}
	if a := r.Want(404, "ann", "HEAD /ann/model/raw/main/a%20b", ""); a.Header.Get("X-Error-Code") != "EntryNotFound" {
		t.Errorf("a folder is answered with %v", a.Header)
	}
}

func TestABadRequestCreatesNoRepository(t *testing.T) {
	r := newRig(t)
	for members, status := range map[string]int{
		`"files":[{"path":"../x","content":""}]`:                          400,
		`"files":[{"path":"x","content":"!","encoding":"base64"}]`:        400,
		`"files":[{"path":"x","content":""},{"path":"x/y","content":""}]`: 400,
		`"license":"mit","files":[{"path":"README.md","content":"hi"}]`:   400,
		`"license":"mit\nx: y"`:                                           400,
		`"region":"eu"`:                                                   501,
		`"template":"a/b"`:                                                501,
	} {
		r.Want(status, "ann", "POST /api/repos/create", `{"name":"new",`+members+`}`)
		r.Want(404, "ann", "GET /api/models/ann/new", "")
	}
}

func TestWhatCannotBeDoneIsRefused(t *testing.T) {
	r := newRig(t)
	for _, path := range []string{
		hubtest.Model + "?expand=gguf", hubtest.Model + "?expand[]=baseModels", hubtest.Model + "?securityStatus=True", "/api/datasets?expand=citation",
		"/api/models?sort=num_parameters", "/api/datasets?filter=language_creators:found",
	} {
		r.Want(501, "ann", "GET "+path, "")
	}
	r.Want(501, "ann", "PUT "+hubtest.Model+"/settings", `{"xetEnabled":false}`)
	r.Want(400, "ann", "PUT "+hubtest.Model+"/settings", `{"discussionsDisabled":true}`)
	r.Want(200, "ann", "PUT "+hubtest.Model+"/settings", `{"xetEnabled":true,"gated":false,"private":true}`)
	r.Want(400, "ann", "POST "+hubtest.Model+"/branch/b", `{"emptyBranch":true,"startingPoint":"main"}`)
	r.Want(409, "ann", "POST "+hubtest.Model+"/branch/main", `{"emptyBranch":true}`)
	r.Want(404, "ann", "POST "+hubtest.Model+"/branch/main", `{"overwrite":true,"startingPoint":"none"}`)
}

func TestOverwritingMainShowsInListings(t *testing.T) {
	r := newRig(t)
	old := r.CommitLines(hubtest.File("README.md", []byte("---\ntags: [old]\n---\n")))
	r.CommitLines(hubtest.File("README.md", []byte("---\ntags: [new]\n---\n")))
	r.Want(200, "ann", "POST "+hubtest.Model+"/branch/main", `{"overwrite":true,"startingPoint":"`+old+`"}`)
	if a := r.Want(200, "ann", "GET /api/models?full=1&filter=old", ""); !strings.Contains(a.Body, old) {
		t.Errorf("the listing is %s", a.Body)
	}
}

func TestSearchHeedsEveryParameter(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{"b-small", "a-large", "c-large"} {
		r.Want(200, "ann", "POST /api/repos/create", `{"name":"`+name+`"}`)
	}
	r.CommitLines(hubtest.File("README.md", []byte("---\npipeline_tag: fill-mask\ntags: [translation]\n---\n")))
	for query, want := range map[string]string{
		"sort=id":                    "[{ann/a-large} {ann/b-small} {ann/c-large} {ann/model}]",
		"sort=id&direction=-1":       "[{ann/model} {ann/c-large} {ann/b-small} {ann/a-large}]",
		"sort=createdAt&direction=0": "[{ann/model} {ann/b-small} {ann/a-large} {ann/c-large}]",
		"search=large&search=c-":     "[{ann/c-large}]",
		"pipeline_tag=fill-mask":     "[{ann/model}]",
		"pipeline_tag=translation":   "[]",
	} {
		if got := fmt.Sprint(hubtest.Pages[struct{ ModelID string }](r.Hub, "/api/models?limit=1&"+query, func() {})); got != want {
			t.Errorf("%s found %s", query, got)
		}
	}
}
