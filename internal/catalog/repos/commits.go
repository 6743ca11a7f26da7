package repos

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/format/gitobj"
)

// Commit is a revision. History is linear: a merge makes one ordinary commit.
type Commit struct {
	ID, Tree, Parent     gitobj.Oid
	Author               string
	Time                 time.Time
	Summary, Description string

	Root        PageID
	Size, Count int64  // the size of its files, and the number of its files and folders
	Seq         uint64 // its number in the repository, by which entries name it
	FirstSeq    uint64 // the Seq of its oldest ancestor
	Depth       int    // how many commits its history has
	Card        Card
	Request     catalog.SHA256 // digest of the MakeCommit that made it
	// Left is when a branch that was at this commit was last moved by hand, or deleted. Retention by age counts from then.
	Left time.Time `cbor:",omitzero" since:"2"`
	// Pull is the pull request that it was made in. A duplicate of the repository keeps the number, but has no such pull request.
	Pull int `cbor:",omitzero" since:"2"`
	// Covered says that its root .gitattributes, which is Inline if there is one, is known to name all its large files.
	Covered bool `cbor:",omitzero" since:"2"`
	// Excepted says that its regular files have been excepted from those rules, as far as there was room.
	Excepted bool `cbor:",omitzero" since:"3"`
}

func (c Commit) gitID() gitobj.Oid { return gitobj.CommitOid(c.GitObject()) }

// GitObject is the commit as git holds it.
func (c Commit) GitObject() []byte {
	return gitobj.Commit(c.Tree, c.Parent, c.Author, c.Time, c.Summary, c.Description)
}

// sameFiles starts a commit that has this one's files, and no parent.
func (c Commit) sameFiles(summary string) Commit {
	return Commit{Tree: c.Tree, Root: c.Root, Size: c.Size, Count: c.Count, Card: c.Card, Covered: c.Covered, Summary: summary}
}

// Card is the metadata at the top of a revision's README.md.
type Card struct {
	Data              catalog.SHA256 `cbor:",omitzero"` // names the blob that holds all the metadata as JSON
	Tags              []string       `cbor:",omitempty"`
	Pipeline, Library string         `cbor:",omitempty"`
}

// Limits of a commit's text.
const (
	MaxMessage  = 64 << 10
	MaxCardData = 1 << 20
	CardPath    = "README.md"
	replayDepth = 1000
)

// StaleParent refuses a commit whose branch has moved past the parent it names.
const StaleParent catalog.Code = "StaleParent"

var (
	commits    = catalog.NewNamesTable[Commit](0x4b).ByRepo() // repository, id
	commitSeqs = catalog.NewTable[gitobj.Oid](0x4c).ByRepo()  // repository, Seq
)

func init() {
	catalog.RegisterCommand(catalog.V1, "MakeCommit", MakeCommit{})
	catalog.RegisterCommand(catalog.V1, "Squash", Squash{})
}

func commitByID(v *catalog.View, repo catalog.RepoID, id gitobj.Oid) (Commit, bool) {
	return commits.Get(v, catalog.IDKey(repo).Bytes(id[:]))
}

// MakeCommit applies Changes, in order, to a branch or an open pull request.
//
// Clients resend a commit whose answer they missed. It is recognised, and gets its first result, if that result is
// still the head, if it names its Parent, or by its Sender. Otherwise pushing A, B and A again is three commits.
type MakeCommit struct {
	User                 catalog.UserID
	Repo                 catalog.RepoID
	Rev                  string
	NewPull              bool   // commit to a new pull request against Rev
	Parent               string // if set, the head's id must start with it
	Summary, Description string
	Changes              []Change
	Card                 Card   // used if Changes add CardPath
	CardData             []byte // the card's metadata as JSON, used with Card
	// AddRules has .gitattributes name the large files. StoredAttributes is the text of the head's, if that is in bundles.
	AddRules         bool   `cbor:",omitzero" since:"2"`
	StoredAttributes []byte `cbor:",omitzero" since:"2"`
	// Sender is set if the client may send the commit again by itself. See receipts.go.
	Sender *Sender `cbor:",omitzero" since:"3"`
}

// Committed is the result of a commit.
type Committed struct {
	ID   gitobj.Oid
	Pull int // the new pull request's number
	// Repeated says that the request's Sender had made this commit before.
	Repeated bool `cbor:",omitzero" since:"3"`
}

// Apply implements Command.
func (c MakeCommit) Apply(tx *catalog.Tx) (out Committed, _ error) {
	repo, ref, err := commitTarget(tx.View, c.User, c.Repo, c.Rev, c.NewPull)
	if err != nil {
		return out, err
	}
	head, _ := commitByID(tx.View, repo.ID, ref.Commit)
	if err := checkMessage(c.Summary, c.Description); err != nil {
		return out, err
	}
	if c.Sender != nil {
		if earlier, err := c.findRepeated(tx, ref.Name, head); err != nil || earlier != (gitobj.Oid{}) {
			return Committed{ID: earlier, Repeated: true}, err
		}
	}
	next := Commit{Summary: c.Summary, Description: c.Description, Request: c.digest(repo)}
	if !c.NewPull && head.Request == next.Request {
		return Committed{ID: head.ID}, nil
	}
	if !strings.HasPrefix(head.ID.String(), strings.ToLower(c.Parent)) {
		if c.NewPull {
			// A pull request may start from an earlier commit.
			head, err = resolve(tx.View, repo.ID, c.Parent)
		} else if earlier, ok := findReplayed(tx.View, repo.ID, head, next.Request); ok {
			return Committed{ID: earlier}, nil
		}
		if !c.NewPull || err != nil {
			return out, catalog.Refuse(StaleParent, "%s has moved on from %.40s: a commit has happened since", c.Rev, c.Parent)
		}
	}
	if c.NewPull {
		if head.ID != ref.Commit {
			noteRefsChanged(tx, &repo)
		}
		if tx.Version() >= catalog.V3 && mayWrite(tx.View, c.User, repo) {
			if err := acceptHistory(tx, repo, head); err != nil {
				return out, err
			}
		}
		d, err := openDiscussion(tx, &repo, c.User, c.Summary, c.Description, ref.Name, head.ID)
		if err != nil {
			return out, err
		}
		out.Pull, ref.Name = d.Num, PullRef(d.Num)
	}

	next.Card = Card{Tags: c.Card.Tags, Pipeline: c.Card.Pipeline, Library: c.Card.Library}
	if !slices.ContainsFunc(c.Changes, func(c Change) bool { return c.Path == CardPath }) {
		next.Card, c.CardData = head.Card, nil
	} else if len(c.CardData) > MaxCardData {
		return out, catalog.Refuse(catalog.Invalid, "the metadata in %s is larger than %d bytes", CardPath, MaxCardData)
	}
	var cover *covering
	if c.AddRules {
		cover = &covering{head: head, stored: c.StoredAttributes}
	}
	next, err = commitChanges(tx, &repo, c.User, ref.Name, head, next, c.Changes, c.CardData, cover)
	out.ID = next.ID
	if err != nil || next.ID == head.ID {
		return out, err
	}
	if c.Sender != nil {
		c.keepReceipt(tx, ref.Name, next.ID)
	}
	return out, notePullCommit(tx, repo.ID, ref.Name, next)
}

// digest identifies the request, so that it is recognised if it is sent again. The digest changes
// with each purge, after which the same request has work to do again.
func (c MakeCommit) digest(repo Repo) catalog.SHA256 {
	c.StoredAttributes, c.Sender = nil, nil // they depend on the head, and on what the client has done since
	return sha256.Sum256(catalog.IDKey(uint64(repo.Purges)).Bytes(catalog.Marshal(c)))
}

// findReplayed looks among c and its recent ancestors for the commit that a request has already made.
func findReplayed(v *catalog.View, repo catalog.RepoID, c Commit, request catalog.SHA256) (gitobj.Oid, bool) {
	for n, ok := 0, true; ok && n < replayDepth; n++ {
		if c.Request == request {
			return c.ID, true
		}
		c, ok = commitByID(v, repo, c.Parent)
	}
	return gitobj.Oid{}, false
}

// commitChanges makes next the child of head, moves the ref to it and stores the
// repository's row. If the changes change nothing, it returns head instead.
func commitChanges(tx *catalog.Tx, repo *Repo, user catalog.UserID, ref string, head, next Commit, changes []Change, cardData []byte, cover *covering) (Commit, error) {
	before, f := tx.Meta().LogicalBytes, newForest(tx.View, repo.ID)
	e := &editor{forest: f, tx: tx, base: head.Root, user: user, seq: repo.Commits + 1, ref: ref, cover: cover}
	root, err := e.apply(head.Root, changes)
	if err != nil {
		return next, err
	}
	if err := admitCommitted(tx, *repo, user, ref, tx.Meta().LogicalBytes-before, e.named); err != nil {
		return next, err
	}
	repo.Bytes += tx.Meta().LogicalBytes - before
	if root.Page == head.Root {
		putRepo(tx, *repo)
		return head, nil
	}
	if f.find(root.Page, CardPath).Kind == NoEntry {
		next.Card = Card{}
	} else if len(cardData) > 0 {
		next.Card.Data = sha256.Sum256(cardData)
		putBlob(tx, repo.ID, next.Card.Data, cardData)
	}
	next.Tree, next.Root, next.Size, next.Count = root.Oid, root.Page, root.Size, root.Count
	next.Parent, next.FirstSeq, next.Depth = head.ID, head.FirstSeq, head.Depth
	next.Covered = cover != nil && cover.done
	next.Excepted = cover != nil && cover.excepted
	return addCommit(tx, repo, user, ref, next), nil
}

func checkMessage(summary, description string) error {
	if text := summary + description; strings.TrimSpace(summary) == "" || len(text) > MaxMessage || strings.Contains(text, "\x00") {
		return catalog.Refuse(catalog.Invalid, "a commit needs a summary, and its message can have at most %d bytes and no NUL", MaxMessage)
	}
	return nil
}

func addCommit(tx *catalog.Tx, repo *Repo, user catalog.UserID, ref string, c Commit) Commit {
	repo.Commits++
	c.Author, c.Time, c.Seq, c.Depth = accounts.ByID(tx.View, user).Name, tx.Now.Truncate(time.Second), repo.Commits, c.Depth+1
	if c.Parent == (gitobj.Oid{}) {
		c.FirstSeq = c.Seq
	}
	if tx.Version() >= catalog.V2 {
		c.Pull = pullNumber(ref)
	}
	// Every commit gets an id of its own, even one that git would call the same as
	// another: to git a large file is no different from the text of its pointer.
	for c.ID = c.gitID(); isTaken(tx.View, repo.ID, c.ID) || wouldRedefine(tx.View, repo.ID, c); {
		c.Time = c.Time.Add(time.Second)
		c.ID = c.gitID()
	}
	for _, o := range c.held() {
		hold(tx, repo.ID, o)
	}
	commits.Put(tx, catalog.IDKey(repo.ID).Bytes(c.ID[:]), c)
	commitSeqs.Put(tx, catalog.IDKey(repo.ID).U64(c.Seq), c.ID)
	rememberOwn(tx, repo.ID, c)
	setRef(tx, repo.ID, Ref{Name: ref, Commit: c.ID})
	noteMoved(tx, repo, ref, c)
	putRepo(tx, *repo)
	return c
}

// Squash replaces a branch's history with one commit, and drops the refs of
// merged pull requests, which would keep it alive. Follow it with Reclaim.
// For an open pull request, see squashPull.
type Squash struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Branch  string
	Summary string
}

// Apply implements Command.
func (c Squash) Apply(tx *catalog.Tx) (gitobj.Oid, error) {
	repo, ref, err := commitTarget(tx.View, c.User, c.Repo, c.Branch, false)
	if err != nil {
		return gitobj.Oid{}, err
	}
	if strings.HasPrefix(ref.Name, PullPrefix) && tx.Version() >= catalog.V2 {
		id, err := squashPull(tx, &repo, c.User, ref.Name, c.Summary)
		return id, cmp.Or(err, checkMessage(c.Summary, ""), settleRefs(tx, c.User, c.Repo, "squash"))
	} else if !strings.HasPrefix(ref.Name, BranchPrefix) {
		return gitobj.Oid{}, catalog.Refuse(catalog.Invalid, "only a branch can be squashed")
	}
	for _, pull := range refs.Scan(tx.View, refKey(repo.ID, PullPrefix), nil) {
		if d, _ := pullByRef(tx.View, repo.ID, pull.Name); d.Status == Merged && d.Target == ref.Name {
			dropRef(tx, &repo, pull)
		}
	}
	head, _ := commitByID(tx.View, repo.ID, ref.Commit)
	next := addCommit(tx, &repo, c.User, ref.Name, head.sameFiles(c.Summary))
	return next.ID, cmp.Or(checkMessage(c.Summary, ""), settleRefs(tx, c.User, c.Repo, "squash"))
}
