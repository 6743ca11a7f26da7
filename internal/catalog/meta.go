package catalog

import (
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
)

// Meta is the catalog's one row of counters. If a cached query reads a counter, each command that changes that
// counter must call NamesChanged.
type Meta struct {
	Versions
	Version Version `cbor:",omitzero" since:"2"` // the cluster's, or zero for V1

	LastID    uint64 // the last number that NewID issued
	LastNode  NodeID
	DomainCap int // most shards of one bundle in one failure domain

	// The numbers that this catalog issues begin above EarlierIDs. It is random, and so tells this catalog from any other
	// that was founded with the same key. Pieces and backups with lower numbers are never deleted or adopted.
	// It is zero if the catalog had bundles or backups at version 1.
	EarlierIDs uint64 `cbor:",omitzero" since:"2"`
	LastIDAtV1 uint64 `cbor:",omitzero" since:"2"` // LastID when the version rose to 2

	LastAct  uint64 `cbor:",omitzero" since:"2"` // the number of the newest audit entry
	Controls uint64 `cbor:",omitzero" since:"2"` // a digest of the control nodes' names, as the audit trail last recorded them

	// DedupEpoch rises whenever all clients must forget which bundles they have sent. It is part of the URL that they upload to
	// (Xet's casUrl), and they forget when that URL changes.
	DedupEpoch     uint64 `cbor:"Epoch"`
	CleanupPass    uint64 `cbor:"Pass"`      // counts the cleanup passes that have begun
	DedupEpochPass uint64 `cbor:"EpochPass"` // the last cleanup pass that raised DedupEpoch, before OnlySendersForget

	// Losses rises whenever some bundle may have stopped being durable, or readable.
	Losses uint64 `cbor:",omitzero" since:"2"`
	// NodesDigest changes with every write to a node's row: see SharedRows.
	NodesDigest uint64 `cbor:",omitzero" since:"4"`

	Bundles      int64
	Staged       int64 // bundles that have staged copies
	StagedBytes  int64 // their size, counting each once
	Placed       int64 // bundles that have had all 30 shards
	UniqueBytes  int64 // bundles' size as uploaded, or as compacted
	LogicalBytes int64 // size of the committed files, counting each once in each repository

	// Patched bundles are left out of the counters of bundles above, which count their packs.
	Patched      int64 `cbor:",omitzero" since:"6"`
	PatchedBytes int64 `cbor:",omitzero" since:"6"` // their size as they are served
	PatchBytes   int64 `cbor:",omitzero" since:"6"` // the size of their patches, which is part of UniqueBytes

	// DeadBytes is the part of UniqueBytes that no file wanted after the last cleanup pass.
	DeadBytes int64 `cbor:",omitzero" since:"2"`

	Timeline Timeline `cbor:",omitzero" since:"2"`

	// These say how far revisions.LearnOldIDs has got with recording the commit ids from before version 3.
	// OldIDStage is zero once it is done.
	OldIDStage int             `cbor:",omitzero" since:"3"`
	OldIDsFrom cbor.ByteString `cbor:",omitzero" since:"3"`
}

var metas = NewTable[Meta](0x10)

func init() { RegisterQuery(V1, "GetMeta", GetMeta{}) }

// Meta returns the counters. Only a command may change them.
func (v *View) Meta() *Meta {
	if v.meta == nil {
		v.meta = new(decodeMeta(metas.Encoded(v, nil)))
	}
	return v.meta
}

type decodedMeta struct {
	raw  string
	meta Meta
}

var lastMeta atomic.Pointer[decodedMeta]

// decodeMeta remembers its last result. Every request reads the row, and decoding it was most of a small query's work.
func decodeMeta(raw []byte) Meta {
	last := lastMeta.Load()
	if last == nil || last.raw != string(raw) {
		last = &decodedMeta{string(raw), decodeRow[Meta](raw)}
		lastMeta.Store(last)
	}
	return last.meta
}

// NewID issues a number that is never used again: for a generation, attempt, account, token, repository or backup.
func (tx *Tx) NewID() uint64 {
	tx.meta.LastID++
	return tx.meta.LastID
}

// NamesChanged makes gateways drop what they have cached by Versions.Names.
func (tx *Tx) NamesChanged() { tx.meta.Names, tx.changedAll = tx.meta.LastCommand, true }

// ReposChanged is NamesChanged for only the repositories whose rows the command writes in ByRepo tables.
func (tx *Tx) ReposChanged() { tx.meta.Names, tx.changedRepos = tx.meta.LastCommand, true }

// DataChanged makes gateways drop what they have cached by Versions.Data.
func (tx *Tx) DataChanged() { tx.meta.Data = tx.meta.LastCommand }

// GetMeta reads the counters.
type GetMeta struct{}

// Run implements Query.
func (GetMeta) Run(v *View) (Meta, error) { return *v.Meta(), nil }
