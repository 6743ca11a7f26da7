package committing

// This file keeps a commit from landing twice, or after its sender has gone on. There are two ways for a request to come late.
//
// The stock client's upload_folder sends a commit again if it misses the answer, and that repeat is the same, byte for byte,
// as a new upload of the same files. So a request may change nothing while a receipt includes it whose answer its process may
// have missed: see mayHaveMissed. If the cookies prove it to be the repeat, it gets the first answer. Otherwise it succeeds
// only if the branch has its changes already. Either way its process has then been told, and can make the same commit on purpose.
//
// A proxy may also deliver a request long after its client has given up and made a newer commit. So if the same user has
// committed one of its paths in an upload that began after its process was last seen, the hub asks for the request again.
// A client that still waits sends it, and one that has gone does not. Any try can be held, so each is judged.
// The gateway refuses a request that has been overtaken too often.
//
// A request whose sender names the head as its parent needs neither check, since it has seen everything that it replaces.
// sentfiles.go has the rule for upload_large_folder, which repeats files and not requests.

import (
	"cmp"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// MayBeRepeat refuses a commit that may have been made already, and would undo a later one.
const MayBeRepeat catalog.Code = "MayBeRepeat"

var errMayBeRepeat = catalog.Refuse(MayBeRepeat, "you have already made this commit, and its files have changed since. "+
	"It was not made again, since that would undo the change. If you mean to, run the upload again, give it another commit message, "+
	"or name the head as its parent_commit")

// target is where a request is to land.
type target struct {
	repo    repos.Repo
	ref     string
	head    revisions.Commit
	request catalog.SHA256 // the request's digest
	movedOn bool           // the request names a parent that is not the head
}

// verdict says what is to become of a request. The zero verdict lets it land.
type verdict struct {
	answer    Committed // if set, the request gets this and does nothing
	applied   bool      // the head has its changes, so its files need only be checked
	doubted   bool      // it may be a repeat
	afterIdle bool      // the earlier parts of its upload changed nothing
}

// judge decides whether the request may land.
func (c MakeCommit) judge(tx *catalog.Tx, at target) (verdict, error) {
	switch {
	case !tx.Has(catalog.CommitsLandOnce):
		return c.judgeByOldRules(tx, at)
	case c.NewPull:
		return verdict{answer: c.findOpened(tx, at.request)}, nil
	case c.RequestID != "" && at.movedOn:
		return verdict{answer: Committed{ID: findReplayed(tx.View, at)}}, nil
	}
	var found findings
	if c.Sender != nil {
		found = c.searchReceipts(tx, at)
	}
	v := verdict{afterIdle: found.afterIdle, applied: at.head.Request == at.request}
	switch {
	case found.repeatOf != (gitobj.Oid{}) && (c.Parent == "" || at.movedOn && c.hasNoRival(tx, found)):
		return verdict{answer: Committed{ID: found.repeatOf, Repeated: true}}, nil
	case c.Parent != "" && !c.Compared || !found.doubted && !found.overtaken:
		return v, nil
	case v.applied || c.isAppliedTo(tx.View, at.head):
		v.applied, v.doubted = true, found.doubted
		return v, nil
	case found.doubted:
		return v, errMayBeRepeat
	}
	return verdict{answer: Committed{Confirm: tx.Meta().LastCommand}}, nil
}

// findOpened returns the first answer of a request that has opened a pull request already, or the zero one. An equal request is
// new if it has had a preupload since. One that only deletes has none, and is new once the pull request is no longer open.
func (c MakeCommit) findOpened(tx *catalog.Tx, request catalog.SHA256) Committed {
	if c.Sender == nil || !tx.Has(catalog.PullRequestsOpenOnce) {
		return Committed{}
	}
	uploads, limit := c.Sender.Uploads, tx.WorkDone()+sentCommitWork
	for _, r := range sentCommits.Scan(tx.View, c.sentCommitsKey(c.Repo), nil) {
		if len(uploads) > 0 && !anyBefore(uploads, r.Command) || tx.Age(r.Time, tx.Now) >= doubtFor || tx.WorkDone() > limit {
			break
		}
		if made, _ := revisions.CommitByID(tx.View, c.Repo, r.Commit); made.Request == request {
			if d, _ := threads.ByNum(tx.View, c.Repo, made.Pull); len(uploads) > 0 || d.Status == threads.Open {
				return Committed{ID: made.ID, Pull: made.Pull, Repeated: true}
			}
		}
	}
	return Committed{}
}

// hasNoRival reports whether only one of the process's uploads can have sent the request that it repeats. Two threads or
// processes that ask for the same path may both have sent it, and only one of them may win its parent. Either of the
// two requests may have left before the other thread's preupload was answered, so neither may show a rival.
func (c MakeCommit) hasNoRival(tx *catalog.Tx, found findings) bool {
	return !c.Sender.Shared && !found.contested && c.openUploads(tx, found.repeatOf) == 1
}

// openUploads counts the process's uploads of the request's path that have made no other commit than the given one.
func (c MakeCommit) openUploads(tx *catalog.Tx, made gitobj.Oid) int {
	uploads, limit := c.Sender.uploadsOfPath(), tx.WorkDone()+sentCommitWork
	for _, r := range sentCommits.Scan(tx.View, c.sentCommitsKey(c.Repo), nil) {
		if len(uploads) <= 1 || !anyBefore(uploads, r.Command) || tx.WorkDone() > limit {
			break
		}
		if r.Commit != made {
			uploads = slices.DeleteFunc(uploads, func(u Upload) bool { return u.ID == r.Upload })
		}
	}
	return len(uploads)
}

// findings is what a user's receipts say about a request.
type findings struct {
	doubted   bool       // one includes it, and its process may have missed that answer
	receipt   ShortID    // that receipt
	repeatOf  gitobj.Oid // the commit of that receipt, if the request is certainly its repeat
	contested bool       // that receipt's Contested
	overtaken bool       // one has a path of the request's, and began after its process was last seen
	afterIdle bool       // as in verdict
}

// search is one pass over a user's receipts, from the newest back.
type search struct {
	*Sender
	findings
	tx      *catalog.Tx
	request sentCommit
	path    uint64   // the hash of the request's LastWritten
	folders []uint64 // those of the folders around its paths, or nil if it deletes a folder

	spent     []Upload // the process's uploads that have committed the path in the receipts so far
	heardSame bool     // one of those receipts includes the request, and the process has its answer
	wentOn    bool     // one of them has the path, and the process has its answer
	heardPart bool     // one of them has the request's topic, and the process has its answer
}

// searchReceipts looks through the user's receipts for as long as they can matter, which for a new upload is back to its
// process's oldest cookie.
func (c MakeCommit) searchReceipts(tx *catalog.Tx, at target) findings {
	s := search{Sender: c.Sender, tx: tx, request: c.sentCommit(tx, at.ref), path: shortHash([]byte(c.LastWritten()))}
	s.folders = c.hashedFolders()
	limit := tx.WorkDone() + sentCommitWork
	for _, repo := range c.holders(tx.View, at.repo.Type) {
		for _, r := range sentCommits.Scan(tx.View, c.sentCommitsKey(repo), nil) {
			if s.isPast(r) || tx.WorkDone() > limit {
				break
			}
			if !s.Once && !r.Once && r.includes(s.request) && s.mayHaveMissed(r, repo == c.Repo || revisions.HasCommit(tx.View, c.Repo, r.Commit)) {
				s.receipt = r.ID
				return s.findings
			}
			s.note(r)
		}
	}
	return s.findings
}

func (s *Sender) uploadsOfPath() []Upload {
	return slices.DeleteFunc(slices.Clone(s.Uploads), func(u Upload) bool { return u.Has == No })
}

// sent reports whether the receipt is known to be this process's own.
func (s *Sender) sent(r sentCommit) bool {
	return slices.ContainsFunc(s.Uploads, func(u Upload) bool { return u.ID == r.Upload || u.ID == r.Newest })
}

func (s *Sender) heard(r sentCommit) bool {
	return slices.Contains(s.Heard, cmp.Or(r.ID, ShortIDOf(r.Commit)))
}

// begunAfter reports whether the process has begun an upload of the path after the command, and has not committed that.
// An upload that only may have the path counts unless the cookie of an upload from before the command may have been deleted.
func (s *search) begunAfter(command uint64) bool {
	least := Maybe
	if s.Forgot != 0 && s.Forgot < command && !anyBefore(s.Uploads, command) {
		least = Yes
	}
	return slices.ContainsFunc(s.Uploads, func(u Upload) bool { return u.Has >= least && u.Began >= command && !slices.Contains(s.spent, u) })
}

func anyBefore(uploads []Upload, command uint64) bool {
	return slices.ContainsFunc(uploads, func(u Upload) bool { return u.Began < command })
}

// isPast reports whether neither this receipt nor an older one can matter.
func (s *search) isPast(r sentCommit) bool {
	if anyBefore(s.Uploads, r.Command) {
		return false
	}
	isNew := s.Once || s.heardSame || s.begunAfter(r.Command)
	return isNew && s.Seen >= r.Command || s.tx.Age(r.Time, s.tx.Now) >= doubtFor
}

// unsplit is the most files of a commit that the client does not go on to send in pieces when it is refused.
const unsplit = 20

// mayHaveMissed reports whether the process may still be after the answer of a receipt that includes the request, and notes that.
// reached says that the repository has the receipt's commit. If not, it may have been made afresh under the same name.
func (s *search) mayHaveMissed(r sentCommit, reached bool) bool {
	switch {
	case s.heard(r) && (!r.Asked || s.wentOn || s.begunAfter(r.Command)):
		s.heardSame = true
	case s.Told > r.Command && (len(r.Changes) <= unsplit || s.begunAfter(s.Told)):
		// The call that was told has ended, so this is another.
	case s.heard(r):
		// The client keeps an answer's cookie even if the body is then cut off, and nothing shows that it has gone on.
		s.doubted = true
	case s.sent(r) && (reached || !s.begunAfter(r.Command)):
		// A later preupload does not show that the request is new, since it may be another thread's. Nor does the lack of one
		// show that it is not, if the process preuploads several versions before it commits them.
		s.doubted = true
		if r.Asked && reached && len(s.uploadsOfPath()) > 0 && !s.begunAfter(r.Command) && !anyBefore(s.spent, r.Command) {
			s.repeatOf, s.contested = r.Commit, r.Contested
		}
	default:
		// A refused connection makes the client drop its cookies, so the receipt may be its own all the same. A preupload from
		// before the receipt shows that it has not dropped them, and a new upload has one from after it.
		isNew := anyBefore(s.uploadsOfPath(), r.Command) || s.heardSame || s.begunAfter(r.Command)
		s.doubted = !isNew && reached && (r.Asked || r.Folder || r.Unanswered) && s.tx.Age(r.Time, s.tx.Now) < doubtFor
	}
	return s.doubted
}

// note takes account of a receipt that the request does not repeat.
func (s *search) note(r sentCommit) {
	if _, wrote := r.find(s.path); wrote {
		s.wentOn = s.wentOn || s.heard(r)
		if i := slices.IndexFunc(s.Uploads, func(u Upload) bool { return u.ID == r.Upload }); i >= 0 {
			s.spent = append(s.spent, s.Uploads[i])
		}
	}
	if !s.heardPart && r.Topic == s.request.Topic && s.heard(r) {
		s.heardPart, s.afterIdle = true, r.Idle
	}
	s.overtaken = s.overtaken || r.Seen >= s.Seen && s.mayBeOvertakenBy(r) && s.meets(r)
}

// mayBeOvertakenBy is true of any receipt at a request's first try, since a branch may have been moved to another's commit.
// Later tries leave out other branches, so that a busy writer there cannot keep the request from landing.
func (s *search) mayBeOvertakenBy(r sentCommit) bool {
	return !s.Confirmed || s.FirstAsked != 0 && (r.Branch == 0 || r.Branch == s.request.Branch)
}

// meets reports whether the receipt and the request may have changed the same file.
func (s *search) meets(r sentCommit) bool {
	has := func(path uint64) bool { _, found := r.find(path); return found }
	return s.folders == nil || slices.ContainsFunc(s.folders, has) ||
		slices.ContainsFunc(r.Changes, func(c hashedChange) bool { _, found := s.request.find(c.Path); return found })
}

// hashedFolders returns the hashes of the folders around the request's paths, as a receipt has them if it deleted one.
// It returns nil if the request itself deletes a folder, since no receipt can show that its paths lie outside that.
func (c MakeCommit) hashedFolders() []uint64 {
	hashes, known := []uint64{}, map[string]bool{}
	for _, change := range c.Changes {
		if strings.HasSuffix(change.Path, "/") {
			return nil
		}
		for path := change.Path; strings.Contains(path, "/") && !known[path]; {
			known[path] = true
			path = path[:strings.LastIndexByte(path, '/')]
			if !known[path] {
				hashes = append(hashes, shortHash([]byte(path+"/")))
			}
		}
	}
	return hashes
}

// filesIn lists those of the request's files in bundles that a revision has. Committing them there checks them and changes nothing.
func (c MakeCommit) filesIn(v *catalog.View, head revisions.Commit) []trees.Change {
	f := trees.NewForest(v, c.Repo)
	return slices.DeleteFunc(slices.Clone(c.Changes), func(change trees.Change) bool {
		if !change.Kind.InBundles() {
			return true
		}
		e := f.File(head.Root, change.Path)
		return e.Kind != change.Kind || e.SHA256 != change.SHA256
	})
}

// replayDepth is how far back in a branch's history findReplayed looks.
const replayDepth = 1000

// findReplayed returns the commit that has the request's digest, or the zero id. That can be the head. It can be one of its
// recent ancestors only if the branch has moved on from a parent that the request names.
func findReplayed(v *catalog.View, at target) gitobj.Oid {
	for n, c, ok := 0, at.head, true; ok && n < replayDepth; n++ {
		if c.Request == at.request {
			return c.ID
		} else if !at.movedOn {
			break
		}
		c, ok = revisions.CommitByID(v, at.repo.ID, c.Parent)
	}
	return gitobj.Oid{}
}
