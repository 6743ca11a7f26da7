package plan

import "granary/internal/format/peering"

// bitset is a set of parts.
type bitset []uint64

func newBitset(n int) bitset { return make(bitset, (n+63)/64) }

func (b bitset) has(i int) bool { return b[i/64]&(1<<(i%64)) != 0 }
func (b bitset) set(i int)      { b[i/64] |= 1 << (i % 64) }
func (b bitset) clear(i int)    { b[i/64] &^= 1 << (i % 64) }

// wordOf returns a mask of the parts that are in the stripes. The stripes repeat every 16 parts, so the mask is the
// same for each word of a bitset.
func wordOf(s peering.Stripes) uint64 { return uint64(s) * 0x0001_0001_0001_0001 }

// stripesOf returns the stripes of the parts in a word.
func stripesOf(word uint64) peering.Stripes {
	return peering.Stripes(word | word>>16 | word>>32 | word>>48)
}
