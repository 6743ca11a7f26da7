package committing

// This file keeps a receipt, a sentCommit, for each commit and merge, and describes the process of the stock client that sent one.
// repeats.go decides by them whether a request may land.
//
// The gateway answers each preupload and each commit with a cookie, so the cookies that come with a commit say which uploads
// its process has begun, and which answers it has received. A receipt lists every change, because after several failures the
// client sends a commit again in pieces. Receipts are kept apart from the history, which a squash may remove.

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// Sender is what a commit's cookies say about the process that sent it.
type Sender struct {
	Uploads []Upload  // those that it has begun to this branch as this user, the newest first
	Heard   []ShortID // the receipts of the commits whose answers it got
	// Name is the name by which it asked for the repository.
	Name string `cbor:",omitzero" since:"4"`
	// Seen is the newest command that is known to have run before the process sent the request, or zero if none is.
	// Confirmed says that the hub has asked for this request again, with Committed.Confirm.
	Seen      uint64 `cbor:",omitzero" since:"5"`
	Confirmed bool   `cbor:",omitzero" since:"5"`
	// Told is the last command whose answer told the process that a request with this one's Mark is, or may be, a repeat.
	Told uint64 `cbor:",omitzero" since:"5"`
	// Forgot is the command of the oldest step whose cookie the hub has deleted for lack of room, or zero if it has deleted none.
	Forgot uint64 `cbor:",omitzero" since:"5"`
	// Once says that the client never sends a request of this kind a second time by itself.
	Once bool `cbor:",omitzero" since:"5"`
	// Folder says that the request may come from upload_folder although it has no preupload to show.
	Folder bool `cbor:",omitzero" since:"5"`
	// Shared says that the client keeps no cookies, so Uploads has the last preupload of the paths by any process with its token.
	Shared bool `cbor:",omitzero" since:"5"`
	// FirstAsked is the command that first asked for this request again. A confirmed request without it is not asked for any more.
	FirstAsked uint64 `cbor:",omitzero" since:"6"`
	// Copies has the indexes, in order, of the changes that are copies of small files. The client sends those just like uploads.
	Copies []int `cbor:",omitzero" since:"6"`
}

// Upload is one preupload request.
type Upload struct {
	ID    uint64 // a random number
	Began uint64 // the last command that had run when it arrived
	Has   Match  // whether it asked about the path that MakeCommit.LastWritten returns
}

// Match is yes, no or unknown. It may be unknown because a cookie has little room for paths.
type Match uint8

// The answers, from the weakest to the strongest.
const (
	No Match = iota
	Maybe
	Yes
)

// ShortID is as much of a name as a cookie needs.
type ShortID uint32

// ShortIDOf shortens a commit's id, which names its receipt before catalog.CommitsLandOnce.
func ShortIDOf(id gitobj.Oid) ShortID { return ShortID(binary.BigEndian.Uint32(id[:])) }

// sentCommit records a commit that its client may send again.
type sentCommit struct {
	Commit  gitobj.Oid
	Command uint64
	Time    time.Time
	Upload  uint64         // the ID of the Upload that it came from, or zero
	Asked   bool           // it is known to have had a preupload
	Topic   uint64         // a hash of its ref and summary
	Changes []hashedChange // sorted by path

	ID     ShortID `cbor:",omitzero" since:"5"` // its name in Sender.Heard. The commit's id will not do, as many requests may leave one head
	Newest uint64  `cbor:",omitzero" since:"5"` // the ID of its process's newest Upload, whose cookie lasts the longest
	Seen   uint64  `cbor:",omitzero" since:"5"` // the last command that had run when its process began it
	Once   bool    `cbor:",omitzero" since:"5"` // as in Sender
	Folder bool    `cbor:",omitzero" since:"5"` // as in Sender
	Idle   bool    `cbor:",omitzero" since:"5"` // neither it nor an earlier part of its upload changed anything
	// Contested says that it named a parent, and that another of its process's uploads may send an equal request.
	Contested bool `cbor:",omitzero" since:"5"`
	// Branch is a hash of its branch. It is zero for a pull request, whose changes may reach a branch later.
	Branch uint64 `cbor:",omitzero" since:"6"`
	// Unanswered says that it is a batch's, and that no gateway is known to have sent its answer.
	Unanswered bool `cbor:",omitzero" since:"7"`
}

// hashedChange is a short hash of a path, and one of the content that a commit left there.
type hashedChange struct {
	_             struct{} `cbor:",toarray"`
	Path, Content uint64
}

const (
	// sentCommitsKept is how many receipts one user has in one repository.
	sentCommitsKept = 1000
	// sentCommitWork bounds the search through them. Only those of very large commits reach it.
	sentCommitWork catalog.Work = 1 << 15
	// doubtFor is for how long after a commit an identical request is refused, if the cookies do not show whether it is a
	// repeat and the files have changed since.
	doubtFor = 24 * time.Hour
)

var sentCommits = catalog.NewTable[sentCommit](0xd6).AddedIn(catalog.V3).ByRepo() // repository, user, inverted count

func shortHash(b []byte) uint64 {
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}

func contentHash(c trees.Change) uint64 {
	sum := c.ContentSum()
	return binary.BigEndian.Uint64(sum[:])
}

// partSuffix is what the stock client adds to the summary of every commit but the first, when it sends an upload in several.
var partSuffix = regexp.MustCompile(` \(part \d+\)$`)

// WithoutPart returns a commit's summary without the number that the stock client gives each later part of an upload.
func WithoutPart(summary string) string { return partSuffix.ReplaceAllString(summary, "") }

// LastWritten is the one path by which the commit is matched with a preupload, or "" if it writes no file. It is the last large
// file if there is one. A small file will not do as well, since it may be a copy, for which the client sends no preupload.
func (c MakeCommit) LastWritten() (path string) {
	for _, change := range slices.Backward(c.Changes) {
		if isLargeUpload(change) {
			return change.Path
		}
		if path == "" && (change.Kind == trees.Inline || change.Kind == trees.Stored) {
			path = change.Path
		}
	}
	return path
}

// WrittenPaths lists the paths at which the commit puts files.
func (c MakeCommit) WrittenPaths() (paths []string) {
	for _, change := range c.Changes {
		if change.Kind != trees.NoEntry {
			paths = append(paths, change.Path)
		}
	}
	return paths
}

// Mark identifies the commit in a cookie, by its last written file or else its last change. The piece that has that file has the same mark.
func (c MakeCommit) Mark() ShortID {
	path := c.LastWritten()
	for _, change := range slices.Backward(c.Changes) {
		if path == "" || change.Path == path {
			sum := change.ContentSum()
			return ShortID(shortHash(append(sum[:], change.Path...)))
		}
	}
	return 0
}

func isLargeUpload(c trees.Change) bool { return c.Kind == trees.Large && c.Size >= 0 }

// sentCommit makes a receipt for the request, with no commit in it yet.
func (c MakeCommit) sentCommit(tx *catalog.Tx, ref string) sentCommit {
	r := sentCommit{Command: tx.Meta().LastCommand, Time: tx.Now}
	r.Topic = shortHash([]byte(ref + "\x00" + WithoutPart(c.Summary)))
	last := map[uint64]uint64{}
	for _, change := range c.Changes {
		last[shortHash([]byte(change.Path))] = contentHash(change)
	}
	for _, path := range slices.Sorted(maps.Keys(last)) {
		r.Changes = append(r.Changes, hashedChange{Path: path, Content: last[path]})
	}
	var from Upload
	if len(c.Sender.Uploads) > 0 { // of equals, MaxFunc takes the first, which is the newest
		from = slices.MaxFunc(c.Sender.Uploads, func(a, b Upload) int { return cmp.Compare(a.Has, b.Has) })
	}
	r.Upload = from.ID
	r.Asked = from.Has == Yes || slices.ContainsFunc(c.Changes, isLargeUpload)
	if !tx.Has(catalog.CommitsLandOnce) {
		return r
	}
	r.ID, r.Seen, r.Once, r.Folder = ShortID(r.Command), r.Command-1, c.Sender.Once, c.Sender.Folder
	if len(c.Sender.Uploads) > 0 {
		r.Newest = c.Sender.Uploads[0].ID
	}
	if from.Has != No && !c.Sender.Shared || c.Sender.Confirmed { // otherwise its cookies may be far older than the request
		r.Seen = min(r.Seen, c.Sender.Seen)
	}
	if c.Sender.FirstAsked != 0 { // Otherwise commits that are asked for together would keep overtaking each other.
		r.Seen = min(r.Seen, c.Sender.FirstAsked)
	}
	if tx.Has(catalog.EveryTryIsJudged) && strings.HasPrefix(ref, refname.BranchPrefix) {
		r.Branch = shortHash([]byte(ref))
	}
	return r
}

// find returns the change to a path, or the zero one.
func (r sentCommit) find(path uint64) (hashedChange, bool) {
	i, found := slices.BinarySearchFunc(r.Changes, path, func(c hashedChange, path uint64) int { return cmp.Compare(c.Path, path) })
	if !found {
		return hashedChange{}, false
	}
	return r.Changes[i], true
}

// includes reports whether the other receipt is for this commit, or for a piece of it.
func (r sentCommit) includes(other sentCommit) bool {
	for _, change := range other.Changes {
		if had, _ := r.find(change.Path); had != change {
			return false
		}
	}
	return r.Topic == other.Topic && len(other.Changes) > 0
}

func (c MakeCommit) sentCommitsKey(repo catalog.RepoID) catalog.Key {
	return catalog.IDKey(repo).U64(uint64(c.User))
}

// holders lists the repositories whose receipts count. The client sends its repeat to a name, which may have passed to
// another repository meanwhile, such as a duplicate.
func (c MakeCommit) holders(v *catalog.View, t repos.RepoType) []catalog.RepoID {
	var earlier []catalog.RepoID
	if c.Sender.Name != "" {
		earlier = revisions.EarlierHolders(v, t, c.Sender.Name)
	}
	return append([]catalog.RepoID{c.Repo}, slices.DeleteFunc(earlier, func(id catalog.RepoID) bool { return id == c.Repo })...)
}

// keepSentCommit stores the receipt of the request, which has left the ref at made, and returns its ID.
func (c MakeCommit) keepSentCommit(tx *catalog.Tx, ref string, made gitobj.Oid, idle bool) ShortID {
	r := c.sentCommit(tx, ref)
	r.Commit, r.Idle = made, idle
	r.Contested = tx.Has(catalog.CommitsLandOnce) && c.Parent != "" && c.openUploads(tx, made) > 1
	c.keep(tx, r)
	return r.ID
}

// keep stores a receipt, and drops the user's oldest if there are too many.
func (c MakeCommit) keep(tx *catalog.Tx, r sentCommit) {
	prefix, count := c.sentCommitsKey(c.Repo), uint64(1)
	if newest, ok := sentCommits.First(tx.View, prefix); ok {
		count += ^newest.U64At(len(prefix))
	}
	sentCommits.Put(tx, prefix.U64(^count), r)
	if count > sentCommitsKept {
		sentCommits.Delete(tx, prefix.U64(^(count - sentCommitsKept)))
	}
}

// KeepReceipt records a commit that its sender will not repeat, so that a late request of the same user does not undo it.
func KeepReceipt(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, ref string, made gitobj.Oid, changes []trees.Change) {
	if tx.Has(catalog.AllCommitsHaveReceipts) {
		MakeCommit{User: user, Repo: repo, Changes: changes, Sender: &Sender{Once: true}}.keepSentCommit(tx, ref, made, false)
	}
}

// isAppliedTo reports whether a revision has all the commit's changes already, and can serve its files.
func (c MakeCommit) isAppliedTo(v *catalog.View, head revisions.Commit) bool {
	f := trees.NewForest(v, c.Repo)
	return !slices.ContainsFunc(c.Changes, func(change trees.Change) bool {
		e := f.Stat(head.Root, change.Path)
		if change.Kind == trees.NoEntry {
			return e.Kind != trees.NoEntry
		}
		return e.SHA256 != change.ContentSum() || e.Kind.InBundles() && !files.IsCommitted(v, c.Repo, e.SHA256)
	})
}

// EraseSentCommits deletes the receipts of a repository that is gone for good. It returns true if the step was spent first.
func EraseSentCommits(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return sentCommits.EraseRepo(tx, repo)
}
