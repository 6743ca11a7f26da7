package storage

import (
	"bytes"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/must"
)

func TestGenerationRowKeepsEveryField(t *testing.T) {
	if reflect.TypeFor[Generation]().NumField() != 8 || reflect.TypeFor[bundle.Ref]().NumField() != 6 { // two of the eight are only for patched generations
		t.Fatal("a field was added: store it in generationRow")
	}
	same := func(gen uint64, hash, key [32]byte, body, table uint32, sum [16]byte, copies, shards Pieces, placed bool, held []HeldShard) bool {
		in := Generation{bundle.Ref{Gen: gen, Hash: hash, BodyLen: body, TableLen: table, TableSum: sum}, key, copies, shards, placed, append([]HeldShard(nil), held...), nil, nil}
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
	f.Add(must.Get(generationRow{Copies: Pieces{{Node: 1}}, Shards: Pieces{{Node: 2, Attempt: 9, Wrong: true}}, Held: make([]HeldShard, 1)}.MarshalBinary()))
	f.Fuzz(func(t *testing.T, b []byte) {
		var first, again generationRow
		if first.UnmarshalBinary(b) != nil {
			return
		}
		b = must.Get(first.MarshalBinary())
		if err := again.UnmarshalBinary(b); err != nil || !bytes.Equal(must.Get(again.MarshalBinary()), b) {
			t.Fatalf("%+v came back as %+v (%v)", first, again, err)
		}
	})
}
