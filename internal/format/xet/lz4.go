package xet

import (
	"bytes"
	"io"

	"github.com/pierrec/lz4/v4"
)

// The stock client writes LZ4 frames of independent blocks with no checksums,
// under one of two headers that differ in the largest block.
const (
	lz4Magic     = "\x04\x22\x4d\x18"
	lz4Header64  = lz4Magic + "\x60\x40\x82"
	lz4Header256 = lz4Magic + "\x60\x50\xfb"

	lz4HeaderLen = len(lz4Header64)
	lz4Stored    = 1 << 31 // this bit in a block's length means that the block is not compressed

	lz4FlagDictionary = 1 << 0
	lz4FlagReserved   = 1 << 1
	lz4FlagContentSum = 1 << 2
	lz4FlagSize       = 1 << 3
	lz4FlagBlockSums  = 1 << 4
)

var errLZ4 = malformed("a chunk is not one LZ4 frame of the stated size")

// decodeLZ4 fills dst exactly from src. Whatever it accepts is later served to
// other people's clients, so it insists on one frame with nothing after it.
func decodeLZ4(dst, src []byte) error {
	if len(src) < lz4HeaderLen {
		return errLZ4
	}
	var blockLimit int
	switch string(src[:lz4HeaderLen]) {
	case lz4Header64:
		blockLimit = 64 << 10
	case lz4Header256:
		blockLimit = 256 << 10
	default:
		return decodeOtherLZ4(dst, src)
	}
	for src = src[lz4HeaderLen:]; len(src) > 4; {
		word := le.Uint32(src)
		size := int(word &^ lz4Stored)
		if size == 0 || size > blockLimit || size > len(src)-4 {
			return errLZ4
		}
		block, room, n := src[4:4+size], dst[:min(len(dst), blockLimit)], size
		if word&lz4Stored == 0 {
			var err error
			if n, err = lz4.UncompressBlock(block, room); err != nil || n == 0 || mayEndInMatch(block, room[:n]) && !endsInLiterals(block) {
				return errLZ4
			}
		} else if copy(room, block) < size {
			return errLZ4
		}
		dst, src = dst[n:], src[4+size:]
	}
	if len(dst) != 0 || len(src) != 4 || le.Uint32(src) != 0 {
		return errLZ4
	}
	return nil
}

// endsInLiterals reports whether the last sequence of a block has only literals and no match. The LZ4 format requires
// that, and the stock client enforces it, but our library does not.
func endsInLiterals(block []byte) bool {
	at := 0
	length := func(nibble byte) int {
		n := int(nibble)
		for more := nibble == 15; more && at < len(block); at++ {
			n, more = n+int(block[at]), block[at] == 255
		}
		return n
	}
	for at < len(block) {
		token := block[at]
		at++
		literals := length(token >> 4)
		at += literals
		if at == len(block) {
			return true
		}
		at += 2 // the offset
		length(token & 15)
	}
	return false
}

// mayEndInMatch is a quick test that lets most blocks skip endsInLiterals. If a block ends in a match, that match
// copies at least the last 4 bytes. Its offset is then followed by nothing, by one byte of length, or by several bytes
// of length of which all but the last are 255.
func mayEndInMatch(block, decoded []byte) bool {
	n, last := len(block), len(decoded)-4
	if n < 3 || last < 0 || block[n-2] == 255 {
		return true
	}
	copies := func(offset []byte) bool {
		from := last - int(le.Uint16(offset))
		return from >= 0 && le.Uint32(decoded[from:]) == le.Uint32(decoded[last:])
	}
	return copies(block[n-2:]) || copies(block[n-3:])
}

// decodeOtherLZ4 handles frames with linked blocks, checksums or a size, as other clients write them.
func decodeOtherLZ4(dst, src []byte) error {
	flags := src[4]
	if string(src[:4]) != lz4Magic || flags>>6 != 1 || flags&(lz4FlagDictionary|lz4FlagReserved) != 0 || src[5]&0xcf != 0x40 {
		return errLZ4
	}
	optional := func(flag byte, n int) int {
		if flags&flag == 0 {
			return 0
		}
		return n
	}
	at := lz4HeaderLen + optional(lz4FlagSize, 8)
	for at+4 <= len(src) && le.Uint32(src[at:]) != 0 {
		word := le.Uint32(src[at:])
		size := int(word &^ lz4Stored)
		if size == 0 || size > len(src)-at-4 || word&lz4Stored == 0 && !endsInLiterals(src[at+4:][:size]) {
			return errLZ4
		}
		at += 4 + size + optional(lz4FlagBlockSums, 4)
	}
	if at+4+optional(lz4FlagContentSum, 4) != len(src) || flags&lz4FlagSize != 0 && le.Uint64(src[6:]) != uint64(len(dst)) {
		return errLZ4
	}
	r := lz4.NewReader(bytes.NewReader(src))
	if _, err := io.ReadFull(r, dst); err != nil {
		return errLZ4
	}
	if n, err := r.Read(make([]byte, 1)); n != 0 || err != io.EOF { //nolint:errorlint // Read returns io.EOF bare
		return errLZ4
	}
	return nil
}

// encodeLZ4 writes a frame of src to dst and returns its length, or 0 unless it is shorter than dst.
func encodeLZ4(c *lz4.CompressorCCompat, dst, src []byte) int {
	const overhead = lz4HeaderLen + 4 + 4
	if len(dst) <= overhead+1 {
		return 0
	}
	n, err := c.CompressBlock(src, dst[lz4HeaderLen+4:len(dst)-5:len(dst)-5])
	if err != nil || n == 0 {
		return 0
	}
	header := lz4Header64
	if len(src) > 64<<10 {
		header = lz4Header256
	}
	copy(dst, header)
	le.PutUint32(dst[lz4HeaderLen:], uint32(n))
	le.PutUint32(dst[lz4HeaderLen+4+n:], 0)
	return overhead + n
}
