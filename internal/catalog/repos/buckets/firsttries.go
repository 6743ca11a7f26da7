package buckets

// This file judges a batch whose client has not shown that it still waits. Its process may have been killed long ago, so it lands
// only if none of its paths has changed since it can have been sent. Otherwise the hub asks for it again.

import (
	"slices"
	"time"

	"granary/internal/catalog"
)

// latestTry is the longest that a request is taken to be on its way, as with a user's receipts.
const latestTry = 24 * time.Hour

// FirstTry describes such a batch.
type FirstTry struct {
	// Uploaded is a file that its client uploaded before it sent the batch, or zero. A copy will not do, since the request itself records that.
	Uploaded catalog.SHA256 `cbor:",omitzero" since:"7"`
}

// replacesChangeAfter reports whether the batch would undo what anybody has lately done to a path after the command.
// The bucket does not record which path was saved again with the same bytes, so any file that was lately written may be that one.
func (c Batch) replacesChangeAfter(tx *catalog.Tx, bucket Summary, command uint64) bool {
	return slices.ContainsFunc(c.Changes, func(change Change) bool {
		file, exists := paths.Get(tx.View, pathKey(c.Repo, change.Path))
		if file.SHA256 == change.SHA256 {
			return false
		}
		changed, at := max(file.Seq, bucket.SavedAgain), file.Uploaded
		if !exists {
			last := lastDeleted(tx.View, c.Repo, change.Path)
			changed, at = last.Until, last.Time
		}
		return changed > command && tx.Age(at, tx.Now) < latestTry
	})
}

// lastDeleted returns the last file that an empty path may have had, or the zero one.
func lastDeleted(v *catalog.View, repo catalog.RepoID, path string) Earlier {
	if all, known := earlierFiles.Get(v, pathKey(repo, path)); known {
		return all[0]
	}
	forgotten, _ := forgottenPaths.Get(v, forgottenKey(repo, path))
	return forgotten
}
