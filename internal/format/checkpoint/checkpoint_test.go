package checkpoint

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestCheckFindsMissingAndRivalWeights(t *testing.T) {
	const one, two, index = "model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors", "model.safetensors.index.json"
	const names = `{"weight_map": {"a": "` + one + `", "b": "./` + two + `"}}`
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
		{"a gap and a cut index", []string{index, one}, names[:20], "one of 2", true},
		{"a single file beside shards", []string{index, one, two, "model.safetensors"}, names, `"model.safetensors"`, false},
		{"shards of an earlier cut", []string{index, one, two, "model-00003-of-00003.safetensors"}, names, "00003", false},
	} {
		sizes := map[string]int64{}
		for _, name := range c.files {
			sizes[name] = 1
		}
		flaws, err := Check(sizes, func(string) ([]byte, error) { return []byte(c.text), nil })
		_, incomplete := FirstGap(flaws)
		if err != nil || incomplete != c.incomplete || len(flaws) != min(len(c.mentions), 1) || len(flaws) > 0 && !strings.Contains(flaws[0].Text, c.mentions) {
			t.Errorf("%s: %+v, %v", c.name, flaws, err)
		}
	}
}

func TestAnIndexThatCannotBeFetchedIsNotTakenForWhole(t *testing.T) {
	_, err := Check(map[string]int64{"pytorch_model.bin.index.json": 1}, func(string) ([]byte, error) { return nil, io.ErrUnexpectedEOF })
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatal(err)
	}
}
