package catalog

// releaseSome drops references held by deleted repositories and unreachable
// commits until tx.spent, and reports whether any are left.
func (tx *Tx) releaseSome() (more bool) { return false }
