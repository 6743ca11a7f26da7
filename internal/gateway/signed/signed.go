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

// Codec signs values for one purpose. They are readable by whoever holds the text.
type Codec[T any] struct{ key [32]byte }

// New derives the purpose's key. A change to T's meaning needs a new purpose.
func New[T any](secret rpc.Secret, purpose string) Codec[T] { return Codec[T]{secret.Derive(purpose)} }

// Sign returns text that is safe in a URL or a header.
func (c Codec[T]) Sign(v T) string {
	b := catalog.Marshal(v)
	return base64.RawURLEncoding.EncodeToString(append(b, c.mac(b)...))
}

// Open returns the value in text, if Sign made it.
func (c Codec[T]) Open(text string) (v T, ok bool) {
	b, err := base64.RawURLEncoding.Strict().DecodeString(text)
	n := len(b) - macLen
	if err != nil || n < 0 || !hmac.Equal(b[n:], c.mac(b[:n])) {
		return v, false
	}
	err = catalog.Unmarshal(b[:n], &v)
	return v, err == nil
}

// Name returns text that stands for v. It does not reveal v, and cannot be worked out from v without the key.
func (c Codec[T]) Name(v T) string { return hex.EncodeToString(c.mac(catalog.Marshal(v))) }

func (c Codec[T]) mac(b []byte) []byte {
	mac := hmac.New(sha256.New, c.key[:])
	mac.Write(b)
	return mac.Sum(nil)[:macLen]
}
