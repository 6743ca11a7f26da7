package consensus

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Lineage says how a state came to be, so that states of two histories can be told apart even if their logs use the same
// terms. The machine has a counter that only rises, and each founding, restore and roll call makes it jump to a random number.
type Lineage struct {
	Jumps   []Jump // oldest first
	Counter uint64
	Version int // of the state, which only rises too
	// Partial means that the state's version does not record jumps, so that Jumps and Epoch say nothing.
	Partial bool
	// Epoch rises at each loss of commits that may have left the terms as they were. It is zero if that is not known.
	Epoch   uint64
	Applied position // the entry at which the state stands; this package fills it in
}

// Jump is one jump of the counter.
type Jump struct {
	_        struct{} `cbor:",toarray"`
	From, To uint64   // the counter before and after
	Time     int64    // in Unix nanoseconds
}

// lineage returns that of the store's state, or nil if the machine gives none.
func (n *Node) lineage(s *store) (l *Lineage, err error) {
	err = s.view(func(r pebble.Reader) error {
		if n.cfg.Lineage != nil {
			l = n.cfg.Lineage(r)
		}
		if l == nil {
			return nil
		}
		return get(r, keyApplied, &l.Applied)
	})
	return l, err
}

// forksFrom reports whether the states are of two histories: neither can have led to the other, or commits were lost between them.
func (l *Lineage) forksFrom(other *Lineage) bool {
	if l == nil || other == nil {
		return false
	}
	if l.outruns(other) || other.outruns(l) {
		return true
	}
	if l.Partial || other.Partial {
		return false
	}
	if l.Epoch != 0 && other.Epoch != 0 && l.Epoch != other.Epoch {
		return true
	}
	if len(l.Jumps) > len(other.Jumps) {
		l, other = other, l
	}
	shared := len(l.Jumps)
	if !slices.Equal(l.Jumps, other.Jumps[:shared]) {
		return true
	}
	return shared < len(other.Jumps) && (l.Counter > other.Jumps[shared].From || !l.Applied.before(other.Applied))
}

// outruns reports whether the state has got further than the other, although it stands at no later entry.
func (l *Lineage) outruns(other *Lineage) bool {
	return (l.Version > other.Version || l.Counter > other.Counter) && (l.Applied.Term < other.Applied.Term || l.Applied.Index <= other.Applied.Index)
}

// compareStarts compares two histories by when their control nodes last started together. If one does not record that, the one
// that was upgraded or has skipped more numbers counts as the later. It returns zero if it cannot tell.
func (l *Lineage) compareStarts(other *Lineage) int {
	switch {
	case l == nil || other == nil:
		return 0
	case l.Partial || other.Partial:
		return cmp.Or(cmp.Compare(l.Version, other.Version), cmp.Compare(l.Counter, other.Counter))
	case len(l.Jumps) == 0 || len(other.Jumps) == 0:
		return 0
	}
	return cmp.Compare(l.Jumps[len(l.Jumps)-1].Time, other.Jumps[len(other.Jumps)-1].Time)
}
