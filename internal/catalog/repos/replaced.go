package repos

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
)

// replacedDepth is how many commits may lie between a file's deletion and its return.
const replacedDepth = 100

func init() { catalog.RegisterQuery(catalog.V2, "ReplacedAt", ReplacedAt{}) }

// ReplacedAt says when a file took the place of another at its path. It may be cached for ever.
type ReplacedAt struct {
	Repo     catalog.RepoID
	FirstSeq uint64 // the revision's
	Path     string
	Seq      uint64         // the entry's
	SHA256   catalog.SHA256 // the entry's
}

// Run answers with the zero time if the path had no other file. A squash removes the evidence, so
// a large file from before one counts as having replaced another when it was pushed.
func (q ReplacedAt) Run(v *catalog.View) (time.Time, error) {
	if q.Seq < q.FirstSeq {
		f, _ := largeFiles.Get(v, files.Key(q.Repo, q.SHA256))
		return f.Pushed, nil
	}
	id, _ := commitSeqs.Get(v, catalog.IDKey(q.Repo).U64(q.Seq))
	c, ok := commitByID(v, q.Repo, id)
	if !ok {
		return time.Time{}, errRevisionRemoved
	}
	f := newForest(v, q.Repo)
	for range replacedDepth {
		parent, ok := commitByID(v, q.Repo, c.Parent)
		if !ok {
			break
		}
		if old := f.file(parent.Root, q.Path); old.Kind != NoEntry && old.SHA256 != q.SHA256 {
			return c.Time, nil
		}
		c = parent
	}
	return time.Time{}, nil
}
