package folder

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/must"
)

type files = map[string]string

// pullWith does to f what a pull does. It calls meanwhile, if that is set, where a pull fetches.
func pullWith(t *testing.T, f Folder, rev Revision, content files, meanwhile func()) (*Published, error) {
	defer f.Close()
	must.Do(f.Lock(t.Context(), func(string) {}))
	targets, err := f.Plan(t.Context(), rev)
	if err != nil {
		return nil, err
	}
	for i, target := range targets {
		there, _ := os.ReadFile(target.Final)
		targets[i].InPlace = target.InPlace && string(there) == content[target.Path]
		if !targets[i].InPlace {
			must.Do(target.Root.WriteFile(target.Draft, []byte(content[target.Path]), 0o600))
		}
	}
	if meanwhile != nil {
		meanwhile()
	}
	return f.Publish(t.Context(), rev, targets)
}

// filtered takes only the paths that match one of the patterns, if there are any.
func filtered(rev Revision, patterns ...string) Revision {
	if len(patterns) == 0 {
		return rev
	}
	rev.Filter = Filter{Excludes: func(name string) bool {
		return !slices.ContainsFunc(patterns, func(pattern string) bool { return must.Get(path.Match(pattern, name)) })
	}}
	rev.Chosen = slices.DeleteFunc(slices.Clone(rev.All), func(e hubapi.File) bool { return !rev.Filter.Takes(e.Path) })
	return rev
}

// repository is a Repository whose commits are the characters of the string, which is also its id.
type repository string

const theRepo, otherRepo repository = "01234ab", "f"

func (r repository) RepoID(context.Context, string) (string, error) { return string(r), nil }

func (r repository) HasHad(_ context.Context, commit string) (bool, error) {
	return strings.Contains(string(r), commit[:1]), nil
}

// InHistory takes each commit for the parent of the next one, except that imports made a and b before all the others.
func (r repository) InHistory(_ context.Context, commit string, candidates []string) (map[string]hubapi.Kinship, error) {
	found := map[string]hubapi.Kinship{}
	for _, c := range candidates {
		if c[0] == 'a' || c[0] == 'b' {
			found[c] = hubapi.ImportedBefore
		} else if strings.Contains(string(r), c[:1]) && c <= commit {
			found[c] = hubapi.Ancestor
		}
	}
	return found, nil
}

// Serves is true of commits 0, 4 and b alone, as if the files of the others had been purged.
func (repository) Serves(_ context.Context, commit, _, _ string) (bool, error) {
	return strings.Contains("04b", commit[:1]), nil
}

// setAsideIn returns what pulls have set aside in a work folder.
func setAsideIn(work string) files {
	all := files{}
	for _, dir := range must.Get(filepath.Glob(filepath.Join(work, "altered/*"))) {
		kept, _ := readable(dir)
		maps.Copy(all, kept)
	}
	return all
}

const localWork = bookkeeping + "/granary"

// write saves files as a user would. Their time differs from a pull's, however coarse the clock is.
func write(dir string, content files) {
	for name, text := range content {
		name = filepath.Join(dir, name)
		must.Do(os.MkdirAll(filepath.Dir(name), 0o777))
		must.Do(os.WriteFile(name, []byte(text), 0o600))
		must.Do(os.Chtimes(name, time.Time{}, time.Now().Add(time.Minute)))
	}
}

func union(sets ...files) files {
	all := files{}
	for _, set := range sets {
		maps.Copy(all, set)
	}
	return all
}

var (
	single  = files{"config.json": "c1", "model.safetensors": "w1"}
	tuned   = files{"config.json": "c1", "model.safetensors": "w2"}
	sharded = files{"config.json": "c2", "model.safetensors.index.json": "i", "model-00001-of-00002.safetensors": "s1", "model-00002-of-00002.safetensors": "s2"}
	adapter = files{"adapter_config.json": "ac", "adapter_model.safetensors": "aw"}
)

// silent is a Repository that cannot say whether it serves a file.
type silent struct {
	repository
	asked *atomic.Int32
}

func (s silent) Serves(context.Context, string, string, string) (bool, error) {
	s.asked.Add(1)
	return false, errors.New("no answer")
}

func TestAHubThatCannotAnswerIsNotAskedAboutEveryFile(t *testing.T) {
	dir, many, hub := t.TempDir(), files{}, silent{theRepo, new(atomic.Int32)}
	for i := range 3 * hashesAtOnce {
		many[fmt.Sprint("extra-", i)] = fmt.Sprint(i)
	}
	rev := commitOf("4", many)
	rev.Line = "lora"
	must.Get(pullWith(t, Local(dir, hub), rev, many, nil))
	must.Get(pullWith(t, Local(dir, hub), commitOf("2", single), single, nil))
	if kept := setAsideIn(filepath.Join(dir, localWork)); hub.asked.Load() > hashesAtOnce || !maps.Equal(kept, many) {
		t.Errorf("the hub was asked %d times, and %d files were set aside", hub.asked.Load(), len(kept))
	}
}

func TestWhatAPullMayRemoveOrReplace(t *testing.T) {
	type step func(t *testing.T, dir string)
	pulled := func(commit string, content files, patterns ...string) step {
		return func(t *testing.T, dir string) {
			must.Get(pullWith(t, Local(dir, theRepo), filtered(commitOf(commit, content), patterns...), content, nil))
		}
	}
	ofLine := func(line, commit string, content files, patterns ...string) step {
		return func(t *testing.T, dir string) {
			rev := filtered(commitOf(commit, content), patterns...)
			rev.Line = line
			must.Get(pullWith(t, Local(dir, theRepo), rev, content, nil))
		}
	}
	saved := func(content files) step { return func(_ *testing.T, dir string) { write(dir, content) } }
	downloaded := func(commit string, content files) step {
		return func(_ *testing.T, dir string) {
			write(dir, content)
			for name, text := range content {
				write(dir, files{notePath(name): fmt.Sprintf("%s\n%x\n1.0\n", strings.Repeat(commit, 40), sha256.Sum256([]byte(text)))})
			}
		}
	}
	rotted := func(_ *testing.T, dir string) {
		name := filepath.Join(dir, "model.safetensors")
		before := must.Get(os.Stat(name))
		must.Do(os.WriteFile(name, []byte("xx"), 0o600))
		must.Do(os.Chtimes(name, time.Time{}, before.ModTime()))
	}
	// An earlier release's list is as this one's, but has no lines.
	byEarlierRelease := func(content files) step { return ofLine("", "3", content) }
	ofAnotherRepo := func(t *testing.T, dir string) {
		must.Get(pullWith(t, Local(dir, otherRepo), commitOf("f", single), single, nil))
	}
	mine, edited := files{"notes.txt": "mine", "mine.safetensors": "mine"}, files{"model.safetensors": "w9"}
	others, onnx := files{"notes.txt": "n", "step-1/model.safetensors": "w0", "optimizer.pt": "o"}, files{"config.json": "c1", "model.onnx": "1"}
	slow, fast := union(single, files{"tokenizer.model": "t1"}), files{"tokenizer.json": "t0"}

	for name, test := range map[string]struct {
		before, meanwhile []step
		next              files
		patterns          []string
		keep              string // a path that the user excludes by name
		want              files  // nil if the pull must fail
		names             string // in its error
		setAside          files
	}{
		"another tokenizer":                {before: []step{saved(fast)}, next: slow, names: "tokenizer.json"},
		"a tokenizer that is kept":         {before: []step{saved(fast)}, next: slow, keep: "tokenizer.json", want: union(slow, fast)},
		"an earlier tokenizer":             {before: []step{pulled("1", union(slow, fast))}, next: slow, want: slow},
		"a tokenizer beside weights alone": {before: []step{saved(fast)}, next: single, want: union(single, fast)},
		"a reshard":                        {before: []step{pulled("1", single), saved(others)}, next: sharded, want: union(sharded, others)},
		"a reshard after a download":       {before: []step{downloaded("0", single)}, next: sharded, want: sharded},
		"a rollback or a squash":           {before: []step{pulled("3", sharded)}, next: single, want: single},
		"a restore":                        {before: []step{pulled("f", sharded)}, next: single, want: single, setAside: sharded},
		"a filtered rollback":              {before: []step{pulled("3", tuned, "*.safetensors")}, next: single, patterns: []string{"*.safetensors"}, want: files{"model.safetensors": "w1"}},
		"a rollback after a download":      {before: []step{downloaded("3", union(tuned, adapter))}, next: single, want: single, setAside: union(adapter, files{"model.safetensors": "w2"})},
		"a folder that was copied":         {before: []step{pulled("3", single), saved(single)}, next: tuned, want: tuned},
		"a copy of the revision":           {before: []step{saved(single)}, next: single, want: single},
		"rot":                              {before: []step{pulled("1", single), rotted}, next: single, want: single, setAside: files{"model.safetensors": "xx"}},
		"a rollback of another filter":     {before: []step{pulled("2", single), pulled("3", union(single, adapter), "adapter*")}, next: single, want: single},
		"another repository's adapter":     {before: []step{pulled("2", single), downloaded("f", adapter)}, next: single, want: union(single, adapter)},
		"an adapter that is left out":      {before: []step{pulled("2", single), downloaded("3", adapter)}, next: single, patterns: []string{"config*", "model*"}, want: union(single, adapter)},
		"a file outside the filter":        {before: []step{pulled("1", union(single, others))}, next: single, patterns: []string{"*.json"}, want: union(single, others)},
		"an edit that is left out":         {before: []step{pulled("1", single), saved(files{"config.json": "c9"})}, next: tuned, patterns: []string{"model*"}, want: union(tuned, files{"config.json": "c9"})},

		"weights saved over a pull's":   {before: []step{pulled("1", single), saved(edited)}, next: single, want: single, setAside: edited},
		"weights saved over a download": {before: []step{downloaded("1", single), saved(edited)}, next: tuned, want: tuned, setAside: edited},

		"an unseen edit, then an update":                {before: []step{pulled("1", single), rotted}, next: tuned, want: tuned, setAside: files{"model.safetensors": "xx"}},
		"an unseen edit, then a reshard":                {before: []step{pulled("1", single), rotted}, next: sharded, want: sharded, setAside: files{"model.safetensors": "xx"}},
		"a download from another branch":                {before: []step{pulled("2", single), downloaded("3", adapter)}, next: single, want: single, setAside: adapter},
		"a download of an earlier import":               {before: []step{downloaded("a", adapter)}, next: single, want: single, setAside: adapter},
		"an import that the hub still has":              {before: []step{downloaded("b", adapter)}, next: single, want: single},
		"a pull from another branch":                    {before: []step{pulled("2", single), ofLine("lora", "3", union(single, adapter), "adapter*")}, next: single, want: single, setAside: adapter},
		"an earlier release's pull, then a squash":      {before: []step{byEarlierRelease(union(single, adapter))}, next: sharded, want: sharded, setAside: adapter},
		"a pull of a branch that the hub still has":     {before: []step{ofLine("lora", "4", union(tuned, adapter))}, next: single, want: single},
		"a download of a branch that the hub still has": {before: []step{downloaded("4", adapter)}, next: single, want: single, setAside: adapter},
		"weights outside the filter":                    {before: []step{pulled("1", union(single, mine))}, next: single, patterns: []string{"*.json"}, keep: "mine.safetensors", want: union(single, mine)},
		"a quantization of another filter":              {before: []step{pulled("1", files{"q4.gguf": "41", "q8.gguf": "81"})}, next: files{"config.json": "c", "q4.gguf": "42", "q8.gguf": "82"}, patterns: []string{"q4*"}, want: files{"q4.gguf": "42", "q8.gguf": "81"}},
		"a pull of an older tag":                        {before: []step{ofLine("v1", "1", single)}, next: sharded, want: sharded},
		"a job's originals":                             {before: []step{saved(single), pulled("1", single), pulled("1", single)}, next: sharded, want: sharded, setAside: single},
		"a job's originals, once replaced":              {before: []step{saved(single), pulled("0", single), pulled("1", tuned)}, next: union(tuned, files{"model.safetensors": "w3"}), want: union(tuned, files{"model.safetensors": "w3"}), setAside: files{"model.safetensors": "w1"}},
		"a removed file that was put back":              {before: []step{pulled("1", union(single, adapter)), pulled("2", single), saved(adapter)}, next: single, want: union(single, adapter)},
		"an old version that was put back":              {before: []step{pulled("1", single), pulled("2", tuned), saved(files{"model.safetensors": "w1"})}, next: tuned, want: tuned, setAside: files{"model.safetensors": "w1"}},

		"noted files that the hub has lost":      {before: []step{downloaded("1", single)}, next: sharded, want: sharded, setAside: single},
		"the same, after pulls found them right": {before: []step{downloaded("1", single), pulled("1", single), pulled("1", single)}, next: sharded, want: sharded, setAside: single},
		"a download, a pull and a rollback":      {before: []step{downloaded("4", single), pulled("4", single)}, next: sharded, want: sharded},
		"a pull's files that a download noted":   {before: []step{pulled("1", single), downloaded("1", single)}, next: sharded, want: sharded},
		"steps that follow a download":           {before: []step{downloaded("0", single), pulled("1", tuned)}, next: single, want: single},

		"a reshard that is left out":         {before: []step{pulled("1", single)}, next: sharded, patterns: []string{"*.json"}, names: "model.safetensors"},
		"new weights that are left out":      {before: []step{pulled("1", single)}, next: tuned, patterns: []string{"*.json"}, names: "model.safetensors"},
		"new ONNX weights that are left out": {before: []step{pulled("1", onnx)}, next: union(onnx, files{"model.onnx": "2"}), patterns: []string{"*.json"}, names: "model.onnx"},
		"a new LoRA that is left out":        {before: []step{pulled("1", files{"pytorch_lora_weights.bin": "1"})}, next: files{"a.json": "a", "pytorch_lora_weights.bin": "2"}, patterns: []string{"*.json"}, names: "pytorch_lora_weights.bin"},
		"renamed weights that are left out":  {before: []step{pulled("1", onnx)}, next: files{"config.json": "c2", "net.onnx": "2"}, patterns: []string{"*.json"}, names: "model.onnx"},
		"edited weights of an old name":      {before: []step{downloaded("1", files{"consolidated.safetensors": "1"}), saved(files{"consolidated.safetensors": "9"})}, next: sharded, names: "consolidated.safetensors"},
		"weights that a pattern would find":  {before: []step{saved(mine)}, next: single, names: "mine.safetensors"},
		"unknown weights beside shards":      {before: []step{saved(mine)}, next: sharded, names: "mine.safetensors"},
		"the same, outside the filter":       {before: []step{saved(mine)}, next: sharded, patterns: []string{"*.json", "model-*"}, names: "mine.safetensors"},
		"unknown weights beside a pickle":    {before: []step{saved(mine)}, next: files{"config.json": "c", "pytorch_model.bin": "p"}, names: "mine.safetensors"},
		"the user's own export":              {before: []step{saved(files{"model.gguf": "g"})}, next: single, want: union(single, files{"model.gguf": "g"})},
		"the user's file":                    {before: []step{pulled("1", single), saved(mine)}, next: union(single, files{"notes.txt": "new"}), names: "notes.txt"},
		"an edit, then a reshard":            {before: []step{pulled("1", single), saved(edited)}, next: sharded, names: "model.safetensors"},
		"weights that were copied in":        {before: []step{saved(edited)}, next: sharded, names: "model.safetensors"},
		"another repository's download":      {before: []step{downloaded("f", edited)}, next: sharded, names: "model.safetensors"},
		"another repository's weights":       {before: []step{ofAnotherRepo}, next: tuned, names: "model.safetensors"},
		"weights in another format":          {before: []step{saved(edited)}, next: files{"pytorch_model.bin": "p"}, names: "model.safetensors"},
		"weights under a new name":           {before: []step{saved(edited)}, next: files{"config.json": "c", "consolidated.safetensors": "w"}, names: "model.safetensors"},
		"a dataset's old shard":              {before: []step{saved(files{"d/train-0-of-1.parquet": "1"})}, next: files{"d/train-0-of-2.parquet": "2"}, names: "d/train-0-of-1.parquet"},
		"an edit during the fetch":           {before: []step{pulled("1", single)}, meanwhile: []step{saved(edited)}, next: tuned, names: "model.safetensors"},
		"a new file during the fetch":        {meanwhile: []step{saved(edited)}, next: tuned, names: "model.safetensors"},
		"a rival during the fetch":           {meanwhile: []step{saved(edited)}, next: sharded, names: "model.safetensors"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			var before files
			take := func(steps []step) {
				for _, step := range steps {
					step(t, dir)
				}
				before, _ = readable(dir)
			}
			take(test.before)
			rev := filtered(commitOf("2", test.next), test.patterns...)
			rev.Filter.Keeps = func(name string) bool { return name == test.keep }
			_, err := pullWith(t, Local(dir, theRepo), rev, test.next, func() { take(test.meanwhile) })
			want := test.want
			if want == nil {
				want = before
			}
			if (err == nil) != (test.want != nil) || err != nil && !strings.Contains(err.Error(), filepath.Join(dir, test.names)+`"`) {
				t.Errorf("the pull gave %v", err)
			}
			if got, _ := readable(dir); !maps.Equal(got, want) {
				t.Errorf("the folder holds %v, want %v", got, want)
			}
			if setAside := setAsideIn(filepath.Join(dir, localWork)); !maps.Equal(setAside, test.setAside) {
				t.Errorf("the pull set aside %v, want %v", setAside, test.setAside)
			}
		})
	}
}

func TestAPullThatChangesNothingWritesNoList(t *testing.T) {
	dir := t.TempDir()
	pullInto(t, dir, 1, single)
	pullInto(t, dir, 2, sharded)
	list := must.Get(os.Open(filepath.Join(dir, bookkeeping, "granary/placing--"+string(theRepo)))) // so that its inode is not used again
	defer list.Close()
	pullInto(t, dir, 2, sharded)
	if !os.SameFile(must.Get(list.Stat()), must.Get(os.Stat(list.Name()))) {
		t.Error("the list was written again")
	}
}

func named(name string, rev Revision) Revision {
	rev.Name = name
	return rev
}

func TestAFilteredPullLeavesARefItsWeights(t *testing.T) {
	readme, license := files{"README.md": "r"}, files{"docs/LICENSE": "l"}
	vae, quantized := files{"vae/model.safetensors": "v1"}, files{"q4.gguf": "41", "q8.gguf": "81"}
	usual := []string{"*.json", "model*"}
	for name, test := range map[string]struct {
		first, next   files // first is single and readme unless it is set
		had, patterns []string
		damaged       string
		want          files // nil if the ref must stay
	}{
		"no filter":               {next: sharded, want: sharded},
		"the same filter":         {had: usual, patterns: usual, next: union(sharded, readme), want: sharded},
		"a wider filter":          {had: []string{"config.json"}, patterns: []string{"config*", "README.md"}, next: sharded, want: files{"config.json": "c2"}},
		"unchanged files":         {first: union(single, license), patterns: usual, next: union(sharded, license, readme), want: union(sharded, license)},
		"unchanged weights":       {patterns: []string{"README.md"}, next: union(single, files{"README.md": "2"}), want: union(single, files{"README.md": "2"})},
		"a changed file":          {patterns: usual, next: union(tuned, files{"README.md": "2"}), want: tuned},
		"a damaged file":          {damaged: "README.md", patterns: usual, next: union(tuned, readme), want: tuned},
		"a deleted file":          {patterns: usual, next: union(tuned, license), want: tuned},
		"deleted weights":         {first: union(single, vae), patterns: usual, next: union(tuned, readme), want: tuned},
		"a second format":         {first: union(single, files{"pytorch_model.bin": "1"}), patterns: usual, next: union(tuned, files{"pytorch_model.bin": "2"}), want: tuned},
		"the state of a training": {first: union(single, files{"optimizer.pt": "1"}), patterns: usual, next: union(tuned, files{"optimizer.pt": "2"}), want: tuned},

		"a narrower filter":                {patterns: []string{"config.json"}, next: tuned},
		"damaged weights":                  {damaged: "model.safetensors", patterns: []string{"config.json"}, next: single},
		"renamed weights":                  {patterns: []string{"config.json", "README.md"}, next: files{"config.json": "c", "b.gguf": "g"}},
		"a filter that a reshard defeats":  {had: []string{"*.json", "model.safetensors"}, patterns: []string{"*.json", "model.safetensors"}, next: sharded},
		"one shard of two":                 {first: sharded, patterns: []string{"*.json", "model-00001*"}, next: union(sharded, files{"model-00002-of-00002.safetensors": "s3"})},
		"one component of two":             {first: union(single, vae), patterns: usual, next: union(tuned, files{"vae/model.safetensors": "v2"})},
		"a component in another precision": {first: files{"unet/model.fp16.safetensors": "u", "vae/model.fp16.safetensors": "v"}, patterns: []string{"*/*.fp16.*"}, next: files{"unet/model.safetensors": "u2", "vae/model.fp16.safetensors": "v"}},
		"an export that has changed":       {first: union(single, files{"q4.gguf": "41"}), patterns: usual, next: union(tuned, files{"q4.gguf": "42"})},
		"a half of new shards":             {patterns: []string{"*.json", "model-00001*"}, next: sharded},
		"one quantization of two":          {first: quantized, patterns: []string{"q4*"}, next: files{"q4.gguf": "42", "q8.gguf": "82"}},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			if test.first == nil {
				test.first = union(single, readme)
			}
			first := must.Get(pullWith(t, InCache(dir, "model", "a/b"), named("prod", filtered(commitOf("1", test.first), test.had...)), test.first, nil))
			if test.damaged != "" {
				write(first.Dir, files{test.damaged: strings.ToUpper(test.first[test.damaged])})
			}
			next, err := pullWith(t, InCache(dir, "model", "a/b"), named("prod", filtered(commitOf("2", test.next), test.patterns...)), test.next, nil)
			ref := string(must.Get(os.ReadFile(first.ref)))
			if moves := test.want != nil; (err == nil) != moves || (ref[0] == '2') != moves {
				t.Fatalf("the pull gave %v, and the ref is %s", err, ref)
			}
			if err == nil {
				if got, _ := readable(next.Dir); !maps.Equal(got, test.want) {
					t.Errorf("the snapshot holds %v, want %v", got, test.want)
				}
			}
		})
	}
}

func TestAPullSparesAFileInASnapshot(t *testing.T) {
	for name, isRival := range map[string]bool{"model.safetensors": true, "config.json": false} {
		dir, rev := t.TempDir(), named("prod", commitOf("1", sharded))
		snapshot, mine := filepath.Join(dir, "models--a--b", snapshotOf(rev.Commit)), files{name: "mine"}
		write(snapshot, mine)
		_, err := pullWith(t, InCache(dir, "model", "a/b"), rev, sharded, nil)
		got, _ := readable(snapshot)
		kept := setAsideIn(filepath.Join(dir, "models--a--b", cacheWork))
		refused := err != nil && strings.Contains(err.Error(), name) && maps.Equal(got, mine)
		repaired := err == nil && maps.Equal(got, sharded) && maps.Equal(kept, mine)
		if refused != isRival || repaired == isRival {
			t.Errorf("the pull gave %v, left %v, and set aside %v", err, got, kept)
		}
	}
}

func TestARefDoesNotMoveToABlobThatWasDeletedMeanwhile(t *testing.T) {
	dir := t.TempDir()
	first := must.Get(pullWith(t, InCache(dir, "model", "a/b"), named("prod", commitOf("1", single)), single, nil))
	_, err := pullWith(t, InCache(dir, "model", "a/b"), named("prod", commitOf("2", tuned)), tuned, func() {
		must.Do(os.Remove(must.Get(filepath.EvalSymlinks(filepath.Join(first.Dir, "config.json")))))
	})
	if ref := must.Get(os.ReadFile(first.ref)); !Disturbed(err) || string(ref) != first.commit || first.Check() == nil {
		t.Errorf("the pull gave %v, the ref is %s, and a check gives %v", err, ref, first.Check())
	}
}

func TestAPinLastsUntilAPullFindsItIdle(t *testing.T) {
	dir := t.TempDir()
	pull := func(name string, rev Revision) *Published {
		return must.Get(pullWith(t, InCache(dir, "model", "a/b"), named(name, rev), single, nil))
	}
	first, second := commitOf("1", single), commitOf("2", single)
	expect := func(want ...string) {
		t.Helper()
		refs, _ := readable(filepath.Join(dir, "models--a--b/refs"))
		if got := slices.Sorted(maps.Keys(refs)); !slices.Equal(got, want) {
			t.Errorf("the refs are %q, want %q", got, want)
		}
	}
	pinned := pull(first.Commit, first)
	pull("main", second)
	expect(".granary/"+first.Commit, "main")
	pinned.Release()
	expect(".granary/"+first.Commit, "main")
	pull("main", second)
	expect("main")
}

func TestAPullThatRanOutMustFindAllTheRoomThatItNeeded(t *testing.T) {
	rev, f := commitOf("1", single), Local(t.TempDir(), theRepo)
	defer f.Close()
	must.Do(f.Lock(t.Context(), func(string) {}))
	targets := must.Get(f.Plan(t.Context(), rev))
	must.Get(f.CheckRoom(rev, targets, 0))
	f.RecordFullDisk(rev, append(targets, Target{Root: targets[0].Root, File: hubapi.File{Size: 1 << 60}})) // a file that turned out to be damaged
	if _, err := f.CheckRoom(rev, targets, 0); err == nil {
		t.Error("the same commit may be fetched again")
	}
	must.Get(f.CheckRoom(commitOf("2", single), targets, 0))
}
