package patch

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"granary/internal/must"
)

var addVectors = flag.Bool("add-vectors", false, "write the vectors that testdata lacks")

// Blocks are stored, so those in testdata must decode for ever. Never change one, nor the data that it stands for.
func TestStoredBlocksStillDecode(t *testing.T) {
	// sparse changes about one byte in every, by up to most.
	sparse := func(every int, most byte) func([]byte) {
		return func(data []byte) {
			for i, dice := 0, noise(2, 3*len(data)); i < len(data); i, dice = i+1, dice[3:] {
				if int(le.Uint16(dice))%every == 0 {
					data[i] += 1 + dice[2]%most
				}
			}
		}
	}
	for _, v := range []struct {
		name   string
		r      Request
		change func(data []byte)
	}{
		{"1-same", mixed(6001), func([]byte) {}},
		{"1-unrelated", mixed(61), func(data []byte) { copy(data, noise(2, len(data))) }},
		{"1-few", mixed(600_001), sparse(3000, 255)},
		{"1-some", mixed(60_003), sparse(12, 3)},
		{"1-nested", Request{{Len: 200_000, Kind: Bytes}}, sparse(100, 1)},
		{"1-two-pieces", Request{{Len: 200_000, Kind: Bytes}}, sparse(1, 1)},
		{"1-alone", mixed(24_005), func(data []byte) {
			for i, b := range noise(2, len(data)) {
				data[i] = b & 0x81
			}
		}},
	} {
		name, base := filepath.Join("testdata", v.name), noise(1, v.r.Len())
		data := bytes.Clone(base)
		v.change(data)
		if _, err := os.Stat(name); err != nil && *addVectors {
			must.Do(os.WriteFile(name, Encode(nil, v.r, base, data), 0o600))
		}
		for _, c := range testCoders {
			got := make([]byte, len(data))
			if err := c.decode(got, Pieces{base}, must.Get(os.ReadFile(name))); err != nil || !bytes.Equal(got, data) {
				t.Errorf("%s reads %s wrongly (%v)", c.name, v.name, err)
			}
		}
	}
}
