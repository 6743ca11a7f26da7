package buckets

// This file remembers which other files a path has had, as a repository's history would show. A gateway needs that
// to keep a client that reads by ranges from joining parts of two files: see package pinning.
//
// What is known of a deleted path is forgotten when its hold ends. From then on any new path may be that one, so it
// starts out with the bucket's Forgotten, which stands for a file of any size.

import (
	"slices"
	"time"

	"granary/internal/catalog"
)

// Earlier is a file that a path has had. It has the fields of freshness.Earlier.
type Earlier struct {
	Size  int64
	Until uint64 // the number of a command since which the path has not had it
	Time  time.Time
}

const (
	// AnySize is the size of an Earlier that stands for all the files that are forgotten.
	AnySize     = -1
	mostEarlier = 32
)

var earlierFiles = catalog.NewTable[[]Earlier](0xf4).AddedIn(catalog.V6).ByRepo() // bucket, path: the newest first

func init() { catalog.RegisterQuery(catalog.V6, "GetEarlierInBucket", GetEarlier{}) }

// noteEarlier records that a file has left a path.
func (e *edit) noteEarlier(path string, f File) {
	k := pathKey(e.repo.ID, path)
	all, _ := earlierFiles.Get(e.tx.View, k)
	all = slices.Insert(all, 0, Earlier{f.Size, e.tx.Meta().LastCommand, e.tx.Now})
	if len(all) > mostEarlier {
		all = all[:mostEarlier]
		all[mostEarlier-1].Size = AnySize
	}
	earlierFiles.Put(e.tx, k, all)
}

// noteNewPath records that a path which had no file may have had one that is forgotten.
func (e *edit) noteNewPath(path string) {
	if k := pathKey(e.repo.ID, path); e.summary.Forgotten.Until != 0 && !earlierFiles.Has(e.tx.View, k) {
		earlierFiles.Put(e.tx, k, []Earlier{e.summary.Forgotten})
	}
}

// forgetIfDeleted forgets a path if the command deleted it, and it has had no file since.
func forgetIfDeleted(tx *catalog.Tx, repo catalog.RepoID, path string, command uint64) {
	k := pathKey(repo, path)
	all, known := earlierFiles.Get(tx.View, k)
	if !known || all[0].Until != command || paths.Has(tx.View, k) {
		return
	}
	earlierFiles.Delete(tx, k)
	if summary, exists := summaries.Get(tx.View, catalog.IDKey(repo)); exists && summary.Forgotten.Until < command {
		summary.Forgotten = Earlier{AnySize, command, all[0].Time}
		summaries.Put(tx, catalog.IDKey(repo), summary)
	}
}

// GetEarlier lists the files that a path had before the one with this Seq, the newest first. It may be cached for ever.
type GetEarlier struct {
	Repo catalog.RepoID
	Path string
	Seq  uint64
}

// Run implements Query.
func (q GetEarlier) Run(v *catalog.View) ([]Earlier, error) {
	k := pathKey(q.Repo, q.Path)
	if file, _ := paths.Get(v, k); file.Seq != q.Seq { // that file has just left, and what came before it may be forgotten
		return []Earlier{{AnySize, q.Seq, v.Meta().Timeline.Latest}}, nil
	}
	all, _ := earlierFiles.Get(v, k)
	return all, nil
}
