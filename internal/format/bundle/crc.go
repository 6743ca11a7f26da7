package bundle

import "hash/crc32"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C of b, which is the checksum that a table has for each frame.
func Checksum(b []byte) uint32 { return extendChecksum(0, b) }

// extendChecksum returns the checksum of some bytes followed by b, given the checksum of those bytes.
func extendChecksum(sum uint32, b []byte) uint32 {
	sum, done := extendVector(sum, b)
	return crc32.Update(sum, castagnoli, b[done:])
}
