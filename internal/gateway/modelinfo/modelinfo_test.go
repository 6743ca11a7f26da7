package modelinfo_test

import (
	"encoding/binary"
	"encoding/json"
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

func safetensorsFile(header string) []byte {
	return append(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...), make([]byte, 5000)...)
}

func field(r *hubtest.Hub, name string) string {
	r.T.Helper()
	return string(hubtest.Decode[map[string]json.RawMessage](r.Want(200, "ann", "GET "+hubtest.Model+"?expand="+name, ""))[name])
}

func TestParametersAreCountedByDtype(t *testing.T) {
	r := hubtest.New(t)
	if got := field(r, "safetensors"); got != "" {
		t.Errorf("an empty repository has %s", got)
	}
	r.CommitLines(
		hubtest.File("model.safetensors.index.json", []byte(`{"metadata":{},"weight_map":{"a":"1.safetensors","b":"1.safetensors","c":"2.safetensors"}}`)),
		hubtest.File("1.safetensors", safetensorsFile(`{"__metadata__":{"format":"pt"},"a":{"dtype":"BF16","shape":[20,30]}, "b" : {"dtype":"F32","shape":[]}}  `)),
		hubtest.File("stray.safetensors", safetensorsFile(`{"x":{"dtype":"F32","shape":[9]}}`)))
	r.Want(422, "ann", "GET "+hubtest.Model+"?expand=safetensors", "") // a part is missing
	r.PutLarge("main", "2.safetensors", r.Upload(string(safetensorsFile(`{"c":{"dtype":"BF16","shape":[7]},"d":{"dtype":"I8","shape":[0,4]}}`))))
	const want = `{"parameters":{"BF16":607,"F32":1,"I8":0},"total":608,`
	if got := field(r, "safetensors"); !strings.HasPrefix(got, want) {
		t.Errorf("got %s", got)
	}
	r.Server.Reader = nil // so that reading a file again would panic
	r.CommitLines(hubtest.File("notes.txt", nil))
	if a := r.Want(200, "ann", "GET /api/models?expand=safetensors", ""); !strings.Contains(a.Body, want) {
		t.Errorf("the listing is %s", a.Body)
	}
}

func TestAnIndexMayStartWithAByteOrderMark(t *testing.T) {
	r := hubtest.New(t)
	r.CommitLines(
		hubtest.File("model.safetensors.index.json", []byte("\ufeff"+`{"weight_map":{"a":"1.safetensors"}}`)),
		hubtest.File("1.safetensors", safetensorsFile(`{"a":{"dtype":"F32","shape":[9]}}`)))
	if got := field(r, "safetensors"); !strings.Contains(got, `"total":9,`) {
		t.Errorf("got %s", got)
	}
}

func TestAMalformedCheckpointIsRefusedAndSpoilsNoListing(t *testing.T) {
	r := hubtest.New(t)
	for _, content := range [][]byte{
		nil, []byte("short"), []byte("\xff\xff\xff\xff\xff\xff\xff\xff{}"), []byte("\xff\xff\xff\xff\xff\xff\xff\x7f{}"), []byte("\x09\x00\x00\x00\x00\x00\x00\x00{}"),
		safetensorsFile(`[]`), safetensorsFile(`{"a":{"dtype":"F32","shape":[1]}`), safetensorsFile(`{"a":{"dtype":"F32"}}`), safetensorsFile(`{1:2}`),
		safetensorsFile(`{"a":{"dtype":"F32","shape":[-1]}}`), safetensorsFile(`{"a":{"dtype":"F32","shape":[4294967296,4294967296]}}`),
		safetensorsFile(`{"a":{"dtype":"F32","shape":[1000000]}}`),
	} {
		r.CommitLines(hubtest.File("model.safetensors", content))
		r.Want(422, "ann", "GET "+hubtest.Model+"?expand=safetensors", "")
		if a := r.Want(200, "ann", "GET /api/models?expand=safetensors", ""); strings.Contains(a.Body, "safetensors") {
			t.Errorf("%.50q is listed as %s", content, a.Body)
		}
	}
}

func TestConfigAndCardFieldsAreExpanded(t *testing.T) {
	r := hubtest.New(t)
	r.CommitLines(
		hubtest.File("config.json", []byte("{\n  \"model_type\": \"mamba2\",\n  \"layers\": 4,\n  \"limit\": [\n    0.0,\n    Infinity\n  ]\n}")),
		hubtest.File("tokenizer_config.json", []byte(`{"eos_token":"end","added_tokens_decoder":{}}`)),
		hubtest.File("README.md", []byte("---\nmodel-index: [{name: m}]\n---\n")))
	for name, want := range map[string]string{
		"config": `{"model_type":"mamba2","tokenizer_config":{"eos_token":"end"}}`, "model-index": `[{"name":"m"}]`, "spaces": "[]",
	} {
		if got := field(r, name); got != want {
			t.Errorf("%s is %s", name, got)
		}
	}
	if a := r.Want(200, "ann", "GET /api/models?config=True", ""); !strings.Contains(a.Body, "mamba2") {
		t.Errorf("the listing is %s", a.Body)
	}
}

func TestAConfigThatAClientCannotDecodeIsLeftOutOfListings(t *testing.T) {
	r := hubtest.New(t)
	for _, value := range []string{"\"caf\xe9\"", strings.Repeat("[", 9999) + strings.Repeat("]", 9999), strings.Repeat("9", 5000)} {
		r.CommitLines(hubtest.File("config.json", []byte(`{"auto_map":`+value+"}")))
		r.Want(422, "ann", "GET "+hubtest.Model+"?expand=config", "")
		if a := r.Want(200, "ann", "GET /api/models?config=True", ""); strings.Contains(a.Body, "auto_map") {
			t.Errorf("%.10q is listed", value)
		}
	}
}

func TestPythonsNumbersAreReadAnywhereOutsideStrings(t *testing.T) {
	r := hubtest.New(t)
	r.CommitLines(hubtest.File("config.json", []byte(`{"a-b": [0.0, Infinity], "auto_map": [NaN,-Infinity, "\\", "\" NaN"], "model_type": "Infinity"}`)))
	if got, want := field(r, "config"), `{"auto_map":[null,null,"\\","\" NaN"],"model_type":"Infinity"}`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
