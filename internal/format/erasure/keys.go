package erasure

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"granary/internal/aesgcm"
	"granary/internal/must"
)

// These are the versions of a sealed block. A block's nonce follows from its position, so one key must never seal
// two different contents for the same position.
//
// A block of version 1 is sealed with its generation's key. The first release wrote all shards so, and did not
// check what it sealed. It may thus have sealed wrong bytes at some position, and sealing the right ones there with
// the same key would let hosts forge blocks. So a block of version 2 is sealed with a key that is derived for the
// attempt that writes it, and that no other job uses.
const (
	generationKeyed = 1
	attemptKeyed    = 2
)

// GenerationKey is given in place of an attempt to seal blocks of version 1. Only backups are still written that way.
const GenerationKey = 0

// Shard names a shard of a generation.
type Shard struct {
	Index   int
	Attempt uint64 // the attempt that wrote it
}

// sealer seals and opens blocks under one key.
type sealer struct {
	version byte
	key     *aesgcm.Key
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
	s.key = aesgcm.New([32]byte(key))
	s.context = append(binary.BigEndian.AppendUint64([]byte{s.version, codecNone}, c.ref.Gen), c.ref.TableSum[:]...)
	c.sealers.Store(attempt, s)
	return s
}

// openerOf returns the sealer that can open a block of the shard, going by the version in the block's first byte.
func (c *Coder) openerOf(shard Shard, sealed []byte) *sealer {
	if sealed[0] == generationKeyed {
		return c.sealerOf(GenerationKey)
	}
	return c.sealerOf(shard.Attempt)
}

func nonce(index, stripe int) (n aesgcm.Nonce) {
	binary.BigEndian.PutUint32(n[:], uint32(index))
	binary.BigEndian.PutUint64(n[4:], uint64(stripe))
	return n
}

// seal appends the sealed form of plain to dst.
func (s *sealer) seal(dst []byte, index, stripe int, plain []byte) []byte {
	return s.key.Seal(append(dst, s.version, codecNone), nonce(index, stripe), s.context, plain)
}
