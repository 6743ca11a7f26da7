package freshness

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

// replacedDepth is how many commits back the search for an earlier file at the same path goes.
const replacedDepth = 100

func init() { catalog.RegisterQuery(catalog.V3, "GetReplaced", GetReplaced{}) }

// GetReplaced describes the file whose place another took at its path. It may be cached for ever.
type GetReplaced struct {
	Repo     catalog.RepoID
	FirstSeq uint64 // the FirstSeq of the revision's commit
	Path     string
	Seq      uint64         // the entry's
	SHA256   catalog.SHA256 // the entry's
}

// Replaced describes a file whose place another took.
type Replaced struct {
	Time time.Time
	Size int64 // zero if a squash has removed the file
}

// Run answers with the zero value if the path had no other file. A squash removes the evidence, so a large
// file from before a squash is taken to have replaced another at the time when it was pushed.
func (q GetReplaced) Run(v *catalog.View) (Replaced, error) {
	if q.Seq < q.FirstSeq {
		f, _ := largefiles.Get(v, q.Repo, q.SHA256)
		return Replaced{Time: f.Pushed}, nil
	}
	c, ok := revisions.CommitBySeq(v, q.Repo, q.Seq)
	if !ok {
		return Replaced{}, trees.ErrRevisionRemoved
	}
	f := trees.NewForest(v, q.Repo)
	for range replacedDepth {
		parent, ok := revisions.CommitByID(v, q.Repo, c.Parent)
		if !ok {
			break
		}
		if old := f.File(parent.Root, q.Path); old.Kind != trees.NoEntry && old.SHA256 != q.SHA256 {
			return Replaced{Time: c.Time, Size: old.Size}, nil
		}
		c = parent
	}
	return Replaced{}, nil
}
