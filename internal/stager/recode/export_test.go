package recode

// WantedBases is how many bundles are waiting to be made plain.
func (r *Receiver) WantedBases() int {
	r.bases.mu.Lock()
	defer r.bases.mu.Unlock()
	return len(r.bases.queue)
}
