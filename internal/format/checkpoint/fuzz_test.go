package checkpoint

import (
	"slices"
	"strings"
	"testing"
)

func FuzzEachFlawNamesAFileThatExists(f *testing.F) {
	const index = `{"weight_map":{"a":"model-1-of-2.safetensors","b":"model-2-of-2.safetensors"}}`
	f.Add("model-1-of-2.safetensors model-2-of-2.safetensors model.safetensors.index.json", index)
	f.Add("a/model-1-of-2.safetensors a/pytorch_model.bin a/model.safetensors.index.json", "\ufeff"+index)
	f.Add("m-1-of-99999999999999999999.gguf step-1/__0_0.distcp step-1/.metadata optimizer.pt", "")
	f.Fuzz(func(t *testing.T, names, index string) {
		files := map[string]Finding{}
		for name := range strings.FieldsSeq(names) {
			files[name] = KindOf(name).ExamineBytes([]byte(index))
		}
		for _, flaw := range Check(files) {
			if _, exists := files[flaw.Path]; !exists || !Concerns(flaw.Path) {
				t.Fatalf("%+v", flaw)
			}
		}
	})
}

func FuzzSplitStepTakesOnlyNumbers(f *testing.F) {
	for _, name := range []string{"epoch=1-step=200.ckpt", "checkpoint-500/model.safetensors", "run/99999999999999999999/a"} {
		f.Add(name)
	}
	words := func(name string) []string {
		return strings.FieldsFunc(name, func(r rune) bool { return strings.ContainsRune("\x000123456789", r) })
	}
	f.Fuzz(func(t *testing.T, name string) {
		step, rest := SplitStep(name)
		if len(step) != strings.Count(rest, "\x00")-strings.Count(name, "\x00") || !slices.Equal(words(rest), words(name)) {
			t.Fatalf("it is split into %v and %q", step, rest)
		}
	})
}
