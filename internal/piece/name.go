// Package piece keeps pieces on the disk of a host or stager, serves them to
// other nodes, and holds the client for those routes.
//
// A piece is a shard or a staged copy, and its Name is also its file's name. Store says
// how a piece is made durable, and Folder how a node knows that a folder is its own.
package piece

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"

	"granary/internal/catalog"
)

// Copy is the Index of a staged copy. Shards have the indexes from 0 to 29.
const Copy = catalog.CopyIndex

var (
	// ErrFull means that the store has no room for the piece.
	ErrFull = errors.New("no room for the piece")
	// ErrNotFound means that the store does not hold the piece.
	ErrNotFound = errors.New("no such piece")
	// ErrShort means that the piece ends before the range that was asked for.
	ErrShort = errors.New("the piece is too short")
)

// Name names a piece. A name is never reused for other bytes.
type Name struct {
	Gen     uint64
	Attempt uint64
	Index   uint8
}

// NameAt is the name of the piece that the catalog lists at a location.
func NameAt(at catalog.Location) Name { return Name{at.Gen, at.Attempt, at.Index} }

// CopyName is the name of the staged copies that an attempt writes.
func CopyName(gen, attempt uint64) Name { return Name{gen, attempt, Copy} }

// On is the location of the piece on a node. It is the reverse of NameAt.
func (n Name) On(node catalog.NodeID) catalog.Location {
	return catalog.Location{Node: node, Gen: n.Gen, Attempt: n.Attempt, Index: n.Index}
}

// Compare orders names by generation, attempt and index.
func (n Name) Compare(o Name) int {
	return cmp.Or(cmp.Compare(n.Gen, o.Gen), cmp.Compare(n.Attempt, o.Attempt), cmp.Compare(n.Index, o.Index))
}

// String is the piece's file name. Such names sort as Compare does.
func (n Name) String() string {
	b := binary.BigEndian.AppendUint64(nil, n.Gen)
	b = binary.BigEndian.AppendUint64(b, n.Attempt)
	s := hex.EncodeToString(append(b, n.Index))
	return s[:16] + "-" + s[16:32] + "-" + s[32:]
}

// parseName accepts exactly what String returns.
func parseName(s string) (Name, bool) {
	if len(s) != 36 {
		return Name{}, false
	}
	b, err := hex.DecodeString(s[:16] + s[17:33] + s[34:])
	if err != nil {
		return Name{}, false
	}
	n := Name{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:]), b[16]}
	return n, n.String() == s
}

// Put describes a piece that is about to be written.
type Put struct {
	Name   Name
	Len    int64 // the piece's length, which is reserved before the first byte is read
	AtMost bool  // Len is only an upper bound, and the piece may end sooner
	Repair bool  // the piece may use the part of the capacity that is kept back for repair
}

// Receipt says that a piece is synced to disk.
type Receipt struct {
	Boot uint64 // the incarnation of the store that holds it
}

// MaxBatch is the most pieces in one page of a list, or in one delete request.
const MaxBatch = 10_000

// Range selects the pieces of the generations from FromGen up to but not including ToGen.
type Range struct {
	FromGen, ToGen uint64
	After          *Name // if set, only later names: the last one of the previous page
	Limit          int   // 0 means MaxBatch
}

func (r Range) holds(n Name) bool {
	return n.Gen >= r.FromGen && n.Gen < r.ToGen && (r.After == nil || n.Compare(*r.After) > 0)
}

func (r Range) limit() int { return min(cmp.Or(max(r.Limit, 0), MaxBatch), MaxBatch) }

// Info is a listed piece.
type Info struct {
	Name Name
	Size int64
}

// Page is the start of a Range, in name order.
type Page struct {
	Boot   uint64
	Pieces []Info
	More   bool // the range goes on after the last of Pieces
}
