// Package tiers codes bytes of which a few values are common, such as floats' exponents, several times as fast as Huffman's code.
//
// A tier gives each byte two bits, which name one of three values or say that the byte is left for the next tier. What the last
// tier leaves is written as package huffman does. In fp16 and fp8 an exponent shares its byte with some noise, so the lowest
// bits of each byte may be peeled off first. docs/formats.md has the format, and journal/byte-planes.md the figures.
package tiers

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"granary/internal/format/fields"
	"granary/internal/format/huffman"
)

const (
	mostTiers, mostPeeled = 8, 4
	// A tier's codes come in groups. Each is a word of the lower bits and a word of the higher ones.
	group, groupLen = 32, 8
	// Slack is how much capacity Get needs after its room. It reads those bytes, and ignores them.
	Slack = 16
)

var le = binary.LittleEndian

func codesLen(n int) int { return (n + group - 1) / group * groupLen }

func peeledLen(n, peeled int) int { return codesLen(n) / 2 * peeled }

// Put appends the coded form of a stream, which it destroys.
func Put(dst, stream []byte, h *huffman.Coder) []byte {
	var room [3 * mostTiers]byte
	peeled, values := choose(room[:0], stream)
	dst = append(dst, byte(peeled), byte(len(values)/3))
	extend := func(n int) []byte {
		dst = slices.Grow(dst, n)[:len(dst)+n]
		return dst[len(dst)-n:]
	}
	if peeled > 0 {
		peel(extend(peeledLen(len(stream), peeled)), stream, peeled)
	}
	for three := range slices.Chunk(values, 3) {
		dst = append(dst, three...)
		stream = stream[:split(extend(codesLen(len(stream))), stream, [3]byte(three))]
	}
	if len(values) > 0 && len(stream) < 1<<10 { // A table would take more time than so few bytes are worth.
		return huffman.PutPlain(dst, stream)
	}
	return h.Put(dst, stream)
}

// PutPlain is Put for a stream that is not worth trying to shrink.
func PutPlain(dst, stream []byte) []byte { return huffman.PutPlain(append(dst, 0, 0), stream) }

// Get returns a stream that is as long as room, which has at most 192 KiB, and Slack more of capacity. The stream lies in room, or
// in the input if it did not shrink. The input need not be trusted.
func Get(r *fields.Reader, room []byte, h *huffman.Decoder) []byte {
	peeled, tiers := r.Number(mostPeeled), r.Number(mostTiers)
	lowest := r.Take(peeledLen(len(room), peeled))
	stream := get(r, room, h, tiers)
	if peeled > 0 && tiers == 0 { // The stream may be the input, which must not change.
		r.Fail()
	} else if peeled > 0 && !r.Failed {
		unpeel(stream, lowest, peeled)
	}
	return stream
}

func get(r *fields.Reader, room []byte, h *huffman.Decoder, tiers int) []byte {
	if tiers == 0 {
		if len(room) == 0 {
			return room
		}
		return h.GetPiece(r, room)
	}
	values, codes := r.Take(3), r.Take(codesLen(len(room)))
	left, ok := countLeft(codes, len(room))
	if !ok || r.Failed {
		r.Fail()
		return room
	}
	rest := room[len(room)-left:]
	if got := get(r, rest, h, tiers-1); left > 0 && &got[0] != &rest[0] {
		copy(rest, got)
	}
	join(room, codes, [3]byte(values), len(room)-left)
	return room
}

// countLeft counts the bytes that a tier of n leaves for the next. ok is false if there are codes after the last.
func countLeft(codes []byte, n int) (left int, ok bool) {
	var both uint64
	for ; len(codes) >= groupLen; codes = codes[groupLen:] {
		both = le.Uint64(codes)
		left += bits.OnesCount32(uint32(both & (both >> 32)))
	}
	return left, n%group == 0 || uint32(both|both>>32)>>(n%group) == 0
}

// split writes a tier's codes, moves the bytes that it leaves to the start of the stream, and returns their number.
func split(codes, stream []byte, values [3]byte) (left int) {
	done, left := splitVector(codes, stream, values)
	for ; done < len(stream); done += group {
		var low, high uint32
		for i, b := range stream[done:min(done+group, len(stream))] {
			isLow, isHigh := differs(b, values[0])&differs(b, values[2]), differs(b, values[0])&differs(b, values[1])
			low, high, stream[left] = low|isLow<<i, high|isHigh<<i, b
			left += int(isLow & isHigh)
		}
		le.PutUint64(codes[done/group*groupLen:], uint64(low)|uint64(high)<<32)
	}
	return left
}

// differs is 1 or 0. A branch would be mispredicted half of the time.
func differs(a, b byte) uint32 { return (uint32(a^b) + 255) >> 8 }

// join undoes split, but takes the bytes that were left from the end of the stream, starting at next.
func join(stream, codes []byte, values [3]byte, next int) {
	done, next := joinVector(stream, codes, values, next)
	choices, padded := [4]byte{values[0], values[1], values[2]}, stream[:len(stream)+Slack]
	for ; done < len(stream); done += group {
		both, out := le.Uint64(codes[done/group*groupLen:]), stream[done:min(done+group, len(stream))]
		for i := range out {
			choices[3] = padded[next]
			code := both&1 | both>>31&2
			out[i], next, both = choices[code], next+int(code&(code>>1)), both>>1
		}
	}
}

// peel moves the lowest bits of each byte into words, which has one for each of those bits in each group.
func peel(words, stream []byte, peeled int) {
	for done := peelVector(words, stream, peeled); done < len(stream); done += group {
		in := stream[done:min(done+group, len(stream))]
		for bit := range peeled {
			var word uint32
			for i, b := range in {
				word, in[i] = word|uint32(b>>bit&1)<<i, b&^(1<<bit)
			}
			le.PutUint32(words[4*(done/group*peeled+bit):], word)
		}
	}
}

// unpeel undoes peel.
func unpeel(stream, words []byte, peeled int) {
	for done := unpeelVector(stream, words, peeled); done < len(stream); done += group {
		out := stream[done:min(done+group, len(stream))]
		for bit := range peeled {
			word := le.Uint32(words[4*(done/group*peeled+bit):])
			for i := range out {
				out[i] |= byte(word>>i&1) << bit
			}
		}
	}
}
