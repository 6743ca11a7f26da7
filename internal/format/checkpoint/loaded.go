package checkpoint

// This file judges files as a loader sees them. That decides what may be served, whereas retention goes by Check and so keeps more.

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

// CheckLoaded is Check without the files that a loader passes over. It deletes those from the map, which is too large to copy.
// written has Age.Written for each file that Concerns a checkpoint. An index whose age it lacks must have its shards.
func CheckLoaded(files map[string]Finding, written map[string]uint64) []Flaw {
	maps.DeleteFunc(files, func(name string, _ Finding) bool { return IsSidecar(name) || isOverriddenMetadata(name, files) })
	weights := map[string][]string{} // by family
	for name := range files {
		if IsWeights(name) {
			weights[Family(name)] = append(weights[Family(name)], name)
		}
	}
	var doubts []Flaw
	for name, found := range files {
		exists := func(shard string) bool { _, ok := files[path.Join(path.Dir(name), shard)]; return ok }
		if len(found.Shards) == 0 || !isIndex(name) || slices.ContainsFunc(found.Shards, exists) {
			continue
		}
		// The index has none of its shards. save_pretrained leaves it so when it saves over them.
		ending := path.Ext(found.Shards[0])
		for _, rival := range slices.Sorted(slices.Values(weights[Family(name)])) {
			if written[name] == 0 || written[rival] < written[name] { // The index may be a later step's, whose shards are yet to come.
				continue
			}
			if ending == ".bin" && path.Ext(rival) == ".safetensors" { // Every loader prefers those.
				delete(files, name)
				break
			} else if path.Ext(rival) == ending && ShardSet(rival) == rival { // transformers opens the file, and vLLM the index.
				delete(files, name)
				doubts = append(doubts, Flaw{Path: name, Doubtful: true,
					Text: fmt.Sprintf("%q has none of its shards, and some loaders go by it in place of %q", name, rival)})
				break
			}
		}
	}
	return inOrder(append(Check(files), doubts...))
}

// IsSidecar reports whether a file has the name under which macOS keeps another's attributes, in archives and on foreign disks.
func IsSidecar(name string) bool { return strings.HasPrefix(path.Base(name), "._") }

// isOverriddenMetadata reports whether a file is the metadata of one rank, which torch reads only if it cannot read that of all.
func isOverriddenMetadata(name string, files map[string]Finding) bool {
	if KindOf(name) != Metadata {
		return false
	}
	ofAll := path.Join(path.Dir(name), ".metadata")
	return name != ofAll && len(files[ofAll].Shards) > 0
}
