package folder

// Loaders find weights by their file names, without consulting a list of the revision's files. If model.safetensors
// lies beside model.safetensors.index.json and the numbered files that it names, transformers opens the single file,
// and other loaders read every file that matches a pattern. A leftover file can thus make a loader open the wrong
// model.
//
// File names that a loader takes for the same thing are called a family. A file that is in one of the revision's
// families, but is not the revision's own, is called a rival. A pull fails if it would leave a rival in the folder.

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

// weightsSuffix ends the name of each family of weights. No path can contain it, so such a name is never that of
// another family.
const weightsSuffix = "\x00"

// familyOf returns the name of a file's family. A file and its numbered forms, such as
// model-00001-of-00002.safetensors, are one family, and so are weights in either format and their index.
func familyOf(name string) string {
	dir, base := path.Split(name)
	base = shardNumber.ReplaceAllString(base, "")
	for _, pattern := range []*regexp.Regexp{safetensorsName, pickleName} {
		if match := pattern.FindStringSubmatch(base); match != nil {
			return dir + match[1] + match[2] + weightsSuffix
		}
	}
	return dir + base
}

func isWeights(family string) bool { return strings.HasSuffix(family, weightsSuffix) }

// guardedFamilies returns the families in which there must be no rival: those of the chosen files, and those of all the
// revision's weights. Weights count even if the filter leaves them out, because old weights beside a new config.json
// are the wrong model.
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

// rivalsIn returns the full paths of the rivals under the folder top. Chosen files are not rivals, nor are those for
// which harmless is true.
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
