// Package aesgcm is the AES-GCM of crypto/cipher, in the shape that shards and TLS records need.
package aesgcm

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"slices"

	"granary/internal/must"
)

// TagLen is how much longer a message is once it has been sealed.
const TagLen = 16

// Nonce must differ between any two messages that one Key seals.
type Nonce [12]byte

// ErrNotAuthentic means that a message, its nonce or its context is not what was sealed with this key.
var ErrNotAuthentic = errors.New("the message is not authentic")

// Key seals and opens messages. It is safe for concurrent use.
type Key struct{ standard cipher.AEAD }

// New returns the Key for a secret of 16 or 32 bytes.
func New[Secret [16]byte | [32]byte](secret Secret) *Key {
	raw := make([]byte, len(secret))
	for i := range raw {
		raw[i] = secret[i]
	}
	return &Key{must.Get(cipher.NewGCM(must.Get(aes.NewCipher(raw))))}
}

// Seal appends to dst the encryption of plain and suffix, and a tag that authenticates both them and context.
func (k *Key) Seal(dst []byte, nonce Nonce, context, plain []byte, suffix ...byte) []byte {
	dst = slices.Grow(dst, len(plain)+len(suffix)+TagLen)
	if len(suffix) > 0 {
		plain = append(append(dst[len(dst):], plain...), suffix...)
	}
	return k.standard.Seal(dst, nonce[:], plain, context)
}

// Open authenticates sealed, and decrypts it into plain, which must be TagLen shorter. If it fails, plain is cleared.
func (k *Key) Open(plain []byte, nonce Nonce, context, sealed []byte) error {
	if _, err := k.standard.Open(plain[:0], nonce[:], sealed, context); err != nil {
		clear(plain)
		return ErrNotAuthentic
	}
	return nil
}
