package tiers

// This file picks a stream's tiers by a sample. Nothing here is part of the format.

import (
	"math"
	"slices"
)

const (
	places, each = 32, 32
	sampleLen    = places * each
	// tolerated is how many bits for each byte the tiers may take over the entropy. Beyond that, Huffman's code is worth its time.
	tolerated = 0.5
)

// bitsFor is the information in a value that a sample has so many times, summed over those times.
var bitsFor = func() (bits [sampleLen + 1]float32) {
	for n := 1; n <= sampleLen; n++ {
		bits[n] = float32(float64(n) * math.Log2(sampleLen/float64(n)))
	}
	return bits
}()

// choose returns how many bits to peel, and appends the values of each tier. There may be none.
func choose(room, stream []byte) (peeled int, values []byte) {
	if len(stream) < sampleLen {
		return 0, nil
	}
	var counts [256]uint32
	for place := range places {
		for _, b := range stream[place*len(stream)/places:][:each] {
			counts[b]++
		}
	}
	var entropy float32
	for _, n := range &counts {
		entropy += bitsFor[n]
	}
	least, scratch := int(entropy+tolerated*sampleLen), make([]byte, 0, 3*mostTiers)
	for bits := range mostPeeled + 1 {
		if bits*sampleLen+2*sampleLen >= least {
			break
		}
		if tried, cost := tiersFor(scratch, &counts, 1<<bits); len(tried) > 0 && bits*sampleLen+cost < least {
			peeled, values, least = bits, append(room[:0], tried...), bits*sampleLen+cost
		}
		for value := 0; value < len(counts); value += 2 << bits {
			counts[value] += counts[value+1<<bits]
		}
	}
	return peeled, values
}

// tiersFor appends the values of the tiers that pay, and returns the bits that the sample then takes. Only multiples of step occur.
func tiersFor(values []byte, counts *[256]uint32, step int) (_ []byte, cost int) {
	const mostValues = 2 * 3 * mostTiers    // With more, tiers would leave too much.
	ranked := make([]uint32, 0, mostValues) // each is a count, and then its value
	for value := 0; value < len(counts); value += step {
		if counts[value] > 0 && len(ranked) == mostValues {
			return nil, 0
		} else if counts[value] > 0 {
			ranked = append(ranked, counts[value]<<8|uint32(value))
		}
	}
	slices.Sort(ranked)
	slices.Reverse(ranked)
	left := sampleLen
	for ; len(ranked) >= 3 && len(values) < 3*mostTiers; ranked = ranked[3:] {
		taken := int(ranked[0]>>8 + ranked[1]>>8 + ranked[2]>>8)
		if 4*taken <= left {
			break
		}
		values, cost, left = append(values, byte(ranked[0]), byte(ranked[1]), byte(ranked[2])), cost+2*left, left-taken
	}
	return values, cost + 8*left
}
