package checkpoint

import (
	"strings"
	"testing"
)

func TestOutdatedNamesOnlyOldWeightsThatALoaderWouldUse(t *testing.T) {
	const single, bin, one, two = "model.safetensors", "pytorch_model.bin", "model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"
	const adapter, config = "adapter_model.safetensors", "adapter_config.json"
	const converted = "converted/"
	old, served, fresh := Age{1, false, 0}, Age{1, true, 0}, Age{2, false, 0}
	for name, c := range map[string]struct {
		files  map[string]Age
		blames string
	}{
		"shards over a single file":          {map[string]Age{single: old, one: fresh, two: old}, single},
		"a single file over shards":          {map[string]Age{single: fresh, one: old, two: old}, one},
		"both in one commit":                 {map[string]Age{single: old, one: old, two: old}, ""},
		"one shard changes":                  {map[string]Age{one: served, two: fresh}, ""},
		"another folder":                     {map[string]Age{"a/" + single: old, one: fresh, two: fresh}, ""},
		"another variant":                    {map[string]Age{"model.fp16.safetensors": old, single: fresh}, "fp16"},
		"shards with a longer name":          {map[string]Age{single: old, single + "-00001-of-00001.safetensors": fresh}, single},
		"two sets of shards":                 {map[string]Age{one: old, two: old, "model-00001-of-00001.safetensors": fresh}, one},
		"two sets of another format":         {map[string]Age{"m-1-of-2.gguf": old, "m-2-of-2.gguf": old, "m-1-of-1.gguf": fresh}, "m-1-of-2"},
		"consolidated weights":               {map[string]Age{"consolidated.safetensors": old, one: fresh, two: fresh}, "consolidated"},
		"servers have those too":             {map[string]Age{"consolidated.safetensors": served, single: {2, true, 0}}, ""},
		"a frozen file that was named":       {map[string]Age{"named.safetensors": old, single: fresh}, ""},
		"torch.distributed over a model":     {map[string]Age{single: old, "__0_0.distcp": fresh}, single},
		"its ranks one by one":               {map[string]Age{"__0_0.distcp": old, "__1_0.distcp": fresh}, ""},
		"an archive over another":            {map[string]Age{"model.pt": old, "model_final.pt": fresh}, "model.pt"},
		"an archive that was named":          {map[string]Age{"named.pt": old, "model.pt": fresh}, ""},
		"an archive as an export":            {map[string]Age{single: old, "traced.pt": fresh}, ""},
		"archives of ranks one by one":       {map[string]Age{"consolidated.00.pth": old, "consolidated.01.pth": fresh}, ""},
		"a state and an adapter as archives": {map[string]Age{"model.pt": old, "optimizer.pt": fresh, "lora.pt": fresh}, ""},
		"an export":                          {map[string]Age{single: old, "model.onnx": fresh}, ""},
		"an earlier model's export":          {map[string]Age{"model.onnx": old, single: fresh}, "onnx"},
		"quantizations one by one":           {map[string]Age{"q4.gguf": old, "q8.gguf": fresh}, ""},
		"a trainer's state":                  {map[string]Age{"optimizer.pt": old, "training_args.bin": old, single: fresh}, ""},
		"a conversion to safetensors":        {map[string]Age{bin: served, single: fresh}, ""},
		"both formats, file by file":         {map[string]Age{converted + single: old, converted + bin: fresh}, ""},
		"a conversion of what is served":     {map[string]Age{converted + single: served, converted + bin: fresh}, ""},
		"shared layers":                      {map[string]Age{"config.json": old, single: old, bin: fresh}, ""},
		"layers that a new config repeats":   {map[string]Age{"config.json": fresh, single: old, bin: fresh}, single},
		"another folder's config":            {map[string]Age{"config.json": old, "a/" + single: old, "a/" + bin: fresh}, single},
		"a tuned model over its base":        {map[string]Age{single: old, bin: fresh}, single},
		"servers have both":                  {map[string]Age{single: served, bin: {2, true, 0}}, ""},
		"servers have only the newer":        {map[string]Age{single: old, bin: {2, true, 0}}, single},
		"only the other format is new":       {map[string]Age{single: served, bin: fresh}, single},
		"an earlier run's adapter":           {map[string]Age{config: old, adapter: old, single: fresh}, adapter},
		"an adapter after its base":          {map[string]Age{config: old, adapter: fresh, single: old}, ""},
		"an adapter that no loader looks at": {map[string]Age{adapter: old, single: fresh}, ""},
		"one upload in two commits":          {map[string]Age{config: old, adapter: {1, false, 7}, single: {2, false, 7}, bin: {3, false, 7}}, ""},
		"two such uploads":                   {map[string]Age{config: old, adapter: {1, false, 7}, single: {2, false, 8}}, adapter},
		"a later push changes a shard":       {map[string]Age{single: {1, false, 7}, one: {3, false, 0}, two: {2, false, 7}}, single},
		"a head beside an adapter":           {map[string]Age{config: old, adapter: old, "head.safetensors": fresh}, ""},
	} {
		got, _ := Outdated(c.files, func(safetensors, _ []string, configured bool) (bool, error) {
			return strings.HasPrefix(safetensors[0], converted) || configured, nil
		}, func(_ Age, name string) (bool, error) { return strings.Contains(name, "named"), nil })
		if blamed, _, _ := strings.Cut(got, "the newer"); (got == "") != (c.blames == "") || !strings.Contains(blamed, c.blames) {
			t.Errorf("%s: %q", name, got)
		}
	}
}
