package recipe

import (
	"crypto/sha256"

	"granary/internal/format/fields"
)

// MaxAnswerLen bounds the recipes that one Digest stands for.
const MaxAnswerLen = 256 << 20

// Digest stands for the answer to a Request. A server that has it from the hub can take the recipes from a peer.
type Digest struct {
	Len int
	Sum [sha256.Size]byte
}

// DigestOf returns the digest of an answer, which is given in parts.
func DigestOf(answer ...[]byte) (d Digest) {
	sum := sha256.New()
	for _, part := range answer {
		sum.Write(part)
		d.Len += len(part)
	}
	sum.Sum(d.Sum[:0])
	return d
}

// Marshal returns the wire form.
func (d Digest) Marshal() []byte { return append(fields.Append(nil, d.Len), d.Sum[:]...) }

// ParseDigest undoes Marshal.
func ParseDigest(wire []byte) (d Digest, _ error) {
	r := fields.Reader{Rest: wire}
	d.Len = r.Number(MaxAnswerLen)
	copy(d.Sum[:], r.Take(sha256.Size))
	if !r.Done() {
		return Digest{}, malformed("this is no digest")
	}
	return d, nil
}
