// Package checkpoint says which files are a model's weights, and whether a set of files is a whole checkpoint.
//
// Pushes, releases, followers and retention all ask it. It goes by the files' names, and by their bytes where the format
// allows. It cannot tell whether shards of the right names come from one step of training.
package checkpoint

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Flaw is something wrong with a checkpoint.
type Flaw struct {
	Path string // the file that shows the flaw
	// Incomplete says that weights are missing, so the checkpoint is not whole. Otherwise it has two sets of the same
	// weights, and a loader may open the one that was not meant.
	Incomplete bool
	Text       string // says what is wrong, in a clause that names the files
	// Doubtful says that some loaders find no weights, and others find them whole. Only CheckLoaded sets it.
	Doubtful bool
}

// gap is the flaw of a checkpoint that is not whole.
func gap(name, format string, args ...any) Flaw {
	return Flaw{Path: name, Incomplete: true, Text: fmt.Sprintf(format, args...)}
}

// CutShort is the flaw of a file whose Finding is Cut.
func CutShort(name string) Flaw { return gap(name, "%q is cut short", name) }

// Concerns reports whether a file can be the cause of a flaw.
func Concerns(name string) bool {
	return KindOf(name) != Opaque || IsWeights(name)
}

// Check returns the flaws of the checkpoints among some files, in any of their folders. files has what Kind.Examine has
// found in each, by its path.
func Check(files map[string]Finding) (flaws []Flaw) {
	weights, indexes := map[string][]string{}, map[string][]string{} // by family
	for name, found := range files {
		if found.Cut {
			flaws = append(flaws, CutShort(name))
		}
		if IsWeights(name) {
			family := Family(rankShard.ReplaceAllString(name, "${1}shard-$2"))
			weights[family] = append(weights[family], name)
		} else if len(found.Shards) > 0 && isIndex(name) {
			indexes[Family(name)] = append(indexes[Family(name)], name)
		}
	}
	flaws = append(flaws, checkDistributed(files)...)
	for family, names := range indexes {
		members := slices.Sorted(slices.Values(weights[family]))
		for _, index := range names {
			flaws = append(flaws, checkIndex(index, members, files)...)
		}
		delete(weights, family)
	}
	for _, members := range weights {
		flaws = append(flaws, checkNumbers(members)...)
	}
	return inOrder(flaws)
}

func inOrder(flaws []Flaw) []Flaw {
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
func checkIndex(index string, family []string, files map[string]Finding) []Flaw {
	shards, lengths, named := files[index].Shards, files[index].Lengths, map[string]bool{}
	var missing []string
	for i, shard := range shards {
		name := path.Join(path.Dir(index), shard)
		named[name] = true
		if found, exists := files[name]; !exists {
			missing = append(missing, name)
		} else if found.Measured && !found.Cut && i < len(lengths) && found.Size < lengths[i] {
			return []Flaw{CutShort(name)}
		}
	}
	if len(missing) > 0 {
		return []Flaw{gap(index, "%q names weights that are missing: %s", index, firstOf(missing))}
	}
	// It is usual to offer the same weights in both formats, so only files in the index's own format are its rivals.
	rivals := slices.DeleteFunc(slices.Clone(family), func(name string) bool { return named[name] || path.Ext(name) != path.Ext(shards[0]) })
	if len(rivals) > 0 {
		return []Flaw{{Path: rivals[0], Text: fmt.Sprintf("a loader may open %s in place of the weights that %q names", firstOf(rivals), index)}}
	}
	return nil
}

// checkDistributed judges the checkpoints of torch.distributed. Each is a folder of shards, and its metadata is written last.
func checkDistributed(files map[string]Finding) (flaws []Flaw) {
	firstShards, described := map[string]string{}, map[string]bool{} // by folder
	for name := range files {
		folder := path.Dir(name)
		if path.Ext(name) == distributedShard {
			firstShards[folder] = min(cmp.Or(firstShards[folder], name), name)
		}
	}
	for name := range files {
		if folder := path.Dir(name); firstShards[folder] != "" && KindOf(name) == Metadata {
			flaws, described[folder] = append(flaws, checkIndex(name, nil, files)...), true
		}
	}
	for folder, shard := range firstShards {
		if !described[folder] {
			flaws = append(flaws, gap(shard, "%q has no .metadata beside it", shard))
		}
	}
	return flaws
}

// rankShard matches the files that each rank of torch's HuggingFaceStorageWriter writes. A rank has a file only for those
// of the model's shards of which it holds a part.
var rankShard = regexp.MustCompile(`(^|/)shard-\d+-(model-\d+-of-\d+\.safetensors)$`)

// checkNumbers judges a family that has no index. It is whole if it has any whole set: a file with no number, or as many
// files as names like model-00001-of-00004.gguf promise.
func checkNumbers(family []string) (flaws []Flaw) {
	sets, seen := map[string][]string{}, map[string]bool{}
	for _, name := range slices.Sorted(slices.Values(family)) {
		if shard := rankShard.ReplaceAllString(path.Base(name), "$2"); !seen[shard] {
			set := shardNumber.ReplaceAllString(shard, "-of-$2")
			sets[set], seen[shard] = append(sets[set], name), true
		}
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
		flaws = append(flaws, gap(first, "%q is one of %d shards, of which only %d can be found", first, promised, len(shards)))
	}
	return flaws
}

func firstOf(names []string) string {
	if len(names) == 1 {
		return strconv.Quote(names[0])
	}
	return fmt.Sprintf("%q and %d more", names[0], len(names)-1)
}
