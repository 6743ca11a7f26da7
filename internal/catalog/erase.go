package catalog

// EraseRepo deletes the rows whose keys start with a repository's id. It returns true if it stopped because the step was spent.
func (t Table[V]) EraseRepo(tx *Tx, repo RepoID) (more bool) {
	rows := t.Raw()
	for k := range rows.Scan(tx.View, IDKey(repo), nil) {
		if tx.Spent() {
			return true
		}
		rows.Delete(tx, k) // through Raw, which does not advance Versions.Names: nobody can read these rows any more
	}
	return false
}
