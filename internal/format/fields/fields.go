// Package fields writes and reads a series of unsigned varints and byte strings.
package fields

import "encoding/binary"

// Append appends numbers to dst.
func Append(dst []byte, numbers ...int) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

// Reader consumes untrusted bytes. After a failure it yields only zeros and empty strings, so a parser can check once,
// at its end.
type Reader struct {
	Rest   []byte
	Failed bool
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.Rest, r.Failed = nil, true }

// Done reports whether all the input has been read without a failure.
func (r *Reader) Done() bool { return !r.Failed && len(r.Rest) == 0 }

// Number reads a number, and fails if it is above most, which must not be negative.
func (r *Reader) Number(most int) int {
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 || v > uint64(most) {
		r.Fail()
		return 0
	}
	r.Rest = r.Rest[n:]
	return int(v)
}

// Take reads n bytes, without copying them.
func (r *Reader) Take(n int) (b []byte) {
	if n > len(r.Rest) {
		r.Fail()
		return nil
	}
	b, r.Rest = r.Rest[:n], r.Rest[n:]
	return b
}
