package folder

// Loaders find weights by their file names, without consulting a list of the revision's files. If model.safetensors
// lies beside model.safetensors.index.json and the numbered files that it names, transformers opens the single file,
// and other loaders read every file that matches a pattern. A leftover file can thus make a loader open the wrong
// model.
//
// A file that is in one of the revision's families (see checkpoint.Family), but is not the revision's own, is called a rival. So
// are some weights of any name beside a model's config.json, and a tokenizer.json beside the revision's own tokenizer. A pull fails
// if it would leave a rival in the folder.

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"granary/internal/format/checkpoint"
)

// guard says where a revision allows no rival.
type guard struct {
	// families has those of the chosen files, and those of all the revision's weights. Weights count even if the filter
	// leaves them out, because old weights beside a new config.json are the wrong model.
	families map[string]bool
	// models has the folders in which the revision has a config.json and weights.
	models map[string]bool
	// globbed has patterns such as "dir/*.safetensors" for those of them whose weights are in a usual format. Some loaders read
	// every file that matches, even if there is an index, and they try safetensors first.
	globbed map[string]bool
	// tokenizers has a tokenizer.json for each folder to which the pull brings a tokenizer. Loaders prefer that file to the others.
	tokenizers map[string]bool
}

// tokenizerFiles has the names of the files by which a revision has a tokenizer without a tokenizer.json.
var tokenizerFiles = []string{"tokenizer_config.json", "tokenizer.model", "vocab.json", "vocab.txt"}

func guardOf(rev Revision) guard {
	g, listed := guard{map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}}, byPath(rev.All)
	configured := map[string]bool{} // the folders to which the pull brings a JSON file
	for _, e := range rev.Chosen {
		configured[path.Dir(e.Path)] = configured[path.Dir(e.Path)] || path.Ext(e.Path) == ".json"
		if !rev.Dataset && slices.Contains(tokenizerFiles, path.Base(e.Path)) {
			g.tokenizers[path.Join(path.Dir(e.Path), "tokenizer.json")] = true
		}
	}
	for _, e := range rev.All {
		format, dir := checkpoint.Format(e.Path), path.Dir(e.Path)
		// A dataset's .npz, .h5 or .bin files are its rows, and a pull may update just some of those.
		counts := format != "" && (!rev.Dataset || path.Ext(e.Path) == ".safetensors")
		// A file such as a GGUF quantization stands by itself, unless the pull brings settings that go with it.
		if format != checkpoint.UsualFormat && !configured[dir] && !configured["."] {
			counts = false
		}
		if counts || rev.Filter.Takes(e.Path) {
			g.families[checkpoint.Family(e.Path)] = true
		}
		if _, ok := listed[path.Join(dir, "config.json")]; ok && counts {
			g.models[dir] = true
			// A loader tries the usual name first, whatever the revision calls its weights.
			g.families[checkpoint.Family(path.Join(dir, "model.safetensors"))] = true
			if format == checkpoint.UsualFormat {
				g.globbed[globOf(e.Path)], g.globbed[path.Join(dir, "*.safetensors")] = true, true
			}
		}
	}
	return g
}

// covers reports whether a file of this name is a rival unless it is the revision's own, wherever it came from.
func (g guard) covers(name string) bool {
	return g.families[checkpoint.Family(name)] || g.globbed[globOf(name)] && g.coversOld(name)
}

func globOf(name string) string { return path.Join(path.Dir(name), "*"+path.Ext(name)) }

// coversOld reports whether a file of this name is a rival if it came from another commit of the repository.
func (g guard) coversOld(name string) bool {
	return g.models[path.Dir(name)] && checkpoint.IsWeights(name) && !checkpoint.IsAdapter(name)
}

// rivalsIn returns the full paths of the rivals under the folder top. Chosen files are not rivals, nor are those for
// which harmless is true. Nor is a file of an unrelated name that the filter leaves out, if the revision's own weights
// will be beside it. If a loader's pattern finds that file, the user must have named it, as one does to keep an adapter.
// old has further names that count: see guard.coversOld.
func rivalsIn(top string, rev Revision, old map[string]bool, harmless func(name string) bool) (rivals []string) {
	g, chosen, dirs := guardOf(rev), byPath(rev.Chosen), map[string]bool{}
	for family := range g.families {
		dirs[path.Dir(family)] = true
	}
	hasWeights := map[string]bool{}
	for _, e := range rev.All {
		if dir := path.Dir(e.Path); g.models[dir] && checkpoint.IsWeights(e.Path) {
			_, err := os.Stat(filepath.Join(top, e.Path))
			hasWeights[dir] = hasWeights[dir] || err == nil || rev.Filter.Takes(e.Path)
		}
	}
	for _, dir := range slices.Sorted(maps.Keys(dirs)) {
		entries, _ := os.ReadDir(filepath.Join(top, dir))
		for _, e := range entries {
			name := path.Join(dir, e.Name())
			isSpared := rev.Filter.keeps(name) || !rev.Filter.Takes(name) && !g.covers(name)
			if !g.families[checkpoint.Family(name)] && isSpared && hasWeights[dir] {
				continue
			}
			isTokenizer := g.tokenizers[name] && !rev.Filter.keeps(name)
			if _, ok := chosen[name]; !ok && !e.IsDir() && (g.covers(name) || old[name] || isTokenizer) && !harmless(name) {
				rivals = append(rivals, filepath.Join(top, name))
			}
		}
	}
	return rivals
}

// refuse returns an error that names the unknown files which a pull would replace and the rivals which it would leave,
// or nil if there are none.
func refuse(unknownFiles, rivals []string) error {
	var reasons []string
	if len(unknownFiles) > 0 {
		reasons = append(reasons, "move or delete "+quoteSome(unknownFiles)+": the revision has other bytes there, and these are not known to be an earlier version")
	}
	if len(rivals) > 0 {
		reasons = append(reasons, "move or delete "+quoteSome(rivals)+": a loader could open that in place of the revision's files, and it is not this pull's to remove")
	}
	if len(reasons) == 0 {
		return nil
	}
	return errors.New(strings.Join(reasons, "; also ") + ". Nothing has been changed")
}

func quoteSome(names []string) string {
	const most = 10
	text := strings.Trim(fmt.Sprintf("%q", names[:min(len(names), most)]), "[]")
	if len(names) > most {
		text += fmt.Sprintf(" and %d more", len(names)-most)
	}
	return text
}
