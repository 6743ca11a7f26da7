package storage

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
)

// The numbers that the durability promise rests on.
const (
	Shards       = 30 // of a placed bundle
	ShardsNeeded = 10 // to rebuild it
	Copies       = 3  // of a staged bundle

	// CopyIndex stands for a staged copy where a shard's index would.
	CopyIndex = 255
)

// Piece is a shard or staged copy on one node. The zero Piece is an empty slot.
type Piece struct {
	Node       catalog.NodeID
	Attempt    uint64
	NodeStarts uint32 `cbor:"Life"` // the node's Starts when the piece was recorded
	// Missing means that an inventory or a read found it absent or corrupt. It
	// stays listed, and so safe from deletion, until another takes its place:
	// a host that lied or lost a mount may yet produce it.
	Missing bool
	// Wrong means that it is not known to hold the right bytes, though it may
	// authenticate. Such a piece is always Missing too. See JudgeShards.
	Wrong bool `cbor:",omitzero" since:"2"`
}

// Pieces is a list of pieces. It is stored as varints, because shard lists are most of the catalog.
type Pieces []Piece

// wrongFlag lies above the bit for Missing and the 32 bits of NodeStarts.
const wrongFlag = 1 << 33

// MarshalBinary writes each attempt as its difference from the one before.
func (ps Pieces) MarshalBinary() ([]byte, error) {
	b, last := make([]byte, 0, 5*len(ps)), uint64(0)
	for _, p := range ps {
		flags := uint64(p.NodeStarts) << 1
		if p.Missing {
			flags |= 1
		}
		if p.Wrong {
			flags |= wrongFlag
		}
		b = binary.AppendUvarint(b, uint64(p.Node))
		b = binary.AppendUvarint(b, p.Attempt-last)
		b = binary.AppendUvarint(b, flags)
		last = p.Attempt
	}
	return b, nil
}

// UnmarshalBinary is the reverse of MarshalBinary.
func (ps *Pieces) UnmarshalBinary(b []byte) error {
	*ps = nil
	if len(b) > 0 {
		*ps = make(Pieces, 0, min(len(b)/3, Shards))
	}
	for last := uint64(0); len(b) > 0; {
		var f [3]uint64
		for i := range f {
			var n int
			if f[i], n = binary.Uvarint(b); n <= 0 {
				return errors.New("piece list is truncated")
			}
			b = b[n:]
		}
		last += f[1]
		*ps = append(*ps, Piece{catalog.NodeID(f[0]), last, uint32(f[2] >> 1), f[2]&1 != 0, f[2]&wrongFlag != 0})
	}
	return nil
}

// Generation is one stored version of a bundle.
type Generation struct {
	Ref    bundle.Ref  `cbor:"1,keyasint"`
	Key    [32]byte    `cbor:"2,keyasint"`                    // encrypts its shards
	Copies Pieces      `cbor:"3,keyasint"`                    // on different stagers
	Shards Pieces      `cbor:"4,keyasint"`                    // empty, or 30 slots by index, on different hosts
	Placed bool        `cbor:"5,keyasint"`                    // it has had all 30 at once
	Held   []HeldShard `cbor:"6,keyasint,omitzero" since:"2"` // only if it is placed

	// Patch is set if the generation is a patched one, which has no key and no pieces.
	Patch *Patch `cbor:"7,keyasint,omitzero" since:"6"`
	// CarrierRefs has the current generation of each of Patch.Carriers. Only GetGenerations sets it.
	CarrierRefs []bundle.Ref `cbor:"8,keyasint,omitzero" since:"6"`
}

// Location names one piece on one node.
type Location struct {
	_       struct{} `cbor:",toarray"`
	Node    catalog.NodeID
	Gen     uint64
	Attempt uint64
	Index   uint8 // a shard's, or CopyIndex
}

// WithOnly returns a copy of g that lists this one shard and no other, so that a reader has to read that very piece.
func (g Generation) WithOnly(at Location) Generation {
	g.Shards = make(Pieces, Shards)
	g.Shards[at.Index] = Piece{Node: at.Node, Attempt: at.Attempt}
	return g
}

// cloned returns g with lists of its own.
func (g Generation) cloned() Generation {
	g.Copies, g.Shards, g.Held = slices.Clone(g.Copies), slices.Clone(g.Shards), slices.Clone(g.Held)
	return g
}

// Pieces yields every listed piece and its location.
func (g *Generation) Pieces() iter.Seq2[Location, *Piece] {
	return func(yield func(Location, *Piece) bool) {
		for i := range g.Copies {
			if p := &g.Copies[i]; !yield(g.locate(*p, CopyIndex), p) {
				return
			}
		}
		for i := range g.Shards {
			if p := &g.Shards[i]; p.Node != 0 && !yield(g.locate(*p, uint8(i)), p) {
				return
			}
		}
		for i := range g.Held {
			if h := &g.Held[i]; !yield(g.locate(h.Piece, h.Index), &h.Piece) {
				return
			}
		}
	}
}

func (g *Generation) locate(p Piece, index uint8) Location {
	return Location{Node: p.Node, Gen: g.Ref.Gen, Attempt: p.Attempt, Index: index}
}

func (g *Generation) piece(at Location) *Piece {
	for l, p := range g.Pieces() {
		if l == at {
			return p
		}
	}
	return nil
}

// Health is how many of a generation's pieces count.
type Health struct {
	Copies, Shards int
	// Held counts the shards that the hosts lack and that at least one stager holds. SafelyHeld counts those of
	// them that three stagers hold.
	Held       int `cbor:",omitzero" since:"2"`
	SafelyHeld int `cbor:",omitzero" since:"2"`
}

// Durable reports whether the pieces are as many as the durability promise needs.
func (h Health) Durable() bool { return h.Copies >= Copies || h.Shards+h.SafelyHeld == Shards }

// AllShards is how many different shards there are, on hosts or held.
func (h Health) AllShards() int { return h.Shards + h.Held }

// Readable reports whether the pieces that count are enough to read the bundle.
func (h Health) Readable() bool { return h.Copies > 0 || h.AllShards() >= ShardsNeeded }

// HealthOf counts g's pieces.
func HealthOf(v *catalog.View, g Generation) Health {
	return g.HealthBy(func(p Piece, _ uint8) bool { return pieceCounts(v, p) })
}

// HealthBy counts the pieces for which test is true. It gives test a shard's index or CopyIndex too.
func (g *Generation) HealthBy(test func(p Piece, index uint8) bool) (h Health) {
	for _, p := range g.Copies {
		if test(p, CopyIndex) {
			h.Copies++
		}
	}
	var holders [Shards]uint8
	for _, held := range g.Held {
		if test(held.Piece, held.Index) {
			holders[held.Index]++
		}
	}
	for i, p := range g.Shards {
		switch {
		case test(p, uint8(i)):
			h.Shards++
		case holders[i] >= Copies:
			h.Held, h.SafelyHeld = h.Held+1, h.SafelyHeld+1
		case holders[i] > 0:
			h.Held++
		}
	}
	return h
}

func pieceCounts(v *catalog.View, p Piece) bool { return sharedNode(v, p.Node).Counts(p) }

var (
	generations = catalog.NewTable[generationRow](0x15).Followed() // generation
	staged      = catalog.NewTable[time.Time](0x16)                // generation that has pieces on stagers: since when
)

func init() {
	catalog.RegisterQuery(catalog.V1, "GetGenerations", GetGenerations{})
	catalog.RegisterQuery(catalog.V2, "FilterGone", FilterGone{})
}

// GenerationByID reads one plain generation. Once it is gone it never returns.
func GenerationByID(v *catalog.View, gen uint64) (Generation, bool) {
	g, ok := generations.Get(v, catalog.IDKey(gen))
	return Generation(g), ok
}

// Generations yields the plain generations from the given one up.
func Generations(v *catalog.View, from uint64) iter.Seq[Generation] {
	return func(yield func(Generation) bool) {
		for _, g := range generations.Scan(v, nil, catalog.IDKey(from)) {
			if !yield(Generation(g)) {
				return
			}
		}
	}
}

// CurrentRefs yields the Ref of every plain generation that is not superseded.
func CurrentRefs(v *catalog.View) iter.Seq[bundle.Ref] {
	return func(yield func(bundle.Ref) bool) {
		// Both tables are in order. Looking each generation up would take longer than all the rest.
		nextSuperseded, stop := iter.Pull(Superseded(v, 0))
		defer stop()
		skip, more := nextSuperseded()
		for g := range Generations(v, 0) {
			for more && skip < g.Ref.Gen {
				skip, more = nextSuperseded()
			}
			if skip != g.Ref.Gen && !yield(g.Ref) {
				return
			}
		}
	}
}

// StagedSince yields the generations that have pieces on stagers, from the given one up, and since when.
func StagedSince(v *catalog.View, from uint64) iter.Seq2[uint64, time.Time] {
	return func(yield func(uint64, time.Time) bool) {
		for k, since := range staged.Scan(v, nil, catalog.IDKey(from)) {
			if !yield(k.U64At(0), since) {
				return
			}
		}
	}
}

// StagedGenerations is Generations for those that have pieces on stagers.
func StagedGenerations(v *catalog.View, from uint64) iter.Seq[Generation] {
	return func(yield func(Generation) bool) {
		for gen := range StagedSince(v, from) {
			if g, _ := GenerationByID(v, gen); !yield(g) {
				return
			}
		}
	}
}

// PieceAt finds a piece that its generation lists.
func PieceAt(v *catalog.View, at Location) (Piece, bool) {
	g, _ := GenerationByID(v, at.Gen)
	if p := g.piece(at); p != nil {
		return *p, true
	}
	return Piece{}, false
}

// changeGeneration is the one place that writes a generation. Either side may
// be the zero Generation. It keeps the counters and the staged index in step,
// and returns the pieces that the change condemns.
func changeGeneration(tx *catalog.Tx, old, now Generation) (condemned []Location) {
	for _, p := range now.Pieces() {
		p.Missing = p.Missing || p.Wrong
	}
	noteGenerationChange(tx, old, now)
	forgetCarriers(tx.View)
	tally(tx, old, -1)
	tally(tx, now, +1)
	k := catalog.IDKey(max(old.Ref.Gen, now.Ref.Gen))
	if now.Ref.Gen == 0 {
		generations.Delete(tx, k)
		tx.DataChanged()
	} else {
		generations.Put(tx, k, generationRow(now))
	}
	switch was, is := old.Staged(), now.Staged(); {
	case is && !was:
		staged.Put(tx, k, tx.Now)
	case was && !is:
		staged.Delete(tx, k)
	}
	for at := range old.Pieces() {
		if now.piece(at) == nil {
			condemned = append(condemned, at)
		}
	}
	return condemned
}

// tally adds a generation to the counters in Meta, or with a sign of -1 takes it out. A superseded one is never counted.
func tally(tx *catalog.Tx, g Generation, sign int64) {
	if g.Ref.Gen == 0 || IsSuperseded(tx.View, g.Ref.Gen) {
		return
	}
	m, size := tx.Meta(), sign*int64(g.Ref.BodyLen)
	m.Bundles += sign
	m.UniqueBytes += size
	if len(g.Copies) > 0 {
		m.Staged += sign
		m.StagedBytes += size
	}
	if g.Placed {
		m.Placed += sign
	}
}

// GetGenerations says where generations lie now. The answer must not be cached for long.
type GetGenerations struct{ Gens []uint64 }

// Run answers in order, with the zero Generation for one that is gone.
func (q GetGenerations) Run(v *catalog.View) ([]Generation, error) {
	out := make([]Generation, len(q.Gens))
	for i, gen := range q.Gens {
		g, plain := GenerationByID(v, gen)
		if !plain {
			g = PatchedByID(v, gen)
		}
		if g.Patch != nil {
			for _, carrier := range Assess(v, g).Carriers {
				g.CarrierRefs = append(g.CarrierRefs, carrier.Ref)
			}
		}
		out[i] = g
	}
	return out, nil
}

// FilterGone keeps the generations that do not exist and that no open upload can still record, so even an old view may answer.
// The one exception is a generation of lost commands, which InheritGenerations may yet add.
type FilterGone struct{ Gens []uint64 }

// Run implements Query.
func (q FilterGone) Run(v *catalog.View) (gone []uint64, _ error) {
	for _, gen := range q.Gens {
		if k := catalog.IDKey(gen); gen <= v.Meta().LastID && !generations.Has(v, k) && !patched.Has(v, k) && !attempts.Has(v, k) {
			gone = append(gone, gen)
		}
	}
	return gone, nil
}
