//go:build !purego

package tiers

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

var hasVector = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT

// packing has, for each mask of eight bytes, the places of its ones.
var packing = func() (places [256][8]byte) {
	for mask := range places {
		for i, rest := 0, uint(mask); rest != 0; i, rest = i+1, rest&(rest-1) {
			places[mask][i] = byte(bits.TrailingZeros(rest))
		}
	}
	return places
}()

// splitVector does the whole groups of split.
func splitVector(codes, stream []byte, values [3]byte) (done, left int) {
	if done = len(stream) &^ (group - 1); done == 0 || !hasVector {
		return 0, 0
	}
	return done, splitAVX2(&codes[0], &stream[0], done, &values, &packing)
}

// joinVector does the whole groups of join.
func joinVector(stream, codes []byte, values [3]byte, next int) (done, _ int) {
	if done = len(stream) &^ (group - 1); done == 0 || !hasVector {
		return 0, next
	}
	return done, joinAVX2(&codes[0], &stream[:len(stream)+Slack][0], done, &values, next)
}

// peelVector does the whole groups of peel.
func peelVector(words, stream []byte, peeled int) (done int) {
	if done = len(stream) &^ (group - 1); done == 0 || !hasVector {
		return 0
	}
	peelAVX2(&words[0], &stream[0], done, peeled)
	return done
}

// unpeelVector does the whole groups of unpeel.
func unpeelVector(stream, words []byte, peeled int) (done int) {
	if done = len(stream) &^ (group - 1); done == 0 || !hasVector {
		return 0
	}
	unpeelAVX2(&words[0], &stream[0], done, peeled)
	return done
}

//go:noescape
func peelAVX2(words, stream *byte, n, peeled int)

//go:noescape
func unpeelAVX2(words, stream *byte, n, peeled int)

//go:noescape
func splitAVX2(codes, stream *byte, n int, values *[3]byte, packing *[256][8]byte) (left int)

//go:noescape
func joinAVX2(codes, stream *byte, n int, values *[3]byte, next int) (after int)
