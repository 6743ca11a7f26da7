package catalog

import (
	"encoding/hex"
	"fmt"
)

// NodeID names a stager, gateway or host. It is never zero and never reused.
type NodeID uint32

// UserID names an account for ever. Zero is a caller with no token.
//
// A scoped token acts under an id of its own, which stands for its user with less access. So whatever
// is judged, cached or remembered by the caller's id keeps within the scope, and need not know of scopes.
type UserID uint64

// From the top, a scoped id has a set bit, the low bits of the user's id, and serialBits bits of a serial number.
const (
	scopedBit  = 1 << 63
	serialBits = 40
)

// WithScope makes an id for one of the user's scoped tokens. The caller checks that it is unused.
func (u UserID) WithScope(serial uint64) UserID {
	return scopedBit | u<<serialBits | UserID(serial%(1<<serialBits))
}

// Scoped reports whether the id is that of a scoped token.
func (u UserID) Scoped() bool { return u&scopedBit != 0 }

// Share returns the id by which the caller gets a fair share of a resource. It is the same for all of a
// user's scoped tokens, so that making more tokens gains nothing.
func (u UserID) Share() UserID {
	if u.Scoped() {
		return u >> serialBits << serialBits
	}
	return u
}

// RepoID names a repository for ever, whatever it is called.
type RepoID uint64

// SHA256 is a digest in the usual byte order.
type SHA256 [32]byte

func (s SHA256) String() string { return hex.EncodeToString(s[:]) }

// ObjectID writes an id as the public Hub does, in 24 hexadecimal digits.
func ObjectID[ID ~uint64 | ~int](id ID) string { return fmt.Sprintf("%024x", id) }
