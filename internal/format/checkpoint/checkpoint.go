// Package checkpoint says which files are a model's weights, and whether a set of files is a whole checkpoint.
//
// It goes by the files' names, and by the text of each index, such as model.safetensors.index.json. It cannot tell
// whether shards of the right names come from one step of training.
package checkpoint

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
)

// MaxIndexSize is the size of the largest index that Check reads.
const MaxIndexSize = 64 << 20

// Flaw is something wrong with a checkpoint.
type Flaw struct {
	Path string // the file that shows the flaw
	// Incomplete says that weights are missing, so the checkpoint is not whole. Otherwise it has two sets of the same
	// weights, and a loader may open the one that was not meant.
	Incomplete bool
	Text       string // says what is wrong, in a clause that names the files
}

// Check returns the flaws of the checkpoints among some files, in any of their folders. sizes has each file's size by its
// path. Check calls read for each index, and fails only if that does. Files with no weights among them have no flaw.
func Check(sizes map[string]int64, read func(path string) ([]byte, error)) ([]Flaw, error) {
	indexes := map[string][]string{}
	for name, size := range sizes {
		shards, err := ShardsOf(name, size, func() ([]byte, error) { return read(name) })
		if err != nil {
			return nil, err
		} else if shards != nil {
			indexes[name] = shards
		}
	}
	return flawsOf(sizes, indexes), nil
}

// flawsOf is Check for a caller that knows which shards each index names.
func flawsOf(sizes map[string]int64, shardsOf map[string][]string) (flaws []Flaw) {
	weights, indexes := map[string][]string{}, map[string][]string{} // by family
	for name := range sizes {
		if IsWeights(name) {
			weights[Family(name)] = append(weights[Family(name)], name)
		} else if len(shardsOf[name]) > 0 {
			indexes[Family(name)] = append(indexes[Family(name)], name)
		}
	}
	for family, names := range indexes {
		members := slices.Sorted(slices.Values(weights[family]))
		for _, index := range names {
			flaws = append(flaws, checkIndex(index, shardsOf[index], members, sizes)...)
		}
		delete(weights, family)
	}
	for _, members := range weights {
		flaws = append(flaws, checkNumbers(members)...)
	}
	slices.SortFunc(flaws, func(a, b Flaw) int { return strings.Compare(a.Text, b.Text) })
	return flaws
}

// FirstGap returns the first of the flaws that keeps a checkpoint from being whole, if there is one.
func FirstGap(flaws []Flaw) (_ Flaw, found bool) {
	for _, f := range flaws {
		if f.Incomplete {
			return f, true
		}
	}
	return Flaw{}, false
}

func isIndex(name string) bool {
	return path.Ext(name) == ".json" && strings.HasSuffix(Family(name), weightsSuffix)
}

// checkIndex compares the shards that an index names with the files that exist, and with the weights of its family.
func checkIndex(index string, shards, family []string, sizes map[string]int64) []Flaw {
	named := map[string]bool{}
	var missing []string
	for _, shard := range shards {
		name := path.Join(path.Dir(index), shard)
		named[name] = true
		if _, exists := sizes[name]; !exists {
			missing = append(missing, name)
		}
	}
	if len(missing) > 0 {
		return []Flaw{{index, true, fmt.Sprintf("%q names weights that are missing: %s", index, firstOf(missing))}}
	}
	// It is usual to offer the same weights in both formats, so only files in the index's own format are its rivals.
	rivals := slices.DeleteFunc(slices.Clone(family), func(name string) bool { return named[name] || path.Ext(name) != path.Ext(shards[0]) })
	if len(rivals) > 0 {
		return []Flaw{{rivals[0], false, fmt.Sprintf("a loader may open %s in place of the weights that %q names", firstOf(rivals), index)}}
	}
	return nil
}

// checkNumbers judges a family that has no index. It is whole if it has any whole set: a file with no number, or as many
// files as names like model-00001-of-00004.gguf promise.
func checkNumbers(family []string) (flaws []Flaw) {
	sets := map[string][]string{}
	for _, name := range family {
		set := shardNumber.ReplaceAllString(path.Base(name), "-of-$2")
		sets[set] = append(sets[set], name)
	}
	for _, shards := range sets {
		first := slices.Min(shards)
		numbers := shardNumber.FindStringSubmatch(path.Base(first))
		if numbers == nil {
			return nil
		}
		promised, _ := strconv.Atoi(numbers[2]) // Too large a number gives the largest.
		if len(shards) >= promised {
			return nil
		}
		flaws = append(flaws, Flaw{first, true, fmt.Sprintf("%q is one of %d shards, of which only %d can be found", first, promised, len(shards))})
	}
	return flaws
}

func firstOf(names []string) string {
	if len(names) == 1 {
		return strconv.Quote(names[0])
	}
	return fmt.Sprintf("%q and %d more", names[0], len(names)-1)
}
