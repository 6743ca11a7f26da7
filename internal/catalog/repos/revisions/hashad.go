package revisions

import (
	"granary/internal/catalog"
	"granary/internal/format/gitobj"
)

func init() { catalog.RegisterQuery(catalog.V4, "HasHad", HasHad{}) }

// HasHad asks whether a repository has a commit, or had it before a squash or the deletion of a ref. Imported ids count.
// It may be cached by Versions.Names.
type HasHad struct {
	Repo   catalog.RepoID
	Commit gitobj.Oid
}

// Run implements Query.
func (q HasHad) Run(v *catalog.View) (bool, error) {
	_, has := CommitByID(v, q.Repo, q.Commit) // LearnOldIDs may not have recorded it yet.
	_, had := meaningIn(v, q.Repo, q.Commit)
	return has || had, nil
}
