package checkpoint

// This file says whether one push has brought a whole checkpoint, which is what retention counts.

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"granary/internal/format/safetensors"
)

// A checkpoint of torch.distributed is a folder of shards with this extension. Its metadata is written last.
const distributedShard, distributedMetadata = ".distcp", ".metadata"

// WeightsSet names the set of weights that a file belongs to, or returns "" if it has none. Unlike Family, it knows the
// checkpoints of torch.distributed, which no loader serves.
func WeightsSet(name string) string {
	if path.Ext(name) == distributedShard {
		return path.Join(path.Dir(name), distributedShard)
	} else if IsWeights(name) {
		return Family(name)
	}
	return ""
}

// ShardsOf returns the files that an index names, or nil if the file is no index. It calls read only if the name is that of one.
func ShardsOf(name string, size int64, read func() ([]byte, error)) ([]string, error) {
	if !isIndex(name) || size > MaxIndexSize {
		return nil, nil
	}
	text, err := read()
	// A file that only has the name of an index says nothing, and the shards' numbers decide.
	shards, _ := safetensors.ParseIndex(text, func(string) error { return nil })
	return shards, err
}

// IsWhole reports whether some files include weights, and every shard of those. If a shard is missing, gap says which.
// indexes has what ShardsOf has found among them.
func IsWhole(names []string, indexes map[string][]string) (whole bool, gap string) {
	present := map[string]int64{}
	for _, name := range names {
		present[name] = 0
	}
	if flaw, found := FirstGap(flawsOf(present, indexes)); found {
		return false, flaw.Text
	}
	for _, name := range names {
		if !strings.HasSuffix(name, distributedShard) {
			continue
		} else if _, found := present[path.Join(path.Dir(name), distributedMetadata)]; !found {
			return false, fmt.Sprintf("%q has no %s beside it", name, distributedMetadata)
		}
	}
	return slices.ContainsFunc(names, func(name string) bool { return WeightsSet(name) != "" }), ""
}
