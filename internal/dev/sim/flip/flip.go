// Package flip simulates bits that flip in this process's memory. It does
// nothing until package sim sets a share, which only a node run with --sim allows.
package flip

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
)

// Point is a moment in a job at which a bit can flip.
type Point int

// The points.
const (
	Checked Point = iota // a bundle has just been checked, and found right
	Coded                // a block of parity has been computed
	Sealed               // a block has been encrypted, and is about to be sent
	Decoded              // bytes have been rebuilt from shards
	Hashed               // chunks have been checked and decoded, and are about to be hashed
)

var share atomic.Uint64 // the bits of a float64

// SetShare sets the share of jobs, from 0 to 1, that get a flipped bit.
func SetShare(p float64) { share.Store(math.Float64bits(p)) }

// Fate says at which point one job gets a flipped bit. A nil Fate flips nothing.
type Fate struct {
	point Point
	done  atomic.Bool
}

// Draw decides whether a job gets a flip, and at which of the points.
func Draw(points ...Point) *Fate {
	if p := math.Float64frombits(share.Load()); p == 0 || rand.Float64() >= p {
		return nil
	}
	return &Fate{point: points[rand.IntN(len(points))]}
}

// At flips one bit of b, the first time that the job reaches the point that was drawn.
func (f *Fate) At(point Point, b []byte) {
	if f != nil && f.point == point && len(b) > 0 && !f.done.Swap(true) {
		b[rand.IntN(len(b))] ^= 1 << rand.IntN(8)
	}
}
