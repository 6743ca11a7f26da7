package catalog

import "encoding/hex"

// NodeID names a stager, gateway or host. It is never zero and never reused.
type NodeID uint32

// UserID names an account for ever. Zero is a caller with no token.
type UserID uint64

// RepoID names a repository for ever, whatever it is called.
type RepoID uint64

// SHA256 is a digest in the usual byte order.
type SHA256 [32]byte

func (s SHA256) String() string { return hex.EncodeToString(s[:]) }
