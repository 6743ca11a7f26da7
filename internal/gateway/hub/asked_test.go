package hub

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"granary/internal/format/gitobj"
)

func TestRawServesWhatGitHolds(t *testing.T) {
	r := newRig(t)
	text := strings.Repeat("<script>", 1000)
	r.commit(file("a b/100%.html", []byte(text)), file("empty", nil))
	r.put("main", "w.bin", r.upload("weights"))
	for path, want := range map[string]string{
		"a%20b/100%25.html": text, "empty": "", "w.bin": string(gitobj.Pointer(sha256.Sum256([]byte("weights")), 7)),
	} {
		a := r.want(200, "ann", "GET /ann/model/raw/main/"+path, "")
		if a.body != want || a.Header.Get("ETag") != fmt.Sprintf("%q", gitobj.BlobOid([]byte(want))) || a.Header.Get("Content-Type") != plainText {
			t.Errorf("%s came as %.100q with %v", path, a.body, a.Header)
		}
		if !strings.Contains(a.Request.URL.Path, r.head()) {
			t.Errorf("%s is not pinned to a commit", a.Request.URL)
		}
		r.want(200, "ann", "HEAD /ann/model/raw/main/"+path, "")
		r.want(401, "", "GET /ann/model/raw/main/"+path, "")
	}
	if a := r.want(404, "ann", "HEAD /ann/model/raw/main/a%20b", ""); a.Header.Get("X-Error-Code") != "EntryNotFound" {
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
		r.want(status, "ann", "POST /api/repos/create", `{"name":"new",`+members+`}`)
		r.want(404, "ann", "GET /api/models/ann/new", "")
	}
}

func TestWhatCannotBeDoneIsRefused(t *testing.T) {
	r := newRig(t)
	for _, path := range []string{
		model + "?expand=gguf", model + "?expand[]=baseModels", model + "?securityStatus=True", "/api/datasets?expand=citation",
		"/api/models?sort=num_parameters", "/api/datasets?filter=language_creators:found",
	} {
		r.want(501, "ann", "GET "+path, "")
	}
	r.want(501, "ann", "PUT "+model+"/settings", `{"xetEnabled":false}`)
	r.want(400, "ann", "PUT "+model+"/settings", `{"discussionsDisabled":true}`)
	r.want(200, "ann", "PUT "+model+"/settings", `{"xetEnabled":true,"gated":false,"private":true}`)
	r.want(400, "ann", "POST "+model+"/branch/b", `{"emptyBranch":true,"startingPoint":"main"}`)
	r.want(409, "ann", "POST "+model+"/branch/main", `{"emptyBranch":true}`)
	r.want(404, "ann", "POST "+model+"/branch/main", `{"overwrite":true,"startingPoint":"none"}`)
}

func TestOverwritingMainShowsInListings(t *testing.T) {
	r := newRig(t)
	old := r.commit(file("README.md", []byte("---\ntags: [old]\n---\n")))
	r.commit(file("README.md", []byte("---\ntags: [new]\n---\n")))
	r.want(200, "ann", "POST "+model+"/branch/main", `{"overwrite":true,"startingPoint":"`+old+`"}`)
	if a := r.want(200, "ann", "GET /api/models?full=1&filter=old", ""); !strings.Contains(a.body, old) {
		t.Errorf("the listing is %s", a.body)
	}
}

func TestSearchHeedsEveryParameter(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{"b-small", "a-large", "c-large"} {
		r.want(200, "ann", "POST /api/repos/create", `{"name":"`+name+`"}`)
	}
	r.commit(file("README.md", []byte("---\npipeline_tag: fill-mask\ntags: [translation]\n---\n")))
	for query, want := range map[string]string{
		"sort=id":                    "[{ann/a-large} {ann/b-small} {ann/c-large} {ann/model}]",
		"sort=id&direction=-1":       "[{ann/model} {ann/c-large} {ann/b-small} {ann/a-large}]",
		"sort=createdAt&direction=0": "[{ann/model} {ann/b-small} {ann/a-large} {ann/c-large}]",
		"search=large&search=c-":     "[{ann/c-large}]",
		"pipeline_tag=fill-mask":     "[{ann/model}]",
		"pipeline_tag=translation":   "[]",
	} {
		if got := fmt.Sprint(pages[struct{ ModelID string }](r, "/api/models?limit=1&"+query, func() {})); got != want {
			t.Errorf("%s found %s", query, got)
		}
	}
}

func safetensorsFile(header string) []byte {
	return append(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...), make([]byte, 5000)...)
}

func (r *rig) field(name string) string {
	r.T.Helper()
	return string(decode[map[string]json.RawMessage](r.want(200, "ann", "GET "+model+"?expand="+name, ""))[name])
}

func TestParametersAreCountedByDtype(t *testing.T) {
	r := newRig(t)
	if got := r.field("safetensors"); got != "" {
		t.Errorf("an empty repository has %s", got)
	}
	r.commit(
		file("model.safetensors.index.json", []byte(`{"metadata":{},"weight_map":{"a":"1.safetensors","b":"1.safetensors","c":"2.safetensors"}}`)),
		file("1.safetensors", safetensorsFile(`{"__metadata__":{"format":"pt"},"a":{"dtype":"BF16","shape":[20,30]}, "b" : {"dtype":"F32","shape":[]}}  `)),
		file("stray.safetensors", safetensorsFile(`{"x":{"dtype":"F32","shape":[9]}}`)))
	r.want(422, "ann", "GET "+model+"?expand=safetensors", "") // a part is missing
	r.put("main", "2.safetensors", r.upload(string(safetensorsFile(`{"c":{"dtype":"BF16","shape":[7]},"d":{"dtype":"I8","shape":[0,4]}}`))))
	const want = `{"parameters":{"BF16":607,"F32":1,"I8":0},"total":608,`
	if got := r.field("safetensors"); !strings.HasPrefix(got, want) {
		t.Errorf("got %s", got)
	}
	r.hub.Reader = nil // so that reading a file again would panic
	r.commit(file("notes.txt", nil))
	if a := r.want(200, "ann", "GET /api/models?expand=safetensors", ""); !strings.Contains(a.body, want) {
		t.Errorf("the listing is %s", a.body)
	}
}

func TestAMalformedCheckpointIsRefusedAndSpoilsNoListing(t *testing.T) {
	r := newRig(t)
	for _, content := range [][]byte{
		nil, []byte("short"), []byte("\xff\xff\xff\xff\xff\xff\xff\xff{}"), []byte("\xff\xff\xff\xff\xff\xff\xff\x7f{}"), []byte("\x09\x00\x00\x00\x00\x00\x00\x00{}"),
		safetensorsFile(`[]`), safetensorsFile(`{"a":{"dtype":"F32","shape":[1]}`), safetensorsFile(`{"a":{"dtype":"F32"}}`), safetensorsFile(`{1:2}`),
		safetensorsFile(`{"a":{"dtype":"F32","shape":[-1]}}`), safetensorsFile(`{"a":{"dtype":"F32","shape":[4294967296,4294967296]}}`),
		safetensorsFile(`{"a":{"dtype":"F32","shape":[1000000]}}`),
	} {
		r.commit(file("model.safetensors", content))
		r.want(422, "ann", "GET "+model+"?expand=safetensors", "")
		if a := r.want(200, "ann", "GET /api/models?expand=safetensors", ""); strings.Contains(a.body, "safetensors") {
			t.Errorf("%.50q is listed as %s", content, a.body)
		}
	}
}

func TestConfigAndCardFieldsAreExpanded(t *testing.T) {
	r := newRig(t)
	r.commit(
		file("config.json", []byte("{\n  \"model_type\": \"mamba2\",\n  \"layers\": 4,\n  \"limit\": [\n    0.0,\n    Infinity\n  ]\n}")),
		file("tokenizer_config.json", []byte(`{"eos_token":"end","added_tokens_decoder":{}}`)),
		file("README.md", []byte("---\nmodel-index: [{name: m}]\n---\n")))
	for name, want := range map[string]string{
		"config": `{"model_type":"mamba2","tokenizer_config":{"eos_token":"end"}}`, "model-index": `[{"name":"m"}]`, "spaces": "[]",
	} {
		if got := r.field(name); got != want {
			t.Errorf("%s is %s", name, got)
		}
	}
	if a := r.want(200, "ann", "GET /api/models?config=True", ""); !strings.Contains(a.body, "mamba2") {
		t.Errorf("the listing is %s", a.body)
	}
}
