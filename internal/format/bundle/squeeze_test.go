package bundle

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/format/xet"
	"granary/internal/must"
)

func TestSqueezingCompressesSparseChunksAndKeepsTheOthers(t *testing.T) {
	const size, sparse, dense, dropped = 50_000, 0, 1, 2
	var chunks [][]byte
	var table Table
	var whole []byte
	for i := range 9 {
		chunk := make([]byte, size)
		rand.NewChaCha8([32]byte{byte(i)}).Read(chunk[:[]int{size / 30, size * 2 / 3, size}[i%3]])
		frame := xet.AppendUncompressed(nil, chunk)
		chunks, table, whole = append(chunks, chunk), table.Append(xet.ChunkHash(chunk), frame, chunk), append(whole, frame...)
	}
	drop := Chunks(dropped, dropped+1)
	old, whole, err := Compact(table.Ref(1, xet.Hash{1}), append(whole, table...), drop, 2)
	must.Do(err)

	ref, stored, err := Squeeze(old, slices.Clone(whole))
	must.Do(err)
	table = must.Get(ParseTable(ref, stored[ref.BodyLen:]))
	if ref.Gen != old.Gen || ref.Hash != old.Hash || !bytes.Equal(table.Dropped(), drop) {
		t.Fatalf("%+v became %+v, without chunks %08b", old, ref, table.Dropped())
	}
	for i, chunk := range chunks {
		if i == dropped {
			continue
		}
		frame := stored[table.Offset(i):table.Offset(i+1)]
		if !bytes.Equal(must.Get(new(xet.Decoder).Decode(frame)), chunk) || (len(frame) < size) != (i%3 == sparse) {
			t.Errorf("chunk %d is wrong, or takes %d bytes", i, len(frame))
		}
	}

	for _, i := range []int{sparse, dense} {
		flipped := slices.Clone(whole)
		flipped[i*size+100]++
		if _, _, err := Squeeze(old, flipped); !errors.Is(err, ErrCorrupt) {
			t.Errorf("a flipped bit in chunk %d gives %v", i, err)
		}
	}
}
