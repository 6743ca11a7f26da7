package folder

// Loaders find weights by their names, and not by a listing of the revision. Given model.safetensors beside
// model.safetensors.index.json and its shards, transformers opens the single file, and other loaders read every shard
// that matches a pattern. So names that stand for the same thing form a family, and a file in one of the revision's
// families that is not the revision's own is a rival. A pull does not succeed while it would leave one.

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	shardNumber = regexp.MustCompile(`-\d+-of-\d+`)
	// Both patterns capture the name of some weights, and the variant that the name of their index may have.
	safetensorsName = regexp.MustCompile(`^(.+)\.safetensors(?:\.index(\.\w+)?\.json)?$`)
	pickleName      = regexp.MustCompile(`^(?:pytorch_)?(.*model.*)\.bin(?:\.index(\.\w+)?\.json)?$`)
)

// weightsMark ends the family of weights. No path has it.
const weightsMark = "\x00"

// familyOf is the same for a file and its shards, and for weights in either format and their index.
func familyOf(name string) string {
	dir, base := path.Split(name)
	base = shardNumber.ReplaceAllString(base, "")
	for _, pattern := range []*regexp.Regexp{safetensorsName, pickleName} {
		if match := pattern.FindStringSubmatch(base); match != nil {
			return dir + match[1] + match[2] + weightsMark
		}
	}
	return dir + base
}

func isWeights(family string) bool { return strings.HasSuffix(family, weightsMark) }

func isIndex(name string) bool { return path.Ext(name) == ".json" && isWeights(familyOf(name)) }

// guardedFamilies returns those of the chosen files, and those of all the revision's weights. Old weights under a
// new config.json are the wrong model, even if the filter left them out.
func guardedFamilies(rev Revision) map[string]bool {
	guarded, listed := map[string]bool{}, byPath(rev.All)
	for _, e := range rev.All {
		family, dir := familyOf(e.Path), path.Dir(e.Path)
		if isWeights(family) || rev.Filter.Takes(e.Path) {
			guarded[family] = true
		}
		// Beside a config.json, a loader tries the usual name first, whatever the revision calls its weights.
		if _, ok := listed[path.Join(dir, "config.json")]; ok && isWeights(family) {
			guarded[familyOf(path.Join(dir, "model.safetensors"))] = true
		}
	}
	return guarded
}

// rivalsIn returns the full paths of the rivals under top. It passes over the chosen files and the harmless ones.
func rivalsIn(top string, rev Revision, harmless func(name string) bool) (rivals []string) {
	guarded, chosen, dirs := guardedFamilies(rev), byPath(rev.Chosen), map[string]bool{}
	for family := range guarded {
		dirs[path.Dir(family)] = true
	}
	for _, dir := range slices.Sorted(maps.Keys(dirs)) {
		entries, _ := os.ReadDir(filepath.Join(top, dir))
		for _, e := range entries {
			name := path.Join(dir, e.Name())
			if _, ok := chosen[name]; !ok && !e.IsDir() && guarded[familyOf(name)] && !harmless(name) {
				rivals = append(rivals, filepath.Join(top, name))
			}
		}
	}
	return rivals
}

// refuse returns the error for the strangers that a pull would replace and the rivals that it would leave, if there are any.
func refuse(strangers, rivals []string) error {
	var reasons []string
	if len(strangers) > 0 {
		reasons = append(reasons, "move or delete "+some(strangers)+": the revision has other bytes there, and these are not known to be an earlier version")
	}
	if len(rivals) > 0 {
		reasons = append(reasons, "move or delete "+some(rivals)+": a loader could open that in place of the revision's files, and it is not this pull's to remove")
	}
	if len(reasons) == 0 {
		return nil
	}
	return errors.New(strings.Join(reasons, "; also ") + ". Nothing has been changed")
}

func some(names []string) string {
	const most = 10
	text := strings.Trim(fmt.Sprintf("%q", names[:min(len(names), most)]), "[]")
	if len(names) > most {
		text += fmt.Sprintf(" and %d more", len(names)-most)
	}
	return text
}
