package pack

// This file lets a Maker take a base's decoded bytes from memory, in place of rebuilding them.
//
// The new patch is still proven. Its own stored bytes are decoded and matched with its hashes, as ever. A reader will decode them against
// the base's true bytes, since the base's patch was proven in the same way. So it is enough that the bytes in memory were the true ones.
// Each chunk of them is therefore checked after its last use, with a checksum that was taken when it matched its hash.

import (
	"bytes"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// Decoded is all the chunks of a bundle, end to end. Bytes starts at a page's start. Any of its bits may flip, and any of its
// pages may turn to zeros, even while it is in use.
type Decoded struct {
	Table bundle.Table // of the Member that was made from these bytes
	Bytes []byte
}

// Known has the decoded bytes of some bundles.
type Known map[xet.Hash]Decoded

func (k Known) has(hash xet.Hash) bool { return k[hash].Table != nil }

// isRight reports whether chunk i is right, and so has been until now.
//
// A sender can choose a page whose loss leaves the checksum as it is. So a chunk that has zeros for a page must match its hash.
func (d Decoded) isRight(i int) bool {
	from, to, entry := d.Table.DecodedOffset(i), d.Table.DecodedOffset(i+1), d.Table.Entry(i)
	if bundle.UncompressedEntry(entry.Hash, d.Bytes[from:to]) != entry {
		return false
	}
	for page := from &^ (len(zeroPage) - 1); page < to; page += len(zeroPage) {
		if part := d.Bytes[max(page, from):min(page+len(zeroPage), to)]; bytes.Equal(part, zeroPage[:len(part)]) {
			return xet.ChunkHash(d.Bytes[from:to]) == entry.Hash
		}
	}
	return true
}

// zeroPage is as long as the shortest page of any machine.
var zeroPage [4 << 10]byte
