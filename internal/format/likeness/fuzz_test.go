package likeness_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/must"
)

// Every four bytes of a script give the start and the length of a piece of two old files. The new file is those pieces.
func FuzzAPlanStaysInsideItsFiles(f *testing.F) {
	const fileLen, mostPieces = 1 << 20, 8
	old := make([]byte, 2*fileLen)
	must.Get(rand.NewChaCha8([32]byte{}).Read(old))
	x := indexOf(old[:fileLen], old[fileLen:])
	f.Add([]byte{0, 0, 255, 255})
	f.Add([]byte{200, 1, 90, 3, 100, 7, 120, 1, 0, 0, 0, 5, 10, 0, 80, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		data := []byte("a new header")
		for piece := range slices.Chunk(script[:4*min(len(script)/4, mostPieces)], 4) {
			from, n := 31*int(binary.BigEndian.Uint16(piece)), 15*int(binary.BigEndian.Uint16(piece[2:]))
			data = append(data, old[from:min(from+n, len(old))]...)
		}
		m := match(x, data)
		if !m.Plan.Valid() {
			t.Fatalf("the plan %v is not valid", m.Plan)
		}
		for _, s := range m.Plan {
			if s.End() > int64(len(data)) || s.BaseOffset+int64(s.Len) > fileLen {
				t.Fatalf("%+v is outside a file", s)
			}
		}
	})
}
