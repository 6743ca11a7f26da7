package piece

import (
	"cmp"
	"errors"
	"time"
)

var (
	// ErrFull means that the store has no room for the piece.
	ErrFull = errors.New("no room for the piece")
	// ErrNotFound means that the store does not have the piece.
	ErrNotFound = errors.New("no such piece")
	// ErrShort means that the piece ends before the range that was asked for.
	ErrShort = errors.New("the piece is too short")
	// ErrUnreadable means that the store has the piece, and its disk has just failed to read it. That may pass.
	ErrUnreadable = errors.New("the disk cannot read the piece")
)

// Put describes a piece that is about to be written.
type Put struct {
	Name   Name
	Len    int64 // the piece's length, which is reserved before the first byte is read
	AtMost bool  // Len is only an upper bound, and the piece may end sooner
	Repair bool  // the piece may use the part of the capacity that is reserved for repair
	IsPack bool  // the piece has patches, and takes turns with large uploads

	// Headroom is the part of Len that is reserved but will never be written. A large upload asks for some so that it
	// leaves room for small ones. The Tenant's files may stay in that room.
	Headroom int64

	// InChain asks a stager to take part in a chain: see Upload.InChain. PassesOn says that another is likely to read this copy.
	InChain, PassesOn bool

	// ReportEvery is how often the sender wants to hear how much has arrived. See ReportGap.
	ReportEvery time.Duration

	keepOld bool // if a piece of the same name exists, it must not change
}

// Receipt says that a piece is synced to disk.
type Receipt struct {
	Boot uint64 // the incarnation of the store that synced it
	Sum  uint32 `cbor:",omitempty"` // the piece's CRC-32C, if the store was to fetch it from another
}

// MaxBatch is the most pieces in one page of a list, or in one delete request.
const MaxBatch = 10_000

// Range selects the pieces of the generations from FromGen up to but not including ToGen.
type Range struct {
	FromGen, ToGen uint64
	After          *Name // if set, only later names: the last one of the previous page
	Limit          int   // 0 means MaxBatch
}

func (r Range) includes(n Name) bool {
	return n.Gen >= r.FromGen && n.Gen < r.ToGen && (r.After == nil || n.Compare(*r.After) > 0)
}

func (r Range) limit() int { return min(cmp.Or(max(r.Limit, 0), MaxBatch), MaxBatch) }

// Info is a listed piece.
type Info struct {
	Name Name
	Size int64
}

// ListPage is the start of a Range, in name order.
type ListPage struct {
	Boot   uint64
	Pieces []Info
	More   bool // the range goes on after the last of Pieces
}
