package freshness

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

const (
	// The search for earlier files at a path looks at no more than mostCommits commits, and finds no more than mostEarlier files.
	mostCommits, mostEarlier = 1000, 32

	// AnySize is the size of an Earlier that stands for whatever files the history no longer shows, or that were not searched for.
	AnySize = -1
)

func init() { catalog.RegisterQuery(catalog.V3, "GetReplaced", GetReplaced{}) }

// GetReplaced describes the other files that a file's path has had. It may be cached for ever.
type GetReplaced struct {
	Repo     catalog.RepoID
	FirstSeq uint64 // the FirstSeq of the revision's commit
	Path     string
	Seq      uint64         // the entry's
	SHA256   catalog.SHA256 // the entry's
	All      bool           `cbor:",omitzero" since:"5"` // asks for Earlier
}

// Replaced describes the other files that a path has had.
type Replaced struct {
	// Time and Size are of the last one that is known. A squash removes the evidence, so a large file from before a squash
	// is taken to have replaced one of size zero when it was pushed.
	Time time.Time
	Size int64
	// Earlier has the newest first. It is empty only if the path has certainly had no other file in this history.
	Earlier []Earlier `cbor:",omitzero" since:"5"`
}

// Earlier is a file that a path has had.
type Earlier struct {
	Size  int64
	Until uint64    // the Seq of a commit since which the path has not had it
	Time  time.Time // of that commit
}

// Run implements Query.
func (q GetReplaced) Run(v *catalog.View) (r Replaced, _ error) {
	c, ok := revisions.CommitBySeq(v, q.Repo, max(q.Seq, q.FirstSeq))
	if !ok {
		return r, trees.ErrRevisionRemoved
	}
	earlier := q.search(v, c)
	if q.Seq < q.FirstSeq && len(earlier) > 0 {
		f, _ := largefiles.Get(v, q.Repo, q.SHA256)
		r.Time, earlier[0].Until = f.Pushed, q.Seq
	}
	for _, old := range earlier {
		if old.Size != AnySize {
			r.Time, r.Size = old.Time, old.Size
			break
		}
	}
	if q.All {
		r.Earlier = earlier
	}
	return r, nil
}

// search goes back from the commit c, which has the file.
func (q GetReplaced) search(v *catalog.View, c revisions.Commit) (found []Earlier) {
	f := trees.NewForest(v, q.Repo)
	for range mostCommits {
		if c.Parent == (gitobj.Oid{}) && c.Seq == 1 {
			return found // any other commit with no parent may be a squash
		}
		parent, ok := revisions.CommitByID(v, q.Repo, c.Parent)
		if !ok || len(found) >= mostEarlier {
			break
		}
		old := f.File(parent.Root, q.Path)
		if old.Kind == trees.NoEntry {
			c = parent
			continue
		}
		if old.SHA256 != q.SHA256 {
			found = append(found, Earlier{old.Size, c.Seq, c.Time})
		}
		if c, ok = revisions.CommitBySeq(v, q.Repo, max(old.Seq, q.FirstSeq)); !ok {
			c = parent
		}
	}
	return append(found, Earlier{AnySize, c.Seq, c.Time})
}
