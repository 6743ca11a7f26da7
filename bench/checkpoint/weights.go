package checkpoint

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync"
)

const golden = 0x9e3779b97f4a7c15

// distribution holds the 65,536 quantiles of N(0, 0.02), so that 16 random bits make one weight and the bytes compress
// as trained weights do.
type distribution struct {
	exact   [1 << 16]float32
	rounded [1 << 16]uint16
}

var quantiles = sync.OnceValue(func() *distribution {
	var q distribution
	for i := range q.exact {
		q.exact[i] = float32(0.02 * math.Sqrt2 * math.Erfinv((2*float64(i)+1)/(1<<16)-1))
		q.rounded[i] = bf16(q.exact[i])
	}
	return &q
})

func bf16(x float32) uint16 { return uint16((math.Float32bits(x) + 0x8000) >> 16) }

// fill writes the bytes from offset at of the endless stream of weights that key names, after those legs of a walk.
func fill(p []byte, key uint64, legs []float32, at int64) {
	q, x := quantiles(), key+uint64(at/8)*golden
	var edge [8]byte
	if at%8 != 0 {
		binary.LittleEndian.PutUint64(edge[:], q.fourTrained(x, legs))
		p, x = p[copy(p, edge[at%8:]):], x+golden
	}
	for ; len(legs) == 0 && len(p) >= 8; p, x = p[8:], x+golden {
		r := random(x) // This gives what fourTrained does, in a fraction of the time.
		binary.LittleEndian.PutUint64(p, uint64(q.rounded[uint16(r)])|uint64(q.rounded[uint16(r>>16)])<<16|
			uint64(q.rounded[uint16(r>>32)])<<32|uint64(q.rounded[r>>48])<<48)
	}
	for ; len(p) >= 8; p, x = p[8:], x+golden {
		binary.LittleEndian.PutUint64(p, q.fourTrained(x, legs))
	}
	binary.LittleEndian.PutUint64(edge[:], q.fourTrained(x, legs))
	copy(p, edge[:])
}

// fourTrained returns four weights as bf16.
func (q *distribution) fourTrained(x uint64, legs []float32) uint64 {
	a, b, c, d := q.fourExact(x, legs)
	return uint64(bf16(a)) | uint64(bf16(b))<<16 | uint64(bf16(c))<<32 | uint64(bf16(d))<<48
}

// fourExact returns four weights. Each walks at a random speed of its own on each leg.
func (q *distribution) fourExact(x uint64, legs []float32) (a, b, c, d float32) {
	start := random(x)
	a, b, c, d = q.exact[uint16(start)], q.exact[uint16(start>>16)], q.exact[uint16(start>>32)], q.exact[start>>48]
	for i, length := range legs {
		r := random(start + uint64(i+1)*golden)
		// The conversions keep the compiler from fusing the two operations, which only some processors would do.
		a += float32(length * q.exact[uint16(r)])
		b += float32(length * q.exact[uint16(r>>16)])
		c += float32(length * q.exact[uint16(r>>32)])
		d += float32(length * q.exact[r>>48])
	}
	return a, b, c, d
}

func random(x uint64) uint64 {
	hi, lo := bits.Mul64(x, x^0xd1342543de82ef95)
	return hi ^ lo
}
