// Package crc32c computes CRC-32C. Every stored byte is checked by it at each hop, and hash/crc32 uses the processor's widest
// vectors only for another polynomial.
package crc32c

import "hash/crc32"

var table = crc32.MakeTable(crc32.Castagnoli)

// Update returns the checksum of some bytes followed by b, given that of those bytes. No bytes have the checksum zero.
func Update(sum uint32, b []byte) uint32 {
	sum, rest := updateByVectors(sum, b)
	return crc32.Update(sum, table, rest)
}
