package pack

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/must"
)

// Packs are stored, so the one in testdata must be read for ever. Never change it, nor the bytes of newVersions.
func TestAStoredPackIsStillRead(t *testing.T) {
	var stored struct {
		Pack
		Refs []bundle.Ref
	}
	must.Do(json.Unmarshal(must.Get(os.ReadFile("testdata/1.json")), &stored))
	v := newVersions(1_900_000)
	v.keep(v.now[1].Bundle, bundle.Chunks(2, 4))
	v.Memory[stored.Hash] = stored.Stored
	for i, s := range v.now {
		ref := stored.Refs[i]
		x, got := must.Get(Open(v, ref, stored.Hash, stored.Places[i])), make([]byte, ref.BodyLen)
		must.Do(x.Verify(v))
		if err := x.Rebuild(v, 0, ref.Chunks(), got); err != nil || !bytes.Equal(got, uncompressed(v.Memory[s.Bundle], 0, ref.Chunks())) {
			t.Errorf("bundle %d is wrong (%v)", i, err)
		}
	}
}
