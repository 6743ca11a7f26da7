package files

// This file keeps the bytes that a push has sent from resting on hosts that went down between their upload and their
// commit. A file's record notes which of its bundles are sent ones. Until each upload has had its commit, those are judged
// without the nodes that are down. The other bundles are only reused, and may count absent hosts: see storage/reach.go.

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

// BundleSet is a set of indexes into Recipe.Bundles. It has a bit for each.
type BundleSet []byte

// Add adds an index.
func (s *BundleSet) Add(i int) {
	*s = append(*s, make([]byte, max(i/8+1-len(*s), 0))...)
	(*s)[i/8] |= 1 << (i % 8)
}

// Has reports whether the set has an index.
func (s BundleSet) Has(i int) bool { return i/8 < len(s) && s[i/8]>>(i%8)&1 != 0 }

// awaited describes the uploads whose commits a file's sent bundles wait for. It is zero if any commit ends the wait.
type awaited struct {
	// Sole is the user, if there is one upload. Commits do not say which upload they follow, and one user may run two jobs.
	// So after several uploads it is zero, and only time ends the wait.
	Sole  catalog.UserID
	Since time.Time // the last of them
}

// awaitedFor is how long an upload may take to commit a file that another has committed. It is cleanup's default grace.
const awaitedFor = 7 * 24 * time.Hour

func (r *fileRow) forgetSent() { r.Sent, r.Awaited, r.Prepared.Down = nil, awaited{}, 0 }

// expireSent forgets the uploads that are too old to be awaited.
func (r *fileRow) expireSent(v *catalog.View, now time.Time) {
	if r.Committed && !r.Awaited.Since.IsZero() && v.Age(r.Awaited.Since, now) > awaitedFor {
		r.forgetSent()
	}
}

// noteCommit forgets the sent bundles, unless an upload may still be on its way to another commit.
func (r *fileRow) noteCommit(user catalog.UserID, origin Origin) {
	if r.Awaited.Since.IsZero() || origin != Restored && r.Awaited.Sole == user {
		r.forgetSent()
	}
}

// recordUpload is recordFile for an upload, and also notes which bundles of the recipe that results are sent ones:
//
//   - Those that the upload says it has sent, and those that no commit has saved yet.
//   - Those that an earlier upload of the file has sent, unless its commit has followed.
//   - Those that the upload does not have. The repository has then committed the file with another recipe, which stays
//     so that downloads can go on, and its bundles take the place of the upload's.
func recordUpload(tx *catalog.Tx, repo catalog.RepoID, user catalog.UserID, f File) {
	if !tx.Has(catalog.SentBytesAwaitTheirCommit) {
		recordFile(tx, repo, user, f)
		return
	}
	k := Key(repo, f.SHA256)
	isSent := make(map[xet.Hash]bool, len(f.Bundles))
	for i, hash := range f.Bundles {
		isSent[hash] = f.Sent.Has(i) || !storage.IsReferenced(tx.View, hash)
	}
	earlier, _ := fileRows.Get(tx.View, k)
	earlier.expireSent(tx.View, tx.Now)
	if len(earlier.Sent) > 0 {
		for i, hash := range BundlesOf(tx.View, repo, f.SHA256) {
			if earlier.Sent.Has(i) {
				isSent[hash] = true
			}
		}
	}
	recordFile(tx, repo, user, f)

	row, _ := fileRows.Get(tx.View, k)
	if row.Hash != f.Hash {
		keepSpareRecipe(tx, f)
	}
	kept := f.Bundles
	if row.Committed {
		kept = BundlesOf(tx.View, repo, f.SHA256)
	}
	var sent BundleSet
	for i, hash := range kept {
		if is, uploaded := isSent[hash]; is || !uploaded {
			sent.Add(i)
		}
	}
	uploads := earlier.Awaited
	switch {
	case len(sent) == 0 || !tx.Has(catalog.SentBytesAwaitEachCommit):
		uploads = awaited{}
	case len(earlier.Sent) == 0:
		uploads = awaited{user, tx.Now}
	case len(f.Sent) > 0 || !slices.Equal(sent, earlier.Sent) || !row.Committed && user != uploads.Sole:
		uploads = awaited{Since: tx.Now}
	}
	if !slices.Equal(sent, row.Sent) || uploads.Sole != row.Awaited.Sole || !uploads.Since.Equal(row.Awaited.Since) {
		row.Sent, row.Awaited, row.Prepared.Judged = sent, uploads, 0
		fileRows.Put(tx, k, row)
	}
}

// downDigest tells one set of nodes that are down from another, as far as that matters to the file's sent bundles. It is
// zero if it does not, and otherwise odd.
func (r fileRow) downDigest(v *catalog.View) uint64 {
	if !v.AnyDown() || len(r.Sent) == 0 {
		return 0
	}
	var ids []byte
	for _, id := range v.Down() {
		ids = binary.AppendUvarint(ids, uint64(id))
	}
	return xxhash.Sum64(ids) | 1
}
