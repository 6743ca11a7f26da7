package checkpoint

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync"
)

const (
	// stepsApart is the number of training steps between two versions.
	stepsApart = 5
	// stepSize is how far a weight moves up or down in one step. It makes a patch as large as that of a real model.
	stepSize = 5.3e-7

	golden = 0x9e3779b97f4a7c15
)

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

// fill writes the bytes from offset at of the endless stream of weights that key names, after that many training steps.
func fill(p []byte, key uint64, steps int, at int64) {
	q, x := quantiles(), key+uint64(at/8)*golden
	var edge [8]byte
	if at%8 != 0 {
		binary.LittleEndian.PutUint64(edge[:], q.fourTrained(x, steps))
		p, x = p[copy(p, edge[at%8:]):], x+golden
	}
	for ; steps == 0 && len(p) >= 8; p, x = p[8:], x+golden {
		r := random(x) // This gives what fourTrained does, in a fraction of the time.
		binary.LittleEndian.PutUint64(p, uint64(q.rounded[uint16(r)])|uint64(q.rounded[uint16(r>>16)])<<16|
			uint64(q.rounded[uint16(r>>32)])<<32|uint64(q.rounded[r>>48])<<48)
	}
	for ; len(p) >= 8; p, x = p[8:], x+golden {
		binary.LittleEndian.PutUint64(p, q.fourTrained(x, steps))
	}
	binary.LittleEndian.PutUint64(edge[:], q.fourTrained(x, steps))
	copy(p, edge[:])
}

// fourTrained returns four weights as bf16. Each walks in fp32, and one random bit for each step says which way.
func (q *distribution) fourTrained(x uint64, steps int) (four uint64) {
	const lanes = 0x0001_0001_0001_0001 // each weight has 16 bits of a number
	start := random(x)
	var ups uint64
	for done := 0; done < steps; done += 16 {
		ways := random(start+uint64(done+1)*golden) & (lanes * (1<<min(steps-done, 16) - 1))
		for shift := 0; shift < 64; shift += 16 {
			ups += uint64(bits.OnesCount16(uint16(ways>>shift))) << shift
		}
	}
	for shift := 0; shift < 64; shift += 16 {
		// The conversion keeps the compiler from fusing the two operations, which only some processors would do.
		moved := float32(stepSize * float32(2*int(uint16(ups>>shift))-steps))
		four |= uint64(bf16(q.exact[uint16(start>>shift)]+moved)) << shift
	}
	return four
}

func random(x uint64) uint64 {
	hi, lo := bits.Mul64(x, x^0xd1342543de82ef95)
	return hi ^ lo
}
