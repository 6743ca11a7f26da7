package catalog

import (
	"iter"
	"slices"
	"time"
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
	ID     uint64
	Gen    uint64 // equal to ID for an upload
	Owner  NodeID
	Life   uint32 // the owner's, when it was opened
	Opened time.Time
}

// Receipt is a node's word that it has synced a piece.
type Receipt struct {
	_     struct{} `cbor:",toarray"`
	Node  NodeID
	Boot  uint64
	Index uint8 // a shard's, or CopyIndex
}

// AttemptClosed refuses a result that came too late.
const AttemptClosed Code = "AttemptClosed"

var attempts = newTable[Attempt](0x17) // id; open ones only

func init() {
	registerCommand(V1, "OpenAttempts", OpenAttempts{})
	registerCommand(V1, "CloseAttempts", CloseAttempts{})
	registerCommand(V1, "RecordPieces", RecordPieces{})
	registerCommand(V1, "MarkPieces", MarkPieces{})
	registerQuery(V1, "FilterCondemned", FilterCondemned{})
}

// Attempts yields the open attempts, oldest first.
func (v *View) Attempts() iter.Seq[Attempt] {
	return func(yield func(Attempt) bool) {
		for _, a := range attempts.scan(v, nil, nil) {
			if !yield(a) {
				return
			}
		}
	}
}

// Condemned reports whether a piece may be deleted. A yes holds for ever, so it
// is safe even from an old view.
func (v *View) Condemned(at Location) bool {
	if at.Attempt > v.Meta().LastID || attempts.has(v, key{}.u64(at.Attempt)) {
		return false
	}
	g, _ := v.Generation(at.Gen)
	return g.piece(at) == nil && !v.spared(at)
}

// FilterCondemned keeps the pieces that may be deleted.
type FilterCondemned struct{ Pieces []Location }

// Run implements Query.
func (q FilterCondemned) Run(v *View) ([]Location, error) {
	return slices.DeleteFunc(slices.Clone(q.Pieces), func(at Location) bool { return !v.Condemned(at) }), nil
}

func (tx *Tx) openAttempt(id, gen uint64, owner NodeID) {
	attempts.put(tx, key{}.u64(id), Attempt{id, gen, owner, tx.Node(owner).Life, tx.Now})
}

// OpenAttempts opens one attempt for each generation, to place, copy or repair it.
type OpenAttempts struct {
	Owner NodeID
	Gens  []uint64
}

// Opened is an open attempt and its generation at that moment.
type Opened struct {
	Attempt    uint64
	Generation Generation
}

// Apply leaves out generations that are gone.
func (c OpenAttempts) Apply(tx *Tx) (opened []Opened, _ error) {
	for _, gen := range c.Gens {
		if g, ok := tx.Generation(gen); ok {
			id := tx.newID()
			tx.openAttempt(id, gen, c.Owner)
			opened = append(opened, Opened{id, g})
		}
	}
	return opened, nil
}

// CloseAttempts gives attempts up, which condemns whatever they wrote. It is safe at any time.
type CloseAttempts struct{ IDs []uint64 }

// Apply implements Command.
func (c CloseAttempts) Apply(tx *Tx) (struct{}, error) {
	for _, id := range c.IDs {
		attempts.delete(tx, key{}.u64(id))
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
// complete one is harmless. Staged copies are freed when all 30 shards are proven;
// an outcome with no receipts does just that.
type RecordPieces struct{ Outcomes []Outcome }

// Recorded is a generation's state after an outcome.
type Recorded struct {
	Health    Health
	Condemned []Location // displaced or refused pieces, which the caller should delete
}

// Apply answers in order.
func (c RecordPieces) Apply(tx *Tx) ([]Recorded, error) {
	out := make([]Recorded, len(c.Outcomes))
	for i, o := range c.Outcomes {
		a, open := attempts.get(tx.View, key{}.u64(o.Attempt))
		if open && a.Gen != o.Gen {
			return nil, refuse(Invalid, "attempt %d is not for generation %d", o.Attempt, o.Gen)
		}
		attempts.delete(tx, key{}.u64(o.Attempt))
		g, exists := tx.Generation(o.Gen)
		if open && exists {
			tx.resultArrived(o.Attempt)
			old := g
			g = tx.merge(g, o)
			out[i].Condemned = tx.changeGeneration(old, g)
		}
		out[i].Health = tx.Health(g)
		out[i].Condemned = append(out[i].Condemned, tx.unused(o)...)
	}
	return out, nil
}

// unused lists the outcome's pieces that are condemned.
func (v *View) unused(o Outcome) (condemned []Location) {
	g, _ := v.Generation(o.Gen)
	for _, r := range o.Receipts {
		at := Location{Node: r.Node, Gen: o.Gen, Attempt: o.Attempt, Index: r.Index}
		if g.piece(at) == nil && v.Condemned(at) {
			condemned = append(condemned, at)
		}
	}
	return condemned
}

// merge returns g with the outcome's useful pieces.
func (v *View) merge(g Generation, o Outcome) Generation {
	g.Copies, g.Shards = slices.Clone(g.Copies), slices.Clone(g.Shards)
	for _, r := range o.Receipts {
		n := v.Node(r.Node)
		p := Piece{Node: n.ID, Attempt: o.Attempt, Life: n.Life}
		switch {
		case r.Boot == 0 || n.Boot != r.Boot || n.Lost:
		case n.Role == Stager && r.Index == CopyIndex:
			g.Copies = append(slices.DeleteFunc(g.Copies, func(q Piece) bool { return q.Node == n.ID }), p)
		case n.Role == Host && r.Index < Shards:
			if len(g.Shards) == 0 {
				g.Shards = make(Pieces, Shards)
			}
			v.putShard(g.Shards, int(r.Index), p)
		}
	}
	switch h := v.Proven(g); {
	case h.Shards == Shards:
		g.Placed, g.Copies = true, nil
	case h.Copies >= Copies:
		g.Copies = slices.DeleteFunc(g.Copies, func(p Piece) bool { return !v.proves(p) })
	}
	return g
}

// putShard fills slot i, unless it needs no filling or the shard would share a
// host or overfill a domain. A host whose shard is missing can refill only that
// slot: giving it another would condemn two pieces, which may both be good, for one.
func (v *View) putShard(slots Pieces, i int, p Piece) {
	// full reports whether a host's domain has its share of the other slots.
	full := func(host NodeID) bool {
		domain, n := v.Node(host).Domain, 0
		for j, q := range slots {
			if domain != "" && j != i && v.Node(q.Node).Domain == domain && v.counts(q) {
				n++
			}
		}
		return n >= v.Meta().DomainCap
	}
	if old := slots[i]; v.proves(old) && !v.Node(old.Node).Draining && !full(old.Node) || full(p.Node) {
		return
	}
	if j := slices.IndexFunc(slots, func(q Piece) bool { return q.Node == p.Node }); j >= 0 && j != i {
		return
	}
	slots[i] = p
}

// MarkPieces records pieces found absent or corrupt.
type MarkPieces struct{ Missing []Location }

// Apply ignores pieces that are no longer listed.
func (c MarkPieces) Apply(tx *Tx) (struct{}, error) {
	for _, at := range c.Missing {
		g, _ := tx.Generation(at.Gen)
		if p := g.piece(at); p != nil && !p.Missing {
			p.Missing = true
			if tx.Version() >= V2 {
				p.Life = max(p.Life, absentLife+1) // it may have been absent once, and read back since
			}
			tx.changeGeneration(g, g)
		}
	}
	return struct{}{}, nil
}
