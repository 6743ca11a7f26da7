package checkpoint

import (
	"encoding/binary"
	"math"
	"slices"
)

// Dtype is the type of a checkpoint's numbers, as safetensors names it.
type Dtype string

// The dtypes.
const (
	BF16 Dtype = "BF16"
	FP8  Dtype = "F8_E4M3"
	FP32 Dtype = "F32"
)

var widths = map[Dtype]int64{FP8: 1, BF16: 2, FP32: 4}

// In returns a checkpoint of the same size whose numbers, and those of its later versions, have another type. Training
// moves them as far as ever, so fewer change in FP8, and all in FP32.
func (c *Checkpoint) In(dtype Dtype) *Checkpoint {
	other := *c
	other.Files, other.tensors = nil, slices.Clone(c.tensors)
	for i, old := range c.tensors {
		t := *old
		t.dtype, other.tensors[i] = dtype, &t
	}
	other.deal(len(c.Files))
	return &other
}

// fillAs is fill for any dtype.
func fillAs(dtype Dtype, p []byte, key uint64, legs []float32, at int64) {
	if dtype == BF16 {
		fill(p, key, legs, at)
		return
	}
	q, n := quantiles(), 4*widths[dtype]
	var four [16]byte
	for x, skip := key+uint64(at/n)*golden, at%n; len(p) > 0; x, skip = x+golden, 0 {
		a, b, c, d := q.fourExact(x, legs)
		for i, weight := range [...]float32{a, b, c, d} {
			if dtype == FP8 {
				four[i] = fp8(weight)
			} else {
				binary.LittleEndian.PutUint32(four[4*i:], math.Float32bits(weight))
			}
		}
		p = p[copy(p, four[skip:n]):]
	}
}

// fp8 rounds a weight to E4M3, under a scale that leaves room for 11 standard deviations.
func fp8(weight float32) byte {
	// The second factor gives an fp32 the exponent's bias in E4M3, so its top bits are the result.
	bits := math.Float32bits(weight * (2048 * 0x1p-120))
	return byte(bits>>24)&0x80 | byte(min((bits<<1>>1+1<<19)>>20, 0x7e))
}
