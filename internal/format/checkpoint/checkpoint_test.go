package checkpoint

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"granary/internal/must"
)

func TestCheckFindsMissingAndRivalWeights(t *testing.T) {
	const one, two, index = "model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors", "model.safetensors.index.json"
	const names = `{"weight_map": {"a": "` + one + `", "b": "./` + two + `"}}`
	const pickle = "\x80\x04\x8c\x0c__0_0.distcp\x94\x8c\x0c__1_0.distcp\x94\x86."
	for _, c := range []struct {
		name       string
		files      []string
		text       string
		mentions   string // empty if there is no flaw
		incomplete bool
	}{
		{name: "no weights", files: []string{"README.md", "train-00000-of-00009.parquet"}},
		{name: "one file", files: []string{"model.safetensors"}},
		{name: "all shards", files: []string{index, one, two}, text: names},
		{name: "both formats", files: []string{index, one, two, "pytorch_model.bin", "model.fp16.safetensors"}, text: names},
		{name: "numbered from zero", files: []string{"m-0-of-2.gguf", "m-1-of-2.gguf"}},
		{name: "not an index", files: []string{index, one, two}, text: "{}"},
		{"a missing shard", []string{index, one}, names, two, true},
		{"a byte order mark", []string{index, one}, "\ufeff" + names, two, true},
		{"no shard", []string{index}, names, "and 1 more", true},
		{"a shard in another folder", []string{"a/" + index, "a/" + one, one, two}, names, "a/" + two, true},
		{"a gap and no index", []string{"q4-00002-of-00003.gguf"}, "", "one of 3", true},
		{"a cut index", []string{index, "encoder.safetensors"}, names[:20], "cut short", true},
		{name: "torch.distributed", files: []string{".metadata", "__0_0.distcp", "__1_0.distcp"}, text: pickle},
		{name: "its metadata alone", files: []string{".metadata"}, text: pickle},
		{"a rank's file is missing", []string{"a/.metadata", "a/__0_0.distcp"}, pickle, "a/__1_0.distcp", true},
		{"no metadata", []string{"__0_0.distcp", "__1_0.distcp"}, "", "no .metadata", true},
		{"cut metadata", []string{".metadata", "__0_0.distcp"}, pickle[:20], "cut short", true},
		{name: "ranks that hold a shard each", files: []string{"shard-00001-" + one, "shard-00002-" + two}},
		{"ranks that share one of two", []string{"shard-00001-" + one, "shard-00002-" + one}, "", "one of 2", true},
		{"a single file beside shards", []string{index, one, two, "model.safetensors"}, names, `"model.safetensors"`, false},
		{"shards of an earlier cut", []string{index, one, two, "model-00003-of-00003.safetensors"}, names, "00003", false},
	} {
		files := map[string]Finding{}
		for _, name := range c.files {
			files[name] = (Finding{})
			if KindOf(name).NamesShards() {
				files[name] = KindOf(name).ExamineBytes([]byte(c.text))
			}
		}
		flaws := Check(files)
		_, incomplete := FirstGap(flaws)
		if incomplete != c.incomplete || len(flaws) != min(len(c.mentions), 1) || len(flaws) > 0 && !strings.Contains(flaws[0].Text, c.mentions) {
			t.Errorf("%s: %+v", c.name, flaws)
		}
	}
}

func TestAFileThatLacksAnyOfItsEndIsCut(t *testing.T) {
	const header = `{"__metadata__":{},"w":{"dtype":"U8","shape":[4],"data_offsets":[0,4]}}`
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	must.Get(must.Get(w.Create("data.pkl")).Write([]byte("state")))
	must.Do(w.Close())
	for name, whole := range map[string][]byte{
		"model.safetensors":            append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header+"1234"...),
		"__0_0.distcp":                 archive.Bytes(),
		".metadata":                    []byte(placesInProtocol4),
		"trainer_state.json":           []byte(`{"log": [{"loss": NaN, "note": "\"}]}"}]}`),
		"optimizer.pt":                 archive.Bytes(),
		"pytorch_model.bin.index.json": []byte(`{"weight_map":{"w":"a.bin"}}`),
	} {
		for size := 4; size <= len(whole); size++ {
			if cut := KindOf(name).ExamineBytes(whole[:size]).Cut; cut != (size < len(whole)) {
				t.Errorf("with %d of its %d bytes, %s is cut: %v", size, len(whole), name, cut)
			}
		}
		if _, err := KindOf(name).Examine(bytes.NewReader(nil), int64(len(whole))); err == nil {
			t.Errorf("%s passes although it cannot be read", name)
		}
	}
}

func TestAnEmptyFileIsCutOnlyIfItsFormatIsCertain(t *testing.T) {
	for name, cut := range map[string]bool{"model.safetensors": true, "index/links.bin": false} {
		if got := KindOf(name).ExamineBytes(nil).Cut; got != cut {
			t.Errorf("an empty %s is cut: %v", name, got)
		}
	}
}
