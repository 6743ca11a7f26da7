package checkpoint

import (
	"slices"
	"testing"
)

func TestOnlyWhatALoaderOpensCanLeaveAGap(t *testing.T) {
	const single, one, two = "model.safetensors", "model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"
	const index, binIndex, binShard = "model.safetensors.index.json", "pytorch_model.bin.index.json", "pytorch_model-00001-of-00002.bin"
	const rank, shard = "__0.metadata", "__0_0.distcp"
	names, binNames := Finding{Shards: []string{one, two}}, Finding{Shards: []string{binShard, "pytorch_model-00002-of-00002.bin"}}
	needs := func(length int64) Finding { return Finding{Shards: []string{shard}, Lengths: []int64{length}} }
	small := Finding{Size: 10, Measured: true}
	for name, c := range map[string]struct {
		files      map[string]Finding
		gap, doubt bool
	}{
		"the sidecar of one shard":         {files: map[string]Finding{index: names, one: {}, two: {}, "._" + one: {}}},
		"a sidecar is no shard":            {files: map[string]Finding{one: {}, "._" + one: {}, "._" + two: {}}, gap: true},
		"a rank's earlier metadata":        {files: map[string]Finding{".metadata": needs(10), rank: needs(20), shard: small}},
		"only a rank's metadata":           {files: map[string]Finding{rank: needs(20), shard: small}, gap: true},
		"unreadable metadata of all":       {files: map[string]Finding{".metadata": {}, rank: needs(20), shard: small}, gap: true},
		"the metadata of all wins":         {files: map[string]Finding{".metadata": needs(20), rank: needs(10), shard: small}, gap: true},
		"an index of deleted shards":       {files: map[string]Finding{index: names, single: {}}, doubt: true},
		"that, and a cut file":             {files: map[string]Finding{index: names, single: {Cut: true}}, gap: true, doubt: true},
		"half of its shards":               {files: map[string]Finding{index: names, single: {}, one: {}}, gap: true},
		"shards that it does not name":     {files: map[string]Finding{index: names, "model-00001-of-00001.safetensors": {}}, gap: true},
		"a file in another folder":         {files: map[string]Finding{index: names, "a/" + single: {}}, gap: true},
		"a file that loaders take last":    {files: map[string]Finding{index: names, "pytorch_model.bin": {}}, gap: true},
		"the other format's index":         {files: map[string]Finding{binIndex: binNames, single: {}}},
		"that, beside all shards":          {files: map[string]Finding{binIndex: binNames, index: names, one: {}, two: {}}},
		"that, beside half of the shards":  {files: map[string]Finding{binIndex: binNames, one: {}}, gap: true},
		"that, with half of its own":       {files: map[string]Finding{binIndex: binNames, binShard: {}, single: {}}, gap: true},
		"that, beside an adapter's weight": {files: map[string]Finding{binIndex: binNames, "adapter_model.safetensors": {}}, gap: true},
	} {
		if _, gap := FirstGap(Check(c.files)); !gap {
			t.Errorf("%s: retention would count it", name)
		}
		written := map[string]uint64{}
		for name := range c.files {
			written[name] = 1
		}
		flaws := CheckLoaded(c.files, written)
		if _, gap := FirstGap(flaws); gap != c.gap || slices.ContainsFunc(flaws, func(f Flaw) bool { return f.Doubtful }) != c.doubt {
			t.Errorf("%s: %+v", name, flaws)
		}
	}
}

func TestOnlyAnIndexThatIsNoNewerThanTheWeightsIsALeftover(t *testing.T) {
	const single = "model.safetensors"
	for index, shard := range map[string]string{"model.safetensors.index.json": "a.safetensors", "pytorch_model.bin.index.json": "a.bin"} {
		for written, want := range map[[2]uint64]bool{{1, 2}: false, {2, 2}: false, {3, 2}: true, {0, 0}: true} {
			flaws := CheckLoaded(map[string]Finding{index: {Shards: []string{shard}}, single: {}}, map[string]uint64{index: written[0], single: written[1]})
			if _, gap := FirstGap(flaws); gap != want {
				t.Errorf("%s and the weights are of commits %d: %+v", index, written, flaws)
			}
		}
	}
}

func TestASidecarIsNoCutIndex(t *testing.T) {
	for text, cut := range map[string]bool{"\x00\x05\x16\x07\x00\x02\x00\x00Mac OS X": false, "\x00\x00\x00\x00": true, "<html>": true} {
		if got := Index.ExamineBytes([]byte(text)).Cut; got != cut {
			t.Errorf("%q is cut: %v", text, got)
		}
	}
}
