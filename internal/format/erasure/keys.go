package erasure

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"granary/internal/must"
)

// Nonces follow from a block's position, so a key must never seal two contents.
//
// A block of version 1 is sealed with its generation's key. The first release did not
// check what it sealed, so under that key a position may have held wrong bytes, and
// sealing the right ones there would let hosts forge blocks. A block of version 2 is
// sealed with a key derived for the attempt that writes it, which no other job uses.
const (
	generationKeyed = 1
	attemptKeyed    = 2
)

// GenerationKey, in place of an attempt, seals blocks of version 1.
const GenerationKey = 0

// Shard names a shard of a generation.
type Shard struct {
	Index   int
	Attempt uint64 // the attempt that wrote it
}

// sealer seals and opens blocks under one key.
type sealer struct {
	version byte
	aead    cipher.AEAD
	context []byte // authenticated with every block
}

// sealerOf returns the sealer of an attempt, or of GenerationKey.
func (c *Coder) sealerOf(attempt uint64) *sealer {
	if s, ok := c.sealers.Load(attempt); ok {
		return s.(*sealer)
	}
	s, key := &sealer{version: generationKeyed}, c.key[:]
	if attempt != GenerationKey {
		info := binary.BigEndian.AppendUint64([]byte("granary shard"), attempt)
		s.version, key = attemptKeyed, must.Get(hkdf.Expand(sha256.New, key, string(info), len(key)))
	}
	s.aead = must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key))))
	s.context = append(binary.BigEndian.AppendUint64([]byte{s.version, codecNone}, c.ref.Gen), c.ref.TableSum[:]...)
	c.sealers.Store(attempt, s)
	return s
}

// openerOf returns the sealer that a block of the shard claims to come from.
func (c *Coder) openerOf(shard Shard, sealed []byte) *sealer {
	if sealed[0] == generationKeyed {
		return c.sealerOf(GenerationKey)
	}
	return c.sealerOf(shard.Attempt)
}

func nonce(index, stripe int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(make([]byte, 0, 12), uint32(index)), uint64(stripe))
}

// seal appends the sealed form of plain to dst.
func (s *sealer) seal(dst []byte, index, stripe int, plain []byte) []byte {
	return s.aead.Seal(append(dst, s.version, codecNone), nonce(index, stripe), plain, s.context)
}
