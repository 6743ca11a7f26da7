// Package piece stores pieces on the disk of a host or stager, or in object storage, and serves them to other nodes.
// It also has the client for those routes.
//
// A piece is a shard or a staged copy, and its Name is also the name of its file. The comment on Store explains how
// a piece is made durable, and that on Folder how a node knows that a folder is its own.
package piece

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

// Copy is the Index of a staged copy. Shards have the indexes from 0 to 29.
const Copy = storage.CopyIndex

// Name names a piece. A name is never reused for other bytes.
type Name struct {
	Gen     uint64
	Attempt uint64
	Index   uint8
}

// NameAt is the name of the piece that the catalog lists at a location.
func NameAt(at storage.Location) Name { return Name{at.Gen, at.Attempt, at.Index} }

// CopyName is the name of the staged copies that an attempt writes.
func CopyName(gen, attempt uint64) Name { return Name{gen, attempt, Copy} }

// On is the location of the piece on a node. It is the reverse of NameAt.
func (n Name) On(node catalog.NodeID) storage.Location {
	return storage.Location{Node: node, Gen: n.Gen, Attempt: n.Attempt, Index: n.Index}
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
