package repos

// This file tells a commit that the stock client sends again, because it missed the answer, from a new upload of the same files.
//
// The two requests are the same byte for byte. What differs is that a new upload first asks the hub about its paths. The
// gateway answers each such preupload, and each commit, with a cookie, so a commit's cookies say what its process has begun
// and what it has heard. The catalog keeps a receipt for each of these commits. A request is a repeat if a receipt has all
// its changes, its process sent that commit and heard no answer, and it has begun no other upload of those paths since.
//
// A receipt lists every change, because after several failures the client sends a commit in pieces. It is kept apart from
// the history, because a squash may come between the two requests. Where the cookies do not settle the matter, as when a
// refused connection has made the client drop them, the request is refused rather than guessed at.

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"regexp"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/gitobj"
)

// Sender is what a commit's cookies say about the process that sent it.
type Sender struct {
	Uploads []Upload     // its user's to this branch, the newest first
	Heard   []CommitMark // the commits whose answers it got
}

// Upload is one preupload request.
type Upload struct {
	ID    uint64 // drawn by chance
	Began uint64 // the last command that had run when it arrived
	Has   Match  // whether it asked about the commit's LastWritten
}

// Match is an answer that may be unknown, since a cookie has little room.
type Match uint8

// The answers, from the weakest to the strongest.
const (
	No Match = iota
	Maybe
	Yes
)

// CommitMark is as much of a commit's id as a cookie needs.
type CommitMark uint32

// MarkOf shortens an id.
func MarkOf(id gitobj.Oid) CommitMark { return CommitMark(binary.BigEndian.Uint32(id[:])) }

// receipt is a commit that may be sent again.
type receipt struct {
	Commit  gitobj.Oid
	Command uint64
	Time    time.Time
	Upload  uint64         // the ID of the Upload that it came from, or zero
	Asked   bool           // it is known to have had a preupload
	Topic   uint64         // a hash of its ref and summary
	Changes []hashedChange // sorted by path
}

// hashedChange is short hashes of a path, and of what a commit left there.
type hashedChange struct {
	_             struct{} `cbor:",toarray"`
	Path, Content uint64
}

const (
	// receiptsKept is how many receipts one user has in one repository.
	receiptsKept = 1000
	// receiptWork bounds the search of them, which matters only if they are of very large commits.
	receiptWork catalog.Work = 1 << 15
	// doubtFor is how long after a commit an identical one is refused if nothing says that it is new.
	doubtFor = 24 * time.Hour
)

var receipts = catalog.NewTable[receipt](0xd6).AddedIn(catalog.V3).ByRepo() // repository, user, inverted count

var errMayBeRepeat = catalog.Refuse(StaleParent, "you have already made this commit, and its files have changed since. "+
	"It was not made again, since that would undo the change. If you mean to, run the upload again, or give it another commit message")

func shortHash(b []byte) uint64 {
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}

// partSuffix is what the client adds to the summary of each commit but the first, and so of each piece but the first.
var partSuffix = regexp.MustCompile(` \(part \d+\)$`)

// LastWritten is the path that stands for all that the commit uploads, or "". It is the last large file if there is
// one, since a small file may be a copy, which the client sends in the same way but without a preupload.
func (c MakeCommit) LastWritten() (path string) {
	for _, change := range slices.Backward(c.Changes) {
		if change.isLargeUpload() {
			return change.Path
		}
		if path == "" && (change.Kind == Inline || change.Kind == Stored) {
			path = change.Path
		}
	}
	return path
}

func (c Change) isLargeUpload() bool { return c.Kind == Large && c.Size >= 0 }

// sum is the SHA-256 of a change's content, or zero for a deletion.
func (c Change) sum() catalog.SHA256 {
	if c.Kind == Inline && c.SHA256 == (catalog.SHA256{}) {
		return sha256.Sum256(c.Content)
	}
	return c.SHA256
}

// receipt describes the request. The result has no commit yet.
func (c MakeCommit) receipt(tx *catalog.Tx, ref string) receipt {
	r := receipt{Command: tx.Meta().LastCommand, Time: tx.Now}
	r.Topic = shortHash([]byte(ref + "\x00" + partSuffix.ReplaceAllString(c.Summary, "")))
	last := map[uint64]uint64{}
	for _, change := range c.Changes {
		sum := change.sum()
		last[shortHash([]byte(change.Path))] = binary.BigEndian.Uint64(sum[:])
	}
	for _, path := range slices.Sorted(maps.Keys(last)) {
		r.Changes = append(r.Changes, hashedChange{Path: path, Content: last[path]})
	}
	var from Upload
	if len(c.Sender.Uploads) > 0 { // of equals, MaxFunc takes the first, which is the newest
		from = slices.MaxFunc(c.Sender.Uploads, func(a, b Upload) int { return cmp.Compare(a.Has, b.Has) })
	}
	r.Upload = from.ID
	r.Asked = from.Has == Yes || slices.ContainsFunc(c.Changes, Change.isLargeUpload)
	return r
}

// find returns the change to a path, or the zero one.
func (r receipt) find(path uint64) (hashedChange, bool) {
	i, found := slices.BinarySearchFunc(r.Changes, path, func(c hashedChange, path uint64) int { return cmp.Compare(c.Path, path) })
	if !found {
		return hashedChange{}, false
	}
	return r.Changes[i], true
}

// includes reports whether the other is this commit, or a piece of it.
func (r receipt) includes(other receipt) bool {
	for _, change := range other.Changes {
		if had, _ := r.find(change.Path); had != change {
			return false
		}
	}
	return r.Topic == other.Topic && len(other.Changes) > 0
}

func (c MakeCommit) receiptsKey() catalog.Key { return catalog.IDKey(c.Repo).U64(uint64(c.User)) }

// keepReceipt notes the commit that the request has made, and drops its user's oldest receipt if there are too many.
func (c MakeCommit) keepReceipt(tx *catalog.Tx, ref string, made gitobj.Oid) {
	count := uint64(1)
	if newest, ok := receipts.First(tx.View, c.receiptsKey()); ok {
		count += ^newest.U64At(len(c.receiptsKey()))
	}
	r := c.receipt(tx, ref)
	r.Commit = made
	receipts.Put(tx, c.receiptsKey().U64(^count), r)
	if count > receiptsKept {
		receipts.Delete(tx, c.receiptsKey().U64(^(count - receiptsKept)))
	}
}

// findEarlier looks for the newest commit that includes the request. It also says whether the sender has since begun an upload
// that could be this one. It gives up as soon as that is certain, which for a new upload is usually at the first receipt.
func (c MakeCommit) findEarlier(tx *catalog.Tx, ref string) (earlier receipt, begunSince Match, found bool) {
	request, path, limit := c.receipt(tx, ref), shortHash([]byte(c.LastWritten())), tx.WorkDone()+receiptWork
	unfinished := slices.Clone(c.Sender.Uploads)
	for _, r := range receipts.Scan(tx.View, c.receiptsKey(), nil) {
		begunSince = No
		for _, u := range unfinished {
			if u.Began >= r.Command {
				begunSince = max(begunSince, u.Has)
			}
		}
		if begunSince == Yes || tx.WorkDone() > limit {
			break
		}
		if r.includes(request) {
			return r, begunSince, true
		}
		// Another thread's upload that has committed this path cannot be the request's.
		if _, wrote := r.find(path); wrote {
			unfinished = slices.DeleteFunc(unfinished, func(u Upload) bool { return u.ID == r.Upload })
		}
	}
	return receipt{}, No, false
}

// findRepeated returns the commit that the request has already made, or the zero id if the request is new.
func (c MakeCommit) findRepeated(tx *catalog.Tx, ref string, head Commit) (gitobj.Oid, error) {
	earlier, begunSince, found := c.findEarlier(tx, ref)
	if !found || slices.Contains(c.Sender.Heard, MarkOf(earlier.Commit)) {
		return gitobj.Oid{}, nil
	}
	// A commit that only deletes or copies has no preupload, so nothing marks a new one.
	uploads := earlier.Asked && c.LastWritten() != ""
	sentIt := slices.ContainsFunc(c.Sender.Uploads, func(u Upload) bool { return u.ID == earlier.Upload })
	begunBefore := slices.ContainsFunc(c.Sender.Uploads, func(u Upload) bool { return u.Has != No && u.Began < earlier.Command })
	lostCookies := uploads && !begunBefore && begunSince == No
	switch {
	case sentIt && uploads && begunSince == No:
		return earlier.Commit, nil
	case !sentIt && !lostCookies:
		return gitobj.Oid{}, nil
	case c.isAppliedTo(tx.View, head):
		return earlier.Commit, nil
	case tx.Age(earlier.Time, tx.Now) < doubtFor:
		return gitobj.Oid{}, errMayBeRepeat
	}
	return gitobj.Oid{}, nil
}

// isAppliedTo reports whether a revision has all the commit's changes, and can serve its files.
func (c MakeCommit) isAppliedTo(v *catalog.View, head Commit) bool {
	f := newForest(v, c.Repo)
	return !slices.ContainsFunc(c.Changes, func(change Change) bool {
		e := f.stat(head.Root, change.Path)
		if change.Kind == NoEntry {
			return e.Kind != NoEntry
		}
		return e.SHA256 != change.sum() || e.Kind.InBundles() && !files.IsCommitted(v, c.Repo, e.SHA256)
	})
}
