// Package signed turns values into text that any gateway can check without the catalog.
package signed

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"

	"granary/internal/catalog"
	"granary/internal/rpc"
)

const macLen = 16

// Codec signs values for one purpose. It does not encrypt them, so whoever has the text can read the value.
type Codec[T any] struct {
	keys    *rpc.Signing
	purpose string
}

// New returns the codec of a purpose. A change to T's meaning needs a new purpose.
func New[T any](secret *rpc.Signing, purpose string) Codec[T] { return Codec[T]{secret, purpose} }

// Sign returns text that is safe in a URL or a header.
func (c Codec[T]) Sign(v T) string {
	b := catalog.Marshal(v)
	return base64.RawURLEncoding.EncodeToString(append(b, mac(c.keys.Keys(c.purpose)[0], b)...))
}

// Open returns the value in text, if Sign made it.
func (c Codec[T]) Open(text string) (v T, ok bool) {
	b, err := base64.RawURLEncoding.Strict().DecodeString(text)
	n := len(b) - macLen
	if err != nil || n < 0 || !c.keys.Verify(c.purpose, func(key [32]byte) bool { return hmac.Equal(b[n:], mac(key, b[:n])) }) {
		return v, false
	}
	err = catalog.Unmarshal(b[:n], &v)
	return v, err == nil
}

// Names returns a keyed hash of v under each of the cluster's keys, of which there are two during a rotation. The
// first is the one to give out. A name does not reveal v, and cannot be worked out from v without the key.
func (c Codec[T]) Names(v T) (names []string) {
	for _, key := range c.keys.Keys(c.purpose) {
		names = append(names, hex.EncodeToString(mac(key, catalog.Marshal(v))))
	}
	return names
}

func mac(key [32]byte, b []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(b)
	return mac.Sum(nil)[:macLen]
}
