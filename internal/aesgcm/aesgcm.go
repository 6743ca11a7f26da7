// Package aesgcm is AES-GCM with a 12-byte nonce and a 16-byte tag. It gives exactly the bytes that crypto/cipher
// gives, and leaves short messages and most processors to that package.
//
// It exists because crypto/cipher works on one AES block for each instruction. Processors with VAES work on two or
// four, and every stored byte is encrypted or decrypted a dozen times on its way to the hosts.
package aesgcm

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"slices"
	"sync"

	"granary/internal/must"
)

// TagLen is how much longer a message is once it has been sealed.
const TagLen = 16

// Nonce must differ between any two messages that one Key seals.
type Nonce [12]byte

// ErrNotAuthentic means that a message, its nonce or its context is not what was sealed with this key.
var ErrNotAuthentic = errors.New("the message is not authentic")

// shortest is the length from which the vector code makes up for its longer start and end.
const shortest = 1 << 10

// longest is far below the 64 GiB at which GCM's counter would repeat. Only crypto/cipher checks for that.
const longest = 1 << 30

// Key seals and opens messages. It is safe for concurrent use.
type Key struct {
	standard cipher.AEAD
	// vector is nil on a processor that lacks the instructions. Its tables take 3 kB, so they are made only once a
	// long message comes.
	vector func() *vectorKey
}

// New returns the Key for a secret of 16 or 32 bytes.
func New[Secret [16]byte | [32]byte](secret Secret) *Key {
	raw := make([]byte, len(secret))
	for i := range raw {
		raw[i] = secret[i]
	}
	return newKey(raw, widest)
}

// newKey returns a Key that uses vectors of that many AES blocks, or none if lanes is 0.
func newKey(secret []byte, lanes int) *Key {
	block := must.Get(aes.NewCipher(secret))
	k := &Key{standard: must.Get(cipher.NewGCM(block))}
	if lanes > 0 {
		k.vector = sync.OnceValue(func() *vectorKey { return newVectorKey(secret, block, lanes) })
	}
	return k
}

func (k *Key) usesVectors(message, context []byte) bool {
	return k.vector != nil && len(message) >= shortest && len(message) <= longest && len(context) <= longestContext
}

// Seal appends to dst the encryption of plain, and a tag that authenticates both it and context. If suffix is given,
// the message is plain followed by that one byte. The bytes that Seal appends must not overlap plain.
func (k *Key) Seal(dst []byte, nonce Nonce, context, plain []byte, suffix ...byte) []byte {
	n := len(plain) + len(suffix) + TagLen
	dst = slices.Grow(dst, n)
	out := dst[len(dst):][:n]
	if k.usesVectors(plain, context) && len(suffix) <= 1 {
		k.vector().seal(out, nonce, context, plain, suffix)
	} else {
		if len(suffix) > 0 {
			plain = append(append(out[:0], plain...), suffix...)
		}
		k.standard.Seal(out[:0], slices.Clone(nonce[:]), plain, context)
	}
	return dst[:len(dst)+n]
}

// Intact reports whether long and short messages are still sealed with the same key. They use separate tables, so after a
// bit has flipped in one, a short message that opens would prove nothing of the long ones.
func (k *Key) Intact() bool {
	if k.vector == nil {
		return true
	}
	var nonce Nonce // nothing that is sealed with it here is ever given out
	plain := make([]byte, 3*longestGroup)
	return slices.Equal(k.Seal(nil, nonce, nil, plain), k.standard.Seal(nil, nonce[:], plain, nil))
}

// Open authenticates sealed, and decrypts it into plain, which must be TagLen shorter. The two must either start at the
// same byte or not overlap. If it fails, plain is cleared.
func (k *Key) Open(plain []byte, nonce Nonce, context, sealed []byte) error {
	if len(plain) != len(sealed)-TagLen {
		panic("aesgcm: the room for a message does not have its length")
	}
	var authentic bool
	if k.usesVectors(plain, context) {
		authentic = k.vector().open(plain, nonce, context, sealed)
	} else {
		_, err := k.standard.Open(plain[:0], slices.Clone(nonce[:]), sealed, context)
		authentic = err == nil
	}
	if !authentic {
		clear(plain)
		return ErrNotAuthentic
	}
	return nil
}
