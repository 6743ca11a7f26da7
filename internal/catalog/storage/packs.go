package storage

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

func init() { catalog.RegisterCommand(catalog.V6, "RecordPack", RecordPack{}) }

const (
	// MaxMembers is the most patches in one pack.
	MaxMembers = 64
	// MaxBases is the most carriers of one patch, beside its own pack.
	MaxBases = 256
	// MaxIntermediates is the most patched bundles on which one patch leans.
	MaxIntermediates = 8
)

// BadBase refuses a patch whose base is gone, is patched, is a pack, lacks a chunk, or is closed to new patches.
const BadBase catalog.Code = "BadBase"

// Member is a bundle whose patch is in a pack.
type Member struct {
	Ref bundle.Ref // describes the bytes that are served; the command chooses Gen
	// Replaces is the generation that was coded, which may be plain or patched. Zero means that the command's User has just
	// sent the bundle as a patch, which counts as an upload of it.
	Replaces uint64
	Dropped  bundle.ChunkSet // all that its table lacks
	Place    Place
	Len      uint32
	Bases    []Carrier // the plain ones, each at most once

	Intermediates []Intermediate
}

// RecordPack stores a pack, and makes its members patched bundles. The sender has opened the pack's generation with
// OpenUpload, and has staged or placed it. It has also decoded every member from the packed bytes and matched every
// chunk's hash, since the command may free the only other copy.
type RecordPack struct {
	Ref      bundle.Ref
	Key      [32]byte
	Receipts []Receipt
	Repo     catalog.RepoID
	Members  []Member
	User     catalog.UserID // see Member.Replaces
}

// Packed is the result of RecordPack.
type Packed struct {
	// Refs has each member's new generation. It is zero for a member that was left as it is, because it or one of its intermediates has
	// another generation by now, or it may not be patched. For one that was sent as a patch, zero means that it must be uploaded plain, and if the
	// hub had it safely already, the Ref is of the stored generation.
	Refs      []bundle.Ref
	Condemned []Location // the pieces that are not needed any more; the caller should delete them
}

// Apply leaves the attempt open if it refuses. After NotDurable the same command can succeed once the bases are topped up.
func (c RecordPack) Apply(tx *catalog.Tx) (out Packed, _ error) {
	hash, o := c.Ref.Hash, Outcome{c.Ref.Gen, c.Ref.Gen, c.Receipts}
	if err := closeUpload(tx, c.Ref); err != nil {
		return Packed{}, err
	}
	if len(c.Members) > MaxMembers || slices.ContainsFunc(c.Members, c.isMalformed) || bundles.Has(tx.View, hash[:]) {
		return Packed{}, catalog.Refuse(catalog.Invalid, "pack %s is malformed, or its hash is not new", hash)
	}
	putNewBundle(tx, hash, bundleRow{Pack: true})
	replaceGeneration(tx, Generation{}, mergeOutcome(tx.View, Generation{Ref: c.Ref, Key: c.Key}, o))
	c.prefetch(tx)
	proven := map[xet.Hash]bool{}
	for _, m := range c.Members {
		ref, condemned, err := c.take(tx, m, proven)
		if err != nil {
			return Packed{}, err
		}
		out.Refs, out.Condemned = append(out.Refs, ref), append(out.Condemned, condemned...)
	}
	if !IsReferenced(tx.View, hash) {
		DeleteBundle(tx, hash, 0) // unusedPieces then lists its pieces
	}
	out.Condemned = append(out.Condemned, unusedPieces(tx.View, o)...)
	return out, nil
}

// prefetch reads ahead the scattered rows of the members and their bases.
func (c RecordPack) prefetch(tx *catalog.Tx) {
	var hashes []xet.Hash
	for _, m := range c.Members {
		hashes = append(hashes, m.Ref.Hash)
		for _, base := range m.Bases[:min(len(m.Bases), 4)] { // it may be refused early, and is not charged for these
			hashes = append(hashes, base.Hash)
		}
	}
	PrefetchBundles(tx, hashes)
}

// RestsOn implements recovery.Resting. It names the bases, the intermediates, and the members for which a stored generation may stand in.
func (c RecordPack) RestsOn(*catalog.View) (hashes []xet.Hash) {
	for _, m := range c.Members {
		if m.Replaces == 0 {
			hashes = append(hashes, m.Ref.Hash)
		}
		for _, base := range m.Bases {
			hashes = append(hashes, base.Hash)
		}
		for _, i := range m.Intermediates {
			hashes = append(hashes, i.Hash)
		}
	}
	return hashes
}

func (c RecordPack) isMalformed(m Member) bool {
	seen := map[xet.Hash]bool{}
	for _, base := range m.Bases {
		if seen[base.Hash] || base.Chunks.Len() == 0 || len(base.Chunks) > xet.MaxBundleChunks/8 || base.Pack {
			return true
		}
		seen[base.Hash] = true
	}
	if len(m.Intermediates) > MaxIntermediates || slices.ContainsFunc(m.Intermediates, func(i Intermediate) bool {
		return i.Chunks <= 0 || i.Chunks > xet.MaxBundleChunks || seen[i.Site.Pack] || i.Site.Pack == c.Ref.Hash
	}) {
		return true
	}
	inPack := m.Place.First <= m.Place.Index && m.Place.Index < m.Place.End && int(m.Place.End) <= c.Ref.Chunks()
	return !inPack || len(m.Bases) > MaxBases || m.Replaces == 0 && (c.User == 0 || len(m.Dropped) > 0)
}

// take makes one member patched if it may be, and returns its entry in Packed.Refs.
func (c RecordPack) take(tx *catalog.Tx, m Member, proven map[xet.Hash]bool) (ref bundle.Ref, condemned []Location, err error) {
	hash := m.Ref.Hash
	b, dropped := BundleByHash(tx.View, hash), ChunksOf(tx.View, hash).Dropped
	supports, mayLean := m.supports(tx.View)
	if m.Replaces != 0 {
		if m.Replaces != b.Ref.Gen || !b.MayBePatched() || !mayLean {
			return ref, nil, nil
		}
		if m.Ref.Chunks() != b.Ref.Chunks() || !slices.Equal(m.Dropped, dropped) {
			return ref, nil, catalog.Refuse(catalog.Invalid, "the patch of bundle %s has other chunks than generation %d", hash, m.Replaces)
		}
		return c.swap(tx, m, supports, proven)
	}

	// The rest does what RecordUpload does.
	single := m.Ref.Chunks() == 1
	switch {
	case b.Pack:
	case b.Standing() >= ToKeepSent && len(dropped) == 0:
		ref = b.Ref
	case b.Base.Dependants == 0 && mayLean:
		if b.Ref.Gen == 0 {
			putNewBundle(tx, hash, bundleRow{Single: single})
		}
		ref, condemned, err = c.swap(tx, m, supports, proven)
	}
	if ref.Gen != 0 {
		row, _ := bundles.Get(tx.View, hash[:])
		row.wantEveryChunk(tx, hash)
		noteUpload(tx, ref, c.User, single)
	}
	return ref, condemned, err
}

// swap checks a member's carriers, and makes its hash stand for a patched generation. proven has the carriers that
// earlier members have found safe. Those have dependants by now, so the command changes none of their pieces.
func (c RecordPack) swap(tx *catalog.Tx, m Member, supports []support, proven map[xet.Hash]bool) (none bundle.Ref, condemned []Location, _ error) {
	carriers := []Carrier{{c.Ref.Hash, m.Place.chunks(), c.Repo, true}}
	for _, s := range supports {
		if !keepCarrier(tx, s.Carrier) {
			return none, nil, catalog.Refuse(BadBase, "a patch cannot lean on bundle %s", s.Hash)
		}
		carriers = append(carriers, s.Carrier)
	}
	for _, carrier := range carriers {
		if proven[carrier.Hash] {
			continue
		}
		proven[carrier.Hash] = true
		// A piece that only counts may be on a disk that was rolled back. Enough to read must be proven, since pieces are given up.
		g := CurrentGeneration(tx.View, carrier.Hash)
		if Assess(tx.View, g).Standing() < ToKeepSent || !ProvenHealth(tx.View, g).Readable() {
			return none, nil, catalog.Refuse(NotDurable, "bundle %s is too short of pieces to carry a patch", carrier.Hash)
		}
	}
	fresh := Generation{Ref: m.Ref, Patch: &Patch{m.Place, m.Len, carriers}}
	fresh.Ref.Gen = tx.NewID()
	addToCosts(tx, m, supports)
	return fresh.Ref, replaceGeneration(tx, CurrentGeneration(tx.View, m.Ref.Hash), fresh), nil
}

// keepCarrier takes the chunks that a new patch needs out of the retired ones. It reports false if no patch may lean on them.
func keepCarrier(tx *catalog.Tx, c Carrier) bool {
	row, _ := bundles.Get(tx.View, c.Hash[:])
	if c.Pack { // An intermediate has these chunks, and supports has found them open.
		return keepChunks(tx, c.Hash, row, c.Chunks)
	}
	b := Bundle{Ref: row.generation(tx.View).Ref, Pack: row.Pack, Base: row.Base}
	beyondEnd := c.Chunks.Minus(bundle.Chunks(0, b.Ref.Chunks()))
	return !row.Patched && b.MayCarry(c.Chunks) && len(beyondEnd) == 0 && KeepBundle(tx, c.Hash, c.Chunks)
}
