package peering

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"granary/internal/format/xet"
)

// weights returns normally distributed floats of 2 or 4 bytes.
func weights(n, width int) (data []byte) {
	for rng := rand.New(rand.NewPCG(1, 1)); len(data) < n; {
		data = append(data, binary.LittleEndian.AppendUint32(nil, math.Float32bits(float32(rng.NormFloat64()/50)))[4-width:]...)
	}
	return data[:n]
}

func cut(data []byte) (sizes []int32) {
	for len(data) > 0 {
		n := xet.Cut(data)
		sizes, data = append(sizes, int32(n)), data[n:]
	}
	return sizes
}

func TestPackedSizes(t *testing.T) {
	const n = 1<<20 + 3
	noise := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for name, c := range map[string]struct {
		data  []byte
		share float64
	}{
		"bf16":     {weights(n, 2), 0.69},
		"fp32":     {weights(n, 4), 0.85},
		"noise":    {noise, 1.001},
		"zeros":    {make([]byte, n), 0.01},
		"integers": {bytes.Repeat([]byte{1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0, 4, 0, 0, 0}, n/16), 0.01},
		"text":     {bytes.Repeat([]byte("the same line again\n"), n/20), 0.01},
	} {
		sizes, got := cut(c.data), make([]byte, len(c.data))
		wire := Pack(nil, c.data, sizes)
		if _, err := Unpack(got, wire, len(sizes)); err != nil || !bytes.Equal(got, c.data) {
			t.Errorf("%s did not come back: %v", name, err)
		}
		if share := float64(len(wire)) / float64(len(c.data)); share > c.share {
			t.Errorf("%s takes %.3f of its size", name, share)
		}
	}
}

// FuzzPack uses its input as a chunk, and as what a peer sent.
func FuzzPack(f *testing.F) {
	for _, n := range []int{1, 2, 7, 50, 3001} {
		f.Add(weights(n, 2), uint16(n))
		f.Add(new(xet.Encoder).Append(nil, weights(n, 2), xet.BytePlanes), uint16(n))
	}
	f.Fuzz(func(t *testing.T, in []byte, size uint16) {
		if sizes, err := Unpack(make([]byte, size), in, 1); err == nil && sizes[0] != int32(size) {
			t.Fatalf("a chunk of %d bytes filled %d", sizes[0], size)
		}
		if len(in) == 0 || len(in) > xet.MaxChunkLen {
			return
		}
		for _, wire := range [][]byte{Pack(nil, in, []int32{int32(len(in))}), new(xet.Encoder).Append(nil, in, xet.BytePlanes)} {
			got := make([]byte, len(in))
			if _, err := Unpack(got, wire, 1); err != nil || !bytes.Equal(got, in) || len(wire) > MaxPackedLen(1, len(in)) {
				t.Fatalf("%d bytes were packed into %d, and did not come back: %v", len(in), len(wire), err)
			}
		}
	})
}

func BenchmarkPack(b *testing.B) {
	data := weights(4<<20, 2)
	sizes := cut(data)
	wire := Pack(nil, data, sizes)
	b.Run("pack", func(b *testing.B) {
		for b.SetBytes(int64(len(data))); b.Loop(); {
			Pack(wire[:0], data, sizes)
		}
	})
	b.Run("unpack", func(b *testing.B) {
		for b.SetBytes(int64(len(data))); b.Loop(); {
			_, _ = Unpack(data, wire, len(sizes))
		}
	})
}
