package catalog

// Meta is the catalog's one row of counters.
type Meta struct {
	Versions
	Version Version `cbor:",omitzero" since:"2"` // the cluster's, or zero for V1

	LastID    uint64 // of generations, attempts and whatever else needs a number that is never reused
	LastNode  NodeID
	DomainCap int // most shards of one bundle in one failure domain

	Epoch     uint64 // part of casUrl: a new value makes clients forget the bundles they know
	Pass      uint64 // the latest cleanup pass
	EpochPass uint64 // the latest pass that changed Epoch

	Bundles      int64
	Staged       int64 // bundles that have staged copies
	StagedBytes  int64 // their size, counting each once
	Placed       int64 // bundles that have had all 30 shards
	UniqueBytes  int64 // bundles' size as uploaded
	LogicalBytes int64 // size of the committed files, counting each once in each repository
}

var metas = newTable[Meta](0x10)

func init() {
	registerQuery(V1, "GetMeta", GetMeta{})
	registerQuery(V1, "GetEpoch", GetEpoch{})
}

// Meta returns the counters. Only a command may change them.
func (v *View) Meta() *Meta {
	if v.meta == nil {
		m, _ := metas.get(v, nil)
		v.meta = &m
	}
	return v.meta
}

func (tx *Tx) newID() uint64 {
	tx.meta.LastID++
	return tx.meta.LastID
}

// namesChanged and dataChanged invalidate what gateways have cached; see Versions.
func (tx *Tx) namesChanged() { tx.meta.Names = tx.meta.Step }
func (tx *Tx) dataChanged()  { tx.meta.Data = tx.meta.Step }

func (tx *Tx) newEpoch() {
	tx.meta.Epoch++
	tx.namesChanged()
}

// GetMeta reads the counters.
type GetMeta struct{}

// Run implements Query.
func (GetMeta) Run(v *View) (Meta, error) { return *v.Meta(), nil }

// GetEpoch reads Meta.Epoch. It may be cached by Versions.Names.
type GetEpoch struct{}

// Run implements Query.
func (GetEpoch) Run(v *View) (uint64, error) { return v.Meta().Epoch, nil }
