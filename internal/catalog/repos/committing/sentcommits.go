package committing

// This file tells a commit that the stock client sends again, having missed the answer, from a new upload of the same files.
//
// The two requests are the same byte for byte. The difference is that a new upload first asks the hub about its paths, in
// a preupload request. The gateway answers each preupload and each commit with a cookie, so the cookies that come with a
// commit say which uploads its process has begun, and which answers it has received. The catalog keeps a record, a
// sentCommit, of each commit that came with such cookies. A request is a repeat if all of these are true:
//
//   - A record includes all its changes.
//   - Its process sent that commit, and received no answer.
//   - Its process has begun no other upload of those paths since.
//
// A record lists every change, because after several failures the client sends a commit again in pieces. Records are kept
// apart from the history, because a squash may come between the two requests. Sometimes the cookies do not settle the
// matter, as when a refused connection has made the client drop them. The request is then refused rather than guessed at.
//
// The client sends its repeat to a name, which may have passed to another repository meanwhile, such as a duplicate. So the
// records of the repositories that had the name before count too.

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
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// Sender is what a commit's cookies say about the process that sent it.
type Sender struct {
	Uploads []Upload  // those that it has begun to this branch as this user, the newest first
	Heard   []ShortID // the commits whose answers it got
	// Name is the name by which it asked for the repository.
	Name string `cbor:",omitzero" since:"4"`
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

// ShortID is as much of a commit's id as a cookie needs.
type ShortID uint32

// ShortIDOf shortens an id.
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
}

// hashedChange is a short hash of a path, and one of the content that a commit left there.
type hashedChange struct {
	_             struct{} `cbor:",toarray"`
	Path, Content uint64
}

const (
	// sentCommitsKept is how many records one user has in one repository.
	sentCommitsKept = 1000
	// sentCommitWork bounds the search through them. Only records of very large commits reach it.
	sentCommitWork catalog.Work = 1 << 15
	// doubtFor is for how long after a commit an identical request is refused, if the cookies do not show whether it is a
	// repeat and the files have changed since.
	doubtFor = 24 * time.Hour
)

var sentCommits = catalog.NewTable[sentCommit](0xd6).AddedIn(catalog.V3).ByRepo() // repository, user, inverted count

var errMayBeRepeat = catalog.Refuse(StaleParent, "you have already made this commit, and its files have changed since. "+
	"It was not made again, since that would undo the change. If you mean to, run the upload again, or give it another commit message")

func shortHash(b []byte) uint64 {
	sum := sha256.Sum256(b)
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

func isLargeUpload(c trees.Change) bool { return c.Kind == trees.Large && c.Size >= 0 }

// contentSum is the SHA-256 of a change's content, or zero for a deletion.
func contentSum(c trees.Change) catalog.SHA256 {
	if c.Kind == trees.Inline && c.SHA256 == (catalog.SHA256{}) {
		return sha256.Sum256(c.Content)
	}
	return c.SHA256
}

// sentCommit makes a record of the request, with no commit in it yet.
func (c MakeCommit) sentCommit(tx *catalog.Tx, ref string) sentCommit {
	r := sentCommit{Command: tx.Meta().LastCommand, Time: tx.Now}
	r.Topic = shortHash([]byte(ref + "\x00" + WithoutPart(c.Summary)))
	last := map[uint64]uint64{}
	for _, change := range c.Changes {
		sum := contentSum(change)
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
	r.Asked = from.Has == Yes || slices.ContainsFunc(c.Changes, isLargeUpload)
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

// includes reports whether the other record is for this commit, or for a piece of it.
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

// keepSentCommit notes the commit that the request has made, and drops its user's oldest record if there are too many.
func (c MakeCommit) keepSentCommit(tx *catalog.Tx, ref string, made gitobj.Oid) {
	prefix, count := c.sentCommitsKey(c.Repo), uint64(1)
	if newest, ok := sentCommits.First(tx.View, prefix); ok {
		count += ^newest.U64At(len(prefix))
	}
	r := c.sentCommit(tx, ref)
	r.Commit = made
	sentCommits.Put(tx, prefix.U64(^count), r)
	if count > sentCommitsKept {
		sentCommits.Delete(tx, prefix.U64(^(count - sentCommitsKept)))
	}
}

// An earlierCommit is a record that includes the request. It is zero if there is none.
type earlierCommit struct {
	sentCommit
	repo catalog.RepoID
	// begunSince says whether the sender has begun an upload of the request's path since, in which case the request may be new.
	begunSince Match
}

// findEarlier looks for the newest record that includes the request. The search of a repository ends as soon as the request is
// certainly newer than its records, which for a new upload is usually at the first.
func (c MakeCommit) findEarlier(tx *catalog.Tx, t repos.RepoType, ref string) (newest earlierCommit) {
	request, path, limit := c.sentCommit(tx, ref), shortHash([]byte(c.LastWritten())), tx.WorkDone()+sentCommitWork
	unfinished, holders := slices.Clone(c.Sender.Uploads), []catalog.RepoID{c.Repo}
	if c.Sender.Name != "" {
		earlier := revisions.EarlierHolders(tx.View, t, c.Sender.Name)
		holders = append(holders, slices.DeleteFunc(earlier, func(id catalog.RepoID) bool { return id == c.Repo })...)
	}
	for _, repo := range holders {
		for _, r := range sentCommits.Scan(tx.View, c.sentCommitsKey(repo), nil) {
			begunSince := No
			for _, u := range unfinished {
				if u.Began >= r.Command {
					begunSince = max(begunSince, u.Has)
				}
			}
			if begunSince == Yes || r.Command < newest.Command || tx.WorkDone() > limit {
				break
			}
			if r.includes(request) {
				newest = earlierCommit{r, repo, begunSince}
				break
			}
			// An upload that has already committed this path belongs to another of the client's threads, and not to this request.
			if _, wrote := r.find(path); wrote {
				unfinished = slices.DeleteFunc(unfinished, func(u Upload) bool { return u.ID == r.Upload })
			}
		}
	}
	return newest
}

// findRepeated returns the commit that the request has already made, or the zero id if the request is new.
func (c MakeCommit) findRepeated(tx *catalog.Tx, t repos.RepoType, ref string, head revisions.Commit) (gitobj.Oid, error) {
	earlier := c.findEarlier(tx, t, ref)
	if earlier.repo == 0 || slices.Contains(c.Sender.Heard, ShortIDOf(earlier.Commit)) {
		return gitobj.Oid{}, nil
	}
	// A commit that only deletes or copies has no preupload, so nothing shows whether it is new.
	uploads := earlier.Asked && c.LastWritten() != ""
	// Nor does a missing preupload show anything if the commit never reached this repository, which may have been made afresh.
	uploads = uploads && (earlier.repo == c.Repo || revisions.HasCommit(tx.View, c.Repo, earlier.Commit))
	sentIt := slices.ContainsFunc(c.Sender.Uploads, func(u Upload) bool { return u.ID == earlier.Upload })
	begunBefore := slices.ContainsFunc(c.Sender.Uploads, func(u Upload) bool { return u.Has != No && u.Began < earlier.Command })
	lostCookies := uploads && !begunBefore && earlier.begunSince == No
	switch {
	case sentIt && uploads && earlier.begunSince == No:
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

// isAppliedTo reports whether a revision has all the commit's changes already, and can serve its files.
func (c MakeCommit) isAppliedTo(v *catalog.View, head revisions.Commit) bool {
	f := trees.NewForest(v, c.Repo)
	return !slices.ContainsFunc(c.Changes, func(change trees.Change) bool {
		e := f.Stat(head.Root, change.Path)
		if change.Kind == trees.NoEntry {
			return e.Kind != trees.NoEntry
		}
		return e.SHA256 != contentSum(change) || e.Kind.InBundles() && !files.IsCommitted(v, c.Repo, e.SHA256)
	})
}

// EraseSentCommits deletes the records of a repository that is gone for good. It returns true if the step was spent first.
func EraseSentCommits(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return sentCommits.EraseRepo(tx, repo)
}
