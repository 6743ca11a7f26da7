package catalog

// UserID names an account for ever. Zero is a caller with no token.
type UserID uint64

// RepoID names a repository for ever, whatever it is called.
type RepoID uint64

// canRead reports whether the repository exists and the user may read it.
func (v *View) canRead(user UserID, repo RepoID) bool { return false }

// releaseSome drops references held by deleted repositories and unreachable
// commits until tx.spent, and reports whether any are left.
func (tx *Tx) releaseSome() (more bool) { return false }
