package upload

import (
	"github.com/cespare/xxhash/v2"

	"granary/internal/format/bundle"
)

// Verified is an uploaded bundle that has matched its hash.
type Verified struct {
	Ref      bundle.Ref
	Table    bundle.Table
	Body     []byte   // valid only during the call that it is given to, unless that is Upload.Unstaged
	Openings []uint64 // the Opening of each chunk
	// Resent says that the hub had the bundle already, so these bytes are not staged.
	Resent bool
}

// OpeningLen is how many of a file's first bytes a client sends when it announces the file.
const OpeningLen = 512

// Opening is a checksum of the first OpeningLen bytes of a file or a chunk. It shows which chunk starts which file.
func Opening(b []byte) uint64 { return xxhash.Sum64(b[:min(len(b), OpeningLen)]) }

func (in *incoming) verified(ref bundle.Ref) Verified {
	return Verified{Ref: ref, Table: in.table, Body: in.body(), Openings: in.openings}
}
