package checkpoint

import (
	"strings"
	"testing"
)

const converted = "converted/"

// byNames is a Revision whose files are what their names say. All have replaced the same version.
type byNames struct{ replaced Age }

func (byNames) Converted(safetensors, _ []string, configured bool) (bool, error) {
	return strings.HasPrefix(safetensors[0], converted) || configured, nil
}

func (byNames) Named(_ Age, name string) (bool, error) { return strings.Contains(name, "named"), nil }
func (r byNames) Replaced(string) (Age, error)         { return r.replaced, nil }

func (byNames) IsProgram(name string) (bool, error) { return strings.Contains(name, "traced"), nil }

func (byNames) IsTrainingState(name string) (bool, error) { return strings.Contains(name, "adam"), nil }

func (byNames) Tensors(name string) ([]string, error) {
	if strings.Contains(name, "peft") {
		return []string{"embed.weight", "q.lora_A.weight", "q.lora_B.weight"}, nil
	} else if IsSafetensors(name) {
		return []string{"embed.weight", "q.weight", "adapter.weight"}, nil
	}
	return nil, nil
}

func TestARanksFileIsLeftOverIfItHasMissedAStep(t *testing.T) {
	for name, c := range map[string]struct {
		replaced, other Age
		size            int64
		isLeftOver      bool
	}{
		"the ranks' first step":            {Age{}, Age{1, false, 0, 50}, 50, true},
		"ranks push apart":                 {Age{1, false, 0, 50}, Age{2, false, 0, 50}, 50, false},
		"and have grown":                   {Age{1, false, 0, 50}, Age{2, false, 0, 99}, 99, false},
		"stages of different sizes":        {Age{1, false, 0, 99}, Age{2, false, 0, 50}, 99, false},
		"they were one push before":        {Age{1, false, 0, 50}, Age{1, false, 0, 50}, 50, true},
		"that took several commits":        {Age{1, false, 7, 50}, Age{2, false, 7, 50}, 50, true},
		"a rank has pushed twice since":    {Age{2, false, 0, 50}, Age{1, false, 0, 50}, 50, true},
		"two that pushed apart are joined": {Age{1, false, 0, 50}, Age{2, false, 0, 50}, 100, true},
	} {
		got, _ := Outdated(map[string]Age{"consolidated.00.pth": {3, false, 0, c.size}, "consolidated.01.pth": c.other}, byNames{c.replaced})
		if strings.Contains(got, "consolidated.01.pth") != c.isLeftOver {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func TestOutdatedNamesOnlyOldWeightsThatALoaderWouldUse(t *testing.T) {
	const single, bin, one, two = "model.safetensors", "pytorch_model.bin", "model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"
	const adapter, config = "adapter_model.safetensors", "adapter_config.json"
	sized := func(a Age, size int64) Age { return Age{a.Written, a.Served, a.Upload, size} }
	old, served, fresh := Age{1, false, 0, 0}, Age{1, true, 0, 0}, Age{2, false, 0, 0}
	for name, c := range map[string]struct {
		files  map[string]Age
		blames string
	}{
		"shards over a single file":             {map[string]Age{single: old, one: fresh, two: old}, single},
		"a single file over shards":             {map[string]Age{single: fresh, one: old, two: old}, one},
		"both in one commit":                    {map[string]Age{single: old, one: old, two: old}, ""},
		"one shard changes":                     {map[string]Age{one: served, two: fresh}, ""},
		"another folder":                        {map[string]Age{"a/" + single: old, one: fresh, two: fresh}, ""},
		"another variant":                       {map[string]Age{"model.fp16.safetensors": old, single: fresh}, "fp16"},
		"shards with a longer name":             {map[string]Age{single: old, single + "-00001-of-00001.safetensors": fresh}, single},
		"two sets of shards":                    {map[string]Age{one: old, two: old, "model-00001-of-00001.safetensors": fresh}, one},
		"two sets of another format":            {map[string]Age{"m-1-of-2.gguf": old, "m-2-of-2.gguf": old, "m-1-of-1.gguf": fresh}, "m-1-of-2"},
		"consolidated weights":                  {map[string]Age{"consolidated.safetensors": old, one: fresh, two: fresh}, "consolidated"},
		"servers have those too":                {map[string]Age{"consolidated.safetensors": served, single: {2, true, 0, 0}}, ""},
		"a frozen file that was named":          {map[string]Age{"named.safetensors": old, single: fresh}, ""},
		"torch.distributed over a model":        {map[string]Age{single: old, "__0_0.distcp": fresh}, single},
		"its ranks one by one":                  {map[string]Age{"__0_0.distcp": old, "__1_0.distcp": fresh}, ""},
		"an archive over another":               {map[string]Age{"model.pt": old, "model_final.pt": fresh}, "model.pt"},
		"an archive that was named":             {map[string]Age{"named.pt": old, "model.pt": fresh}, ""},
		"an archive as an export":               {map[string]Age{single: old, "traced.pt": fresh}, ""},
		"a merged model":                        {map[string]Age{single: sized(old, 900), "lora-merged.safetensors": sized(fresh, 900)}, single},
		"the same, quantized":                   {map[string]Age{single: sized(old, 900), "lora-merged.safetensors": sized(fresh, 120)}, single},
		"the same, beside a stale config":       {map[string]Age{config: old, single: sized(old, 900), "adapter-merged.safetensors": sized(fresh, 900)}, single},
		"the same, in a format that hides it":   {map[string]Age{"model.pt": sized(old, 900), "lora-merged.pt": sized(fresh, 900)}, "model.pt"},
		"an earlier merged model":               {map[string]Age{"lora-merged.safetensors": sized(old, 900), single: sized(fresh, 900)}, "lora-merged"},
		"two merged models":                     {map[string]Age{"lora-merged-a.safetensors": sized(old, 900), "lora-merged-b.safetensors": sized(fresh, 900)}, "merged-a"},
		"a small adapter with any tensors":      {map[string]Age{single: sized(old, 900), "ip-adapter.safetensors": sized(fresh, 20)}, ""},
		"a large adapter":                       {map[string]Age{single: sized(old, 900), "lora-peft.safetensors": sized(fresh, 700)}, ""},
		"one that is not called so":             {map[string]Age{single: sized(old, 900), "style-peft.safetensors": sized(fresh, 20)}, ""},
		"adapters one by one":                   {map[string]Age{"a-peft.safetensors": sized(old, 20), "b-peft.safetensors": sized(fresh, 20)}, ""},
		"the same, in a format that hides them": {map[string]Age{"lora_best.pt": sized(old, 20), "lora_last.pt": sized(fresh, 20)}, ""},
		"an adapter hides no leftover":          {map[string]Age{"m.safetensors": old, single: fresh, "lora-peft.safetensors": {3, false, 0, 0}}, "m.safetensors"},
		"archives of ranks one by one":          {map[string]Age{"consolidated.00.pth": old, "consolidated.01.pth": fresh}, "consolidated.00"},
		"numbered steps":                        {map[string]Age{"model_100.pt": served, "model_200.pt": fresh}, "model_100"},
		"an archive over safetensors":           {map[string]Age{single: served, "model.pt": fresh}, single},
		"an archive over a .bin":                {map[string]Age{bin: old, "last.ckpt": fresh}, bin},
		"an export hides no such archive":       {map[string]Age{single: old, "last.ckpt": fresh, "traced.pt": {3, false, 0, 0}}, single},
		"an archive of the same model":          {map[string]Age{converted + single: old, converted + "model.pt": fresh}, ""},
		"a state by its bytes":                  {map[string]Age{single: old, "last.pt": old, "adam.pt": fresh}, ""},
		"an earlier one":                        {map[string]Age{"adam.pt": old, single: fresh}, ""},
		"a state hides no such archive":         {map[string]Age{single: old, "last.ckpt": fresh, "adam.pt": {3, false, 0, 0}}, single},
		"a small archive":                       {map[string]Age{single: sized(old, 900), "value_head.pt": sized(fresh, 20)}, ""},
		"a state and an adapter as archives":    {map[string]Age{"model.pt": sized(old, 900), "optimizer.pt": fresh, "lora.pt": sized(fresh, 20)}, ""},
		"an export":                             {map[string]Age{single: old, "model.onnx": fresh}, ""},
		"an earlier model's export":             {map[string]Age{"model.onnx": old, single: fresh}, "onnx"},
		"quantizations one by one":              {map[string]Age{"q4.gguf": old, "q8.gguf": fresh}, ""},
		"a trainer's state":                     {map[string]Age{"optimizer.pt": old, "training_args.bin": old, single: fresh}, ""},
		"a conversion to safetensors":           {map[string]Age{bin: served, single: fresh}, ""},
		"both formats, file by file":            {map[string]Age{converted + single: old, converted + bin: fresh}, ""},
		"a conversion of what is served":        {map[string]Age{converted + single: served, converted + bin: fresh}, ""},
		"shared layers":                         {map[string]Age{"config.json": old, single: old, bin: fresh}, ""},
		"layers that a new config repeats":      {map[string]Age{"config.json": fresh, single: old, bin: fresh}, single},
		"another folder's config":               {map[string]Age{"config.json": old, "a/" + single: old, "a/" + bin: fresh}, single},
		"a tuned model over its base":           {map[string]Age{single: old, bin: fresh}, single},
		"servers have both":                     {map[string]Age{single: served, bin: {2, true, 0, 0}}, ""},
		"servers have only the newer":           {map[string]Age{single: old, bin: {2, true, 0, 0}}, single},
		"only the other format is new":          {map[string]Age{single: served, bin: fresh}, single},
		"an earlier run's adapter":              {map[string]Age{config: old, adapter: old, single: fresh}, adapter},
		"an adapter after its base":             {map[string]Age{config: old, adapter: fresh, single: old}, ""},
		"an adapter that no loader looks at":    {map[string]Age{adapter: old, single: fresh}, ""},
		"one upload in two commits":             {map[string]Age{config: old, adapter: {1, false, 7, 0}, single: {2, false, 7, 0}, bin: {3, false, 7, 0}}, ""},
		"two such uploads":                      {map[string]Age{config: old, adapter: {1, false, 7, 0}, single: {2, false, 8, 0}}, adapter},
		"a later push changes a shard":          {map[string]Age{single: {1, false, 7, 0}, one: {3, false, 0, 0}, two: {2, false, 7, 0}}, single},
		"a head beside an adapter":              {map[string]Age{config: old, adapter: old, "head.safetensors": fresh}, ""},
	} {
		got, _ := Outdated(c.files, byNames{})
		if blamed, _, _ := strings.Cut(got, "the newer"); (got == "") != (c.blames == "") || !strings.Contains(blamed, c.blames) {
			t.Errorf("%s: %q", name, got)
		}
	}
}
