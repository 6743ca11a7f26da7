package safetensors

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/big"
	"path/filepath"
	"slices"
	"testing"

	"granary/internal/catalog/repos/trees"
	"granary/internal/format/jsonobj"
	"granary/internal/must"
)

func FuzzSummaries(f *testing.F) {
	f.Add([]byte(`{"__metadata__": {"a": "}"}, "w": {"dtype": "BF16", "shape": [4294967296, 2, 0]} , "b":{"dtype":"F32","shape":[]}}`), uint32(100))
	f.Add([]byte(`{"metadata": [], "weight_map": {"a": "x/1.safetensors", "b": "2.safetensors"}}`), uint32(0))
	f.Fuzz(func(t *testing.T, text []byte, size uint32) {
		var want map[string]json.RawMessage
		got, members := map[string]json.RawMessage{}, 0
		err := jsonobj.EachMember(text, func(name string, value []byte) error { got[name] = value; members++; return nil })
		// What follows the object is not read.
		whole := json.NewDecoder(bytes.NewReader(text)).Decode(&want) == nil && want != nil
		if whole && (err != nil || !maps.EqualFunc(got, want, slices.Equal)) || !whole && err == nil {
			t.Fatalf("the members are %q, with %v, and not %q", got, err, want)
		}
		paths, _ := ParseIndex(text, trees.CheckPath)
		if slices.ContainsFunc(paths, func(path string) bool { return !filepath.IsLocal(path) }) {
			t.Fatalf("the index names %q", paths)
		}
		counts, err := CountParameters(text, int64(size))
		if err != nil || members != len(want) {
			return
		}
		delete(want, "__metadata__")
		total := new(big.Int)
		for _, entry := range want {
			var tensor struct{ Shape []uint64 }
			must.Do(json.Unmarshal(entry, &tensor))
			n := big.NewInt(1)
			for _, length := range tensor.Shape {
				n.Mul(n, new(big.Int).SetUint64(length))
			}
			total.Add(total, n)
		}
		var sum uint64
		for _, n := range counts {
			sum += n
		}
		if !total.IsUint64() || total.Uint64() != sum || sum > 8*uint64(size) {
			t.Fatalf("a file of %d bytes has %v parameters, counted as %v", size, total, counts)
		}
	})
}
