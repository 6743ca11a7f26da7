package buckets

// This file remembers which other files a path has had, as a repository's history would show. A gateway needs that
// to keep a client that reads by ranges from joining parts of two files: see package pinning.
//
// What is known of a deleted path is forgotten when its hold ends. Only one Earlier is left, which stands for a file of any
// size, under a short hash of the path. A new path with that hash starts out with it. Before version 7 it was left in the
// bucket's Forgotten, which counts for every new path.

import (
	"crypto/sha256"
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

// Paths that share a row err on the safe side. A bucket has a bounded number of rows, however many paths it deletes.
var forgottenPaths = catalog.NewTable[Earlier](0xf3).AddedIn(catalog.V7).ByRepo() // bucket, 24 bits of the path's hash

func forgottenKey(repo catalog.RepoID, path string) catalog.Key {
	sum := sha256.Sum256([]byte(path))
	return catalog.IDKey(repo).Bytes(sum[:3])
}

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
	forgotten := e.summary.Forgotten
	if e.tx.Has(catalog.PathsAreForgottenApart) {
		if own, _ := forgottenPaths.Get(e.tx.View, forgottenKey(e.repo.ID, path)); own.Until > forgotten.Until {
			forgotten = own
		}
	}
	if k := pathKey(e.repo.ID, path); forgotten.Until != 0 && !earlierFiles.Has(e.tx.View, k) {
		earlierFiles.Put(e.tx, k, []Earlier{forgotten})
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
	forgotten := Earlier{AnySize, command, all[0].Time}
	switch summary, exists := summaries.Get(tx.View, catalog.IDKey(repo)); {
	case exists && tx.Has(catalog.PathsAreForgottenApart): // A bucket's holds end in order, so this is the row's newest.
		forgottenPaths.Put(tx, forgottenKey(repo, path), forgotten)
	case exists && summary.Forgotten.Until < command:
		summary.Forgotten = forgotten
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
