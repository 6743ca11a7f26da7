package retention_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/parts"
	"granary/internal/catalog/repos/trees"
)

// A push is written as the paths of its files. A path after - is deleted, and one before =N has the bytes that it had in push N.
// One that starts with hf is made by the stock client. kept has a + for each push whose first file must stay, and else a -.
func TestWhichPushesStay(t *testing.T) {
	const (
		model, adapter = "model.safetensors", "adapter_model.safetensors"
		one, two       = "model-1-of-2.safetensors", "model-2-of-2.safetensors"
		both, dcp      = one + " " + two, "__0_0.distcp __1_0.distcp .metadata"
	)
	for name, c := range map[string]struct {
		kept   string
		pushes []string
	}{
		"a file that is sent once":           {"+-++", []string{model + " tokenizer.model vae.safetensors", model, model, model}},
		"a frozen file":                      {"--++", []string{model + " tokenizer.model", model + " tokenizer.model=0", model + " tokenizer.model=0", model + " tokenizer.model=0"}},
		"a state that is named unchanged":    {"--++", []string{model + " optimizer.pt", model + " optimizer.pt=0", model + " optimizer.pt=0", model + " optimizer.pt=0"}},
		"shards that change in turn":         {"--+++", []string{both, both + "=0", two + " " + one + "=1", both + "=2", two + " " + one + "=3"}},
		"a frozen shard":                     {"--++", []string{both, both + "=0", both + "=0", both + "=0"}},
		"the optimizer stops coming":         {"++++", []string{"optimizer.pt " + model, "optimizer.pt " + model, model, model}},
		"results":                            {"-++++++", []string{model, model, model, "plot.png", "eval.npz", "eval.npz", "eval.npz"}},
		"an old result":                      {"+++++", []string{model, "eval.parquet", model, model, model}},
		"later adapters":                     {"-+++++", []string{model, model, model, adapter, adapter, adapter}},
		"earlier adapters":                   {"++++++", []string{model, adapter, adapter, model, model, model}},
		"an adapter on a base":               {"+++++", []string{"hf " + model, "hf " + model, adapter, adapter, adapter}},
		"after the stock client":             {"--++", []string{"hf " + model, "hf " + model, model, model}},
		"half a model":                       {"++-++", []string{both, both, one, one, one}},
		"resharding":                         {"++++", []string{model, model, both + " -" + model, both}},
		"two models":                         {"-+++++", []string{"a/" + model, "a/" + model, "a/" + model, "b/" + model, "b/" + model, "b/" + model}},
		"another's tokenizer":                {"++++", []string{"b/tokenizer.model a/" + model + " b/" + model, "b/tokenizer.model b/" + model, "a/" + model, "a/" + model}},
		"beside a frozen model":              {"+++", []string{"tokenizer.model " + model + " vae.safetensors", "tokenizer.model " + model, "tokenizer.model " + model}},
		"a folder for each step":             {"-++", []string{"step-1/" + model, "step-2/" + model + " -step-1", "step-3/" + model + " -step-2"}},
		"a job that resumed from before":     {"--------++", inTurn("step1 step2 step3 step2 step4 step5 step6 step7 step8 step9")},
		"bare numbers":                       {"++++", inTurn("1 2 3 4")},
		"numbers that come round again":      {"++++++++", inTurn("1 2 3 4 1 2 3 4")},
		"a renamed model":                    {"++++", []string{"a.pt", "a.pt", "b.pt -a.pt", "b.pt"}},
		"a new name each time":               {"+++", []string{"a.pt", "b.pt -a.pt", "c.pt -b.pt"}},
		"a run that went back":               {"-+++", []string{model, model, model, model + "=1"}},
		"torch.distributed":                  {"-++", []string{dcp, dcp, dcp}},
		"two files once came apart":          {"----++", []string{"hf a.pt", "hf b.pt", "a.pt b.pt", "a.pt b.pt", "a.pt b.pt", "a.pt b.pt"}},
		"pictures that change in turn":       {"----++", []string{model + " a.png b.png", model + " a.png b.png=0", model + " a.png=1 b.png", model + " a.png b.png", model + " a.png b.png", model + " a.png b.png"}},
		"resharding and back":                {"--++--++", []string{"a.pt", "a.pt", "b.pt c.pt -a.pt", "b.pt c.pt", "a.pt -b.pt -c.pt", "a.pt", "a.pt", "a.pt"}},
		"weights, and then the whole folder": {"----++++", []string{model, "optimizer.pt " + model + "=0", model, "optimizer.pt " + model + "=2", model, "optimizer.pt " + model + "=4", model, "optimizer.pt " + model + "=6"}},
		"one rank by itself":                 {"++-++", []string{"rank0.pt rank1.pt", "rank0.pt rank1.pt", "rank0.pt", "rank0.pt", "rank0.pt"}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTrained(t, 2)
			var firsts []trees.Change
			for i, push := range c.pushes {
				firsts = append(firsts, w.push(i, push))
				w.expire()
			}
			kept := ""
			for _, f := range firsts {
				kept += map[bool]string{true: "+", false: "-"}[files.IsCommitted(w.View(), w.repo, f.SHA256)]
			}
			if kept != c.kept {
				t.Errorf("of %q it kept %s, want %s", c.pushes, kept, c.kept)
			}
		})
	}
}

// inTurn pushes a model into a folder of each name, in place of the one before.
func inTurn(folders string) (pushes []string) {
	deletion := ""
	for _, folder := range strings.Fields(folders) {
		pushes, deletion = append(pushes, folder+"/model.pt"+deletion), " -"+folder
	}
	return pushes
}

func TestTagsCountPiecesBesideAFrozenFile(t *testing.T) {
	w := newTrained(t, 1)
	var states []trees.Change
	for step := range 4 {
		w.push(2*step, "model.pt frozen.pt=0")
		states = append(states, w.push(2*step+1, "optimizer.pt"))
		if step%2 == 1 {
			catalogtest.Do(w.Rig, branching.CreateRef{User: w.Admin, Repo: w.repo, Tag: true, Name: fmt.Sprint("v", step)})
		}
	}
	w.push(8, "model.pt frozen.pt=0")
	w.push(9, "optimizer.pt")
	catalogtest.Do(w.Rig, branching.CreateRef{User: w.Admin, Repo: w.repo, Tag: true, Name: "last"})
	w.expire()
	if files.IsCommitted(w.View(), w.repo, states[2].SHA256) {
		t.Error("a state stays although two later checkpoints are tagged")
	}
}

// push makes the nth commit, and returns its first file.
func (w *trained) push(n int, text string) trees.Change {
	text, stock := strings.CutPrefix(text, "hf ")
	var commit parts.Commit
	var added []trees.Change
	for _, word := range strings.Fields(text) {
		path, version, _ := strings.Cut(word, "=")
		if deleted, ok := strings.CutPrefix(path, "-"); ok {
			commit.Deleted = append(commit.Deleted, deleted)
		} else {
			added = append(added, w.Put(w.repo, path, trees.Large, fmt.Sprintf("%100s", path+cmp.Or(version, fmt.Sprint(n)))))
		}
	}
	asStock := committing.MakeCommit{User: w.Admin, Repo: w.repo, Rev: "main", Summary: "Upload", Changes: added}
	if stock {
		catalogtest.Do(w.Rig, asStock)
		return added[0]
	}
	commit.Sender = parts.Sender{Step: parts.Step{User: w.Admin, Repo: w.repo, Rev: "main", Name: fmt.Sprint(n)}, ID: parts.SenderID{1, byte(n)}}
	commit.Call = catalogtest.Do(w.Rig, parts.Send{Sender: commit.Sender, Parts: 1, Contents: parts.Contents{Summary: "Push", Changes: added}}).Call
	catalogtest.Do(w.Rig, commit)
	return added[0]
}
