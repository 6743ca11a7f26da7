package checkpoint

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"granary/internal/must"
)

// Retention goes by IsWhole, and a release by Check. Files that retention counts as a checkpoint must be fit to release.
func FuzzAWholeCheckpointHasNoGap(f *testing.F) {
	const index = `{"weight_map":{"a":"model-1-of-2.safetensors","b":"model-2-of-2.safetensors"}}`
	f.Add("model-1-of-2.safetensors model-2-of-2.safetensors model.safetensors.index.json", index)
	f.Add("a/model-1-of-2.safetensors a/pytorch_model.bin a/model.safetensors.index.json", "\ufeff"+index)
	f.Add("m-1-of-99999999999999999999.gguf step-1/__0_0.distcp step-1/.metadata optimizer.pt", "")
	f.Fuzz(func(t *testing.T, names, index string) {
		sizes, indexes := map[string]int64{}, map[string][]string{}
		for name := range strings.FieldsSeq(names) {
			sizes[name] = int64(len(index))
			indexes[name] = must.Get(ShardsOf(name, sizes[name], func() ([]byte, error) { return []byte(index), nil }))
		}
		flaw, found := FirstGap(must.Get(Check(sizes, func(string) ([]byte, error) { return []byte(index), nil })))
		if whole, gap := IsWhole(slices.Sorted(maps.Keys(sizes)), indexes); found && (whole || gap != flaw.Text) {
			t.Fatalf("whole is %v with the gap %q, although %s", whole, gap, flaw.Text)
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
