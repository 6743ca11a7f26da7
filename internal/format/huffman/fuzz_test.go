package huffman

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"granary/internal/format/fields"
)

// FuzzHuffman takes each byte of its input as the logarithm of one symbol's count, which reaches the deepest trees.
func FuzzHuffman(f *testing.F) {
	noise := make([]byte, 256)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(noise)
	f.Add(noise)
	f.Add(append(make([]byte, 200), 40, 40, 40))
	f.Add(append(bytes.Repeat([]byte{1}, 250), 110, 120, 130, 140, 150))
	f.Add([]byte{1, 10, 20, 30, 40, 50, 60, 70, 80, 90, 100, 110, 120, 130, 140, 150})
	f.Fuzz(func(t *testing.T, sizes []byte) {
		var stream []byte
		for symbol, size := range sizes[:min(len(sizes), 256)] {
			if size > 0 && len(stream) < pieceLen {
				stream = append(stream, bytes.Repeat([]byte{byte(symbol)}, int(math.Exp2(float64(size%180)/10)))...)
			}
		}
		c, got := new(Coder), make([]byte, len(stream))
		r := fields.Reader{Rest: c.Put(nil, stream)}
		c.Get(&r, got)
		if !r.Done() || !bytes.Equal(got, stream) {
			t.Fatal("the stream does not come back")
		}
	})
}
