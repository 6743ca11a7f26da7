package hedge

import "sync"

// Budget limits how many spares are started, so that they cannot add much to an overload. It starts full, and is
// safe for concurrent use.
type Budget struct {
	Spares, Per int // every Per ordinary transfers earn this many spares
	Burst       int // the most spares that can be saved up

	mu   sync.Mutex
	debt int // each spare adds Per, and each transfer takes off Spares
}

// Earn adds to the budget for this many ordinary transfers.
func (b *Budget) Earn(transfers int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.debt = max(b.debt-transfers*b.Spares, 0)
}

// Spend reports whether a spare may start, and charges for it if so.
func (b *Budget) Spend() bool { return b.SpendOn(1) }

// SpendOn is like Spend, for several spares that are of use only together.
func (b *Budget) SpendOn(spares int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.debt+spares*b.Per > b.Burst*b.Per {
		return false
	}
	b.debt += spares * b.Per
	return true
}

// Fine takes the price of this many spares from the budget, or empties it if it has less.
func (b *Budget) Fine(spares int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.debt = min(b.debt+spares*b.Per, b.Burst*b.Per)
}
