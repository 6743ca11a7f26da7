package xet

// decodeCommon decodes the sequences at the start of an LZ4 block, and returns how many bytes it has written and read.
// It stops before the first sequence that is invalid, has a match of over 273 bytes, or comes near the end of either
// slice. It may write more of dst than it reports.
//
// Grouped weights are thousands of sequences of a few bytes each. Their time is set by the steps from one sequence's
// first byte to the next one's, which here are one load and one shift.
//
//go:noescape
func decodeCommon(dst, block []byte) (written, read int)
