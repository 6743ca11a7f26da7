package storage

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
)

func TestGenerationRowKeepsEveryField(t *testing.T) {
	if reflect.TypeFor[Generation]().NumField() != 6 || reflect.TypeFor[bundle.Ref]().NumField() != 6 {
		t.Fatal("a field was added: store it in generationRow")
	}
	same := func(gen uint64, hash, key [32]byte, body, table uint32, sum [16]byte, copies, shards Pieces, placed bool, held []HeldShard) bool {
		in := Generation{bundle.Ref{Gen: gen, Hash: hash, BodyLen: body, TableLen: table, TableSum: sum}, key, copies, shards, placed, append([]HeldShard(nil), held...)}
		in.Copies, in.Shards = append(Pieces(nil), copies...), append(Pieces(nil), shards...)
		var out generationRow
		return catalog.Unmarshal(catalog.Marshal(generationRow(in)), &out) == nil && reflect.DeepEqual(Generation(out), in)
	}
	if err := quick.Check(same, &quick.Config{Rand: rand.New(rand.NewSource(1))}); err != nil {
		t.Fatal(err)
	}
}

func FuzzGenerationRow(f *testing.F) {
	f.Add(make([]byte, generationRowHead+3))
	f.Fuzz(func(_ *testing.T, b []byte) { _ = new(generationRow).UnmarshalBinary(b) })
}
