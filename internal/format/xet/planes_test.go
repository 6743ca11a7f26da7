package xet

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// floats returns normally distributed floats of a width in bytes, with so many bits of exponent.
func floats(n, width, exponentBits int) (data []byte) {
	for rng := rand.New(rand.NewPCG(1, 1)); len(data) < n; {
		bits := math.Float32bits(float32(rng.NormFloat64()))
		exponent := max(int(bits>>23&0xff)-127+3<<exponentBits/4, 0)
		bits = bits&(1<<31) | uint32(exponent)<<(31-exponentBits) | bits<<9>>(1+exponentBits)
		data = append(data, le.AppendUint32(nil, bits)[4-width:]...)
	}
	return data[:n]
}

func TestTheShortestSchemeIsFoundByTheBytesAtAnyAlignment(t *testing.T) {
	const n = 64<<10 + 3
	noise := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	e, d := new(Encoder), new(Decoder)
	for name, c := range map[string]struct {
		data   []byte
		scheme Scheme
		share  float64
	}{
		"bf16":        {floats(n, 2, 8), BytePlanes, 0.68},
		"fp16":        {floats(n, 2, 5), BytePlanes, 0.87},
		"fp32":        {floats(n, 4, 8), BytePlanes, 0.84},
		"fp8":         {floats(n, 1, 4), BytePlanes, 0.86},
		"copied rows": {bytes.Repeat(floats(8<<10, 2, 8), 8), GroupedLZ4, 0.13},
		"zeros":       {make([]byte, n), LZ4, 0.01},
		"text":        {bytes.Repeat([]byte("the same line again\n"), n/20), LZ4, 0.01},
		"noise":       {noise, Uncompressed, 1.001},
	} {
		for skip := range 4 {
			chunk := c.data[skip:]
			frame := e.AppendShortest([]byte("before"), chunk)[len("before"):]
			h, _ := ParseFrameHeader(frame)
			if got, err := d.Decode(frame); err != nil || !bytes.Equal(got, chunk) {
				t.Errorf("%s from byte %d does not come back: %v", name, skip, err)
			}
			if share := float64(len(frame)) / float64(len(chunk)); h.Scheme != c.scheme || share > c.share {
				t.Errorf("%s from byte %d takes %.3f of its size in scheme %d", name, skip, share, h.Scheme)
			}
			if shortened, err := Shorten(nil, AppendUncompressed(nil, chunk)); err != nil || !bytes.Equal(shortened, frame) {
				t.Errorf("%s from byte %d is shortened to %d bytes and not %d: %v", name, skip, len(shortened), len(frame), err)
			}
		}
	}
}

// samples has planes in tiers, with peeled bits, in Huffman's code and of one value.
func samples() [][]byte {
	rounded := floats(4099, 4, 8)
	for i := 0; i+2 < len(rounded); i += 4 {
		rounded[i], rounded[i+1] = 0, 0
	}
	return [][]byte{floats(4101, 2, 8), floats(4102, 1, 4), floats(1027, 2, 8), rounded}
}

func TestStoredPlanesAreStillRead(t *testing.T) {
	frames, sums := testdata(t, "planes.bin"), Tree{}
	for len(frames) > 0 {
		h, _ := ParseFrameHeader(frames)
		chunk, err := new(Decoder).Decode(frames[:h.Len])
		if err != nil || h.Scheme != BytePlanes {
			t.Fatalf("a frame of scheme %d: %v", h.Scheme, err)
		}
		sums.Add(ChunkHash(chunk), len(chunk))
		frames = frames[h.Len:]
	}
	if got := sums.BundleHash().String(); got != "e5aa47fd00a75ee6f0752226510c8aab8ef2047d0e074bf7abcaa0701aa84b50" {
		t.Errorf("the chunks hash to %s", got)
	}
}

// FuzzPlanes repeats its input to make a chunk, and also takes it for frames.
func FuzzPlanes(f *testing.F) {
	e, d := new(Encoder), new(Decoder)
	for _, chunk := range samples() {
		f.Add(chunk, uint8(0))
		f.Add(e.Append(nil, chunk, BytePlanes), uint8(40))
	}
	f.Fuzz(func(t *testing.T, in []byte, repeats uint8) {
		if shortened, err := Shorten(nil, in); err == nil && len(shortened) > len(in) {
			t.Fatalf("%d bytes were shortened to %d", len(in), len(shortened))
		}
		chunk := slices.Repeat(in, int(repeats)+1)
		if chunk = chunk[:min(len(chunk), MaxChunkLen)]; len(chunk) == 0 {
			return
		}
		for _, frame := range [][]byte{e.AppendShortest(nil, chunk), e.Append(nil, chunk, BytePlanes)} {
			if got, err := d.Decode(frame); err != nil || !bytes.Equal(got, chunk) || len(frame) > FrameHeaderLen+len(chunk) {
				t.Fatalf("%d bytes took %d, and did not come back: %v", len(chunk), len(frame), err)
			}
		}
	})
}
