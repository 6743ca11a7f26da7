package consensus

// Comparing a large catalog takes thousands of ranges, so it must outlast elections, restarts and slow answers. Each order to hash
// a range therefore carries all that the comparisons before it have found. Every replica stores that, and the next leader goes on from it.

import (
	"bytes"
	"maps"
	"slices"
)

// pastAllKeys is where the last range ends.
var pastAllKeys = []byte{0xff, 0xff}

// findings is what the comparisons so far have shown. Its maps are replaced, and never edited.
type findings struct {
	Routine []byte // where the routine's next range starts
	// Disputes has keys among which a node is known to differ, by its name. Its silence does not end a dispute.
	Disputes map[string]span `cbor:",omitempty"`
	// Confirmed is the search for a donor. It has the key up to which a node has agreed with a quorum since that search began.
	// It goes by Raft id, so a node that restarts, perhaps on another disk, is confirmed anew.
	Confirmed map[uint64][]byte `cbor:",omitempty"`
}

// span is the keys from From up to, but not including, To.
type span struct{ From, To []byte }

// after returns the findings with one more comparison.
func (f findings) after(c Comparison) findings {
	compared := c.span()
	next := findings{Routine: f.Routine, Disputes: map[string]span{}, Confirmed: map[uint64][]byte{}}
	if len(c.Differ) == 0 && bytes.Equal(compared.From, f.Routine) {
		next.Routine = c.Next
	}
	for _, s := range c.members {
		dispute, open := f.Disputes[s.Peer.Name]
		confirmed := f.Confirmed[s.Voter]
		switch {
		case slices.Contains(c.Differ, s.Peer.Name):
			dispute, open, confirmed = compared, true, nil
		case slices.Contains(c.Agree, s.Peer.Name) && c.isDecided():
			// Ranges end elsewhere as rows come and go, so this one may cover only the start of the dispute.
			dispute.From, confirmed = compared.carry(dispute.From), compared.carry(confirmed)
			open = open && bytes.Compare(dispute.From, dispute.To) < 0
		}
		if open {
			next.Disputes[s.Peer.Name] = dispute
		}
		next.Confirmed[s.Voter] = confirmed
	}
	if len(next.Disputes) == 0 {
		next.Confirmed = nil
	}
	return next
}

// carry moves a key that lies in the span to its end.
func (s span) carry(key []byte) []byte {
	if bytes.Compare(s.From, key) <= 0 && bytes.Compare(key, s.To) < 0 {
		return s.To
	}
	return key
}

// disputedFrom lists where the open disputes start.
func (f findings) disputedFrom() (starts [][]byte) {
	for dispute := range maps.Values(f.Disputes) {
		starts = append(starts, dispute.From)
	}
	slices.SortFunc(starts, bytes.Compare)
	return slices.CompactFunc(starts, bytes.Equal)
}

// furthest returns the candidates that are confirmed furthest, and up to which key.
func (f findings) furthest(candidates seats) (_ seats, upTo []byte) {
	for _, s := range candidates {
		if bytes.Compare(f.Confirmed[s.Voter], upTo) > 0 {
			upTo = f.Confirmed[s.Voter]
		}
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(s seat) bool { return !bytes.Equal(f.Confirmed[s.Voter], upTo) }), upTo
}

// findings returns those of this node's tenure. They are empty if it does not lead.
func (n *Node) findings() (f findings) {
	_, _ = n.asLeader(func(_ *group, ten *tenure) error { f = ten.findings; return nil })
	return f
}
