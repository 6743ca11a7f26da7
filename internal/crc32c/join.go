package crc32c

import "hash/crc32"

// Join returns the checksum of two strings of bytes end to end, given that of each and the length of the second.
func Join(first, second uint32, secondLen int64) uint32 {
	// Each byte of the second multiplies the first by x to the eighth. A polynomial's constant term is its highest bit.
	for power := uint32(1 << (31 - 8)); secondLen > 0; secondLen, power = secondLen/2, times(power, power) {
		if secondLen%2 == 1 {
			first = times(first, power)
		}
	}
	return first ^ second
}

func times(a, b uint32) (product uint32) {
	for ; a != 0; a, b = a<<1, b>>1^b&1*crc32.Castagnoli {
		product ^= a >> 31 * b
	}
	return product
}
