package storage

import (
	"iter"
	"slices"
	"time"

	"granary/internal/catalog"
)

// Attempt is one try at writing pieces of a generation. Its number is part of
// their names, and it is accepted at most once.
//
// That makes deletion safe without locks or clocks. A piece can enter a
// generation only through its own attempt, so once the attempt is closed and
// the generation does not list the piece, it never will: the piece is
// condemned, and an order to delete it is right however late it arrives. Gap
// explains the one exception.
type Attempt struct {
	ID          uint64
	Gen         uint64 // equal to ID for an upload
	Owner       catalog.NodeID
	OwnerStarts uint32 `cbor:"Life"` // the owner's Node.Starts when the attempt was opened
	Opened      time.Time
}

// Receipt is a node's word that it has synced a piece.
type Receipt struct {
	_      struct{} `cbor:",toarray"`
	Node   catalog.NodeID
	BootID uint64 `cbor:"Boot"`
	Index  uint8  // a shard's, or CopyIndex
}

// AttemptClosed refuses a result that came too late.
const AttemptClosed catalog.Code = "AttemptClosed"

var attempts = catalog.NewTable[Attempt](0x17) // id; open ones only

func init() {
	catalog.RegisterCommand(catalog.V1, "OpenAttempts", OpenAttempts{})
	catalog.RegisterCommand(catalog.V1, "CloseAttempts", CloseAttempts{})
	catalog.RegisterCommand(catalog.V1, "RecordPieces", RecordPieces{})
	catalog.RegisterQuery(catalog.V1, "FilterCondemned", FilterCondemned{})
}

// Attempts yields the open attempts, oldest first.
func Attempts(v *catalog.View) iter.Seq[Attempt] {
	return func(yield func(Attempt) bool) {
		for _, a := range attempts.Scan(v, nil, nil) {
			if !yield(a) {
				return
			}
		}
	}
}

// IsCondemned reports whether a piece may be deleted. A yes holds for ever, so it
// is safe even from an old view.
//
// It speaks only for this catalog. A piece that was found by listing a node may belong to another catalog, or to a backup.
// Before deleting such a piece, the caller must also check Node.Unexplained and MustStay.
func IsCondemned(v *catalog.View, at Location) bool {
	if at.Attempt > v.Meta().LastID || attempts.Has(v, catalog.IDKey(at.Attempt)) {
		return false
	}
	if v.Has(catalog.TestPiecesAreSpared) && NodeByID(v, at.Node).Trial.Uses(at) {
		return false
	}
	g, _ := GenerationByID(v, at.Gen)
	return g.piece(at) == nil && !isSpared(v, at)
}

// FilterCondemned keeps the pieces that may be deleted.
type FilterCondemned struct{ Pieces []Location }

// Run implements Query.
func (q FilterCondemned) Run(v *catalog.View) ([]Location, error) { return Condemned(v, q.Pieces), nil }

// Condemned returns the pieces for which IsCondemned is true. It is quickest if those of one attempt come together: once a
// generation is gone, the answer is the same for all of them, unless one is the test piece of its host.
func Condemned(v *catalog.View, pieces []Location) (condemned []Location) {
	var gone *Location // the last condemned piece whose generation is gone
	for i, at := range pieces {
		if gone != nil && at.Gen == gone.Gen && at.Attempt == gone.Attempt && !NodeByID(v, at.Node).Trial.Uses(at) {
			condemned = append(condemned, at)
		} else if IsCondemned(v, at) {
			condemned = append(condemned, at)
			if !generations.Has(v, catalog.IDKey(at.Gen)) {
				gone = &pieces[i]
			}
		}
	}
	return condemned
}

func openAttempt(tx *catalog.Tx, id, gen uint64, owner catalog.NodeID) {
	attempts.Put(tx, catalog.IDKey(id), Attempt{id, gen, owner, NodeByID(tx.View, owner).Starts, tx.Now})
}

// OpenAttempts opens one attempt for each generation, to place, copy or repair it.
type OpenAttempts struct {
	Owner catalog.NodeID
	Gens  []uint64
}

// Opened is an open attempt and its generation at that moment.
type Opened struct {
	Attempt    uint64
	Generation Generation
	// AwaitsNote means that a patch has replaced the generation, which is about to go and must not be placed.
	AwaitsNote bool `cbor:",omitzero" since:"7"`
}

// Apply leaves out generations that are gone.
func (c OpenAttempts) Apply(tx *catalog.Tx) (opened []Opened, _ error) {
	for _, gen := range c.Gens {
		if g, ok := GenerationByID(tx.View, gen); ok {
			id := tx.NewID()
			openAttempt(tx, id, gen, c.Owner)
			opened = append(opened, Opened{id, g, AwaitsNote(tx.View, gen)})
		}
	}
	return opened, nil
}

// CloseAttempts gives attempts up, which condemns whatever they wrote. It is safe at any time.
type CloseAttempts struct{ IDs []uint64 }

// Apply implements Command.
func (c CloseAttempts) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, id := range c.IDs {
		attempts.Delete(tx, catalog.IDKey(id))
	}
	return struct{}{}, nil
}

// Outcome is what one attempt wrote.
type Outcome struct {
	Attempt  uint64
	Gen      uint64
	Receipts []Receipt
}

// RecordPieces closes attempts and takes from each the pieces that its
// generation has a use for, so a partial result is progress and a second
// complete one is harmless. Staged copies are freed when all 30 shards are proven, on hosts
// that are not down, and a held shard when its own is; an outcome with no receipts does just that.
type RecordPieces struct{ Outcomes []Outcome }

// Recorded is a generation's state after an outcome.
type Recorded struct {
	Health    Health
	Condemned []Location // displaced or refused pieces, which the caller should delete
}

// Apply answers in order.
func (c RecordPieces) Apply(tx *catalog.Tx) ([]Recorded, error) {
	out := make([]Recorded, len(c.Outcomes))
	for i, o := range c.Outcomes {
		a, open := attempts.Get(tx.View, catalog.IDKey(o.Attempt))
		if open && a.Gen != o.Gen {
			return nil, catalog.Refuse(catalog.Invalid, "attempt %d is not for generation %d", o.Attempt, o.Gen)
		}
		attempts.Delete(tx, catalog.IDKey(o.Attempt))
		g, exists := GenerationByID(tx.View, o.Gen)
		if open && exists {
			resultArrived(tx, o.Attempt)
			old := g
			g = mergeOutcome(tx.View, g, o)
			out[i].Condemned = changeGeneration(tx, old, g)
		}
		out[i].Health = HealthOf(tx.View, g)
		out[i].Condemned = append(out[i].Condemned, unusedPieces(tx.View, o)...)
	}
	return out, nil
}

// unusedPieces lists the outcome's pieces that are condemned.
func unusedPieces(v *catalog.View, o Outcome) (condemned []Location) {
	g, _ := GenerationByID(v, o.Gen)
	for _, r := range o.Receipts {
		at := Location{Node: r.Node, Gen: o.Gen, Attempt: o.Attempt, Index: r.Index}
		if g.piece(at) == nil && IsCondemned(v, at) {
			condemned = append(condemned, at)
		}
	}
	return condemned
}

// mergeOutcome returns g with the outcome's useful pieces.
func mergeOutcome(v *catalog.View, g Generation, o Outcome) Generation {
	g = g.cloned()
	for _, r := range o.Receipts {
		n := sharedNode(v, r.Node)
		p := Piece{Node: n.ID, Attempt: o.Attempt, NodeStarts: n.Starts}
		switch {
		case r.BootID == 0 || n.BootID != r.BootID || n.Lost || !n.Trial.admits(o.Attempt):
		case n.Role == Stager && r.Index == CopyIndex:
			g.Copies = append(slices.DeleteFunc(g.Copies, func(q Piece) bool { return q.Node == n.ID }), p)
		case n.Role == Stager && r.Index < Shards && g.Placed && len(g.Shards) == Shards && v.Has(catalog.StagersHoldShards):
			g.hold(r.Index, p)
		case n.Role == Host && r.Index < Shards:
			if len(g.Shards) == 0 {
				g.Shards = make(Pieces, Shards)
			}
			putShard(v, g.Shards, int(r.Index), p)
		}
	}
	g.giveUpDownShards(v, o)
	// Even a receipt of this outcome does not show that its host is up, since the job may have waited long for another.
	shown := func(p Piece, _ uint8) bool { return pieceProves(v, p) && !v.IsDown(p.Node) }
	g.freeHeld(shown)
	switch h := g.HealthBy(shown); {
	case h.Shards == Shards:
		g.Placed, g.Copies = true, nil
	case h.Copies >= Copies:
		g.Copies = slices.DeleteFunc(g.Copies, func(p Piece) bool { return !pieceProves(v, p) })
		leaves := func(p Piece) bool { return NodeByID(v, p.Node).Draining }
		staying := g.HealthBy(func(p Piece, index uint8) bool { return shown(p, index) && !leaves(p) })
		if v.Has(catalog.CopiesLeaveDrainingStagers) && staying.Copies >= Copies {
			g.Copies = slices.DeleteFunc(g.Copies, leaves)
		}
	}
	return g
}

// putShard fills slot i, unless it needs no filling or the shard would share a
// host or overfill a domain. A host whose shard is missing can refill only that
// slot: giving it another would condemn two pieces, which may both be good, for one.
func putShard(v *catalog.View, slots Pieces, i int, p Piece) {
	// full reports whether a host's domain has its share of the other slots.
	full := func(host catalog.NodeID) bool {
		domain, n := NodeByID(v, host).Domain, 0
		for j, q := range slots {
			if domain != "" && j != i && sharedNode(v, q.Node).Domain == domain && pieceCounts(v, q) {
				n++
			}
		}
		return n >= v.Meta().DomainCap
	}
	if old := slots[i]; pieceProves(v, old) && !NodeByID(v, old.Node).Draining && !full(old.Node) || full(p.Node) {
		return
	}
	if j := slices.IndexFunc(slots, func(q Piece) bool { return q.Node == p.Node }); j >= 0 && j != i {
		return
	}
	slots[i] = p
}
