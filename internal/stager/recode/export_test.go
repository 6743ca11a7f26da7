package recode

// WantedBases is how many bundles are waiting to be made plain.
func (r *Receiver) WantedBases() int {
	r.bases.mu.Lock()
	defer r.bases.mu.Unlock()
	return len(r.bases.queue)
}

// HoldCores lets no span begin until release is called. bundles counts those that have come meanwhile.
func (r *Receiver) HoldCores() (bundles func() int, release func()) {
	r.turns.TryAcquire(0, 2*allTurns)
	return func() (n int) {
		r.batches.mu.Lock()
		defer r.batches.mu.Unlock()
		for _, f := range r.batches.flows {
			n += f.coding
		}
		return n
	}, func() { r.turns.Release(0, 2*allTurns) }
}
