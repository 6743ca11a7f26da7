package catalog

import (
	"crypto/sha256"
	"slices"
	"strings"
	"time"
)

// Commit is a revision. History is linear: a merge makes one ordinary commit.
type Commit struct {
	ID, Tree, Parent     Oid
	Author               string
	Time                 time.Time
	Summary, Description string

	Root        PageID
	Size, Count int64  // of the files; of the files and folders
	Seq         uint64 // its number in the repository, by which entries name it
	FirstSeq    uint64 // of its oldest ancestor
	Depth       int    // how many commits its history has
	Card        Card
	Request     SHA256 // digest of the MakeCommit that made it
}

// Card is the metadata at the top of a revision's README.md.
type Card struct {
	Data              SHA256   `cbor:",omitzero"` // of a blob holding all of it as JSON
	Tags              []string `cbor:",omitempty"`
	Pipeline, Library string   `cbor:",omitempty"`
}

// Limits of a commit's text.
const (
	MaxMessage  = 64 << 10
	MaxCardData = 1 << 20
	CardPath    = "README.md"
	replayDepth = 1000
)

// StaleParent refuses a commit whose branch has moved past the parent it names.
const StaleParent Code = "StaleParent"

var (
	commits    = newNamesTable[Commit](0x4b) // repository, id
	commitSeqs = newTable[Oid](0x4c)         // repository, Seq
)

func init() {
	registerCommand(V1, "MakeCommit", MakeCommit{})
	registerCommand(V1, "Squash", Squash{})
}

func (v *View) commit(repo RepoID, id Oid) (Commit, bool) {
	return commits.get(v, idKey(repo).bytes(id[:]))
}

// MakeCommit applies Changes, in order, to a branch or an open pull request.
//
// Clients resend a commit whose answer they missed. It is recognised, and gets
// its first result, only if that result is still the head or if it names its
// Parent: without one, pushing A, B and A again is three commits.
type MakeCommit struct {
	User                 UserID
	Repo                 RepoID
	Rev                  string
	NewPull              bool   // commit to a new pull request against Rev
	Parent               string // if set, the head's id must start with it
	Summary, Description string
	Changes              []Change
	Card                 Card   // used if Changes add CardPath
	CardData             []byte // the same
}

// Committed is the result of a commit.
type Committed struct {
	ID   Oid
	Pull int // the new pull request's number
}

// Apply implements Command.
func (c MakeCommit) Apply(tx *Tx) (out Committed, _ error) {
	repo, ref, err := tx.target(c.User, c.Repo, c.Rev, c.NewPull)
	if err != nil {
		return out, err
	}
	head, _ := tx.commit(repo.ID, ref.Commit)
	if err := checkMessage(c.Summary, c.Description); err != nil {
		return out, err
	}
	next := Commit{Summary: c.Summary, Description: c.Description, Request: c.digest(repo)}
	if !c.NewPull && head.Request == next.Request {
		return Committed{ID: head.ID}, nil
	}
	if !strings.HasPrefix(head.ID.String(), strings.ToLower(c.Parent)) {
		if c.NewPull {
			// A pull request may start from an earlier commit.
			head, err = tx.resolve(repo.ID, c.Parent)
		} else if earlier, ok := tx.replayed(repo.ID, head, next.Request); ok {
			return Committed{ID: earlier}, nil
		}
		if !c.NewPull || err != nil {
			return out, refuse(StaleParent, "%s has moved on from %.40s: a commit has happened since", c.Rev, c.Parent)
		}
	}
	if c.NewPull {
		d, err := tx.openDiscussion(&repo, c.User, c.Summary, c.Description, ref.Name, head.ID)
		if err != nil {
			return out, err
		}
		out.Pull, ref.Name = d.Num, PullRef(d.Num)
	}

	next.Card = Card{Tags: c.Card.Tags, Pipeline: c.Card.Pipeline, Library: c.Card.Library}
	if !slices.ContainsFunc(c.Changes, func(c Change) bool { return c.Path == CardPath }) {
		next.Card, c.CardData = head.Card, nil
	} else if len(c.CardData) > MaxCardData {
		return out, refuse(Invalid, "the metadata in %s is larger than %d bytes", CardPath, MaxCardData)
	}
	next, err = tx.commitChanges(&repo, c.User, ref.Name, head, next, c.Changes, c.CardData)
	if out.ID = next.ID; err == nil && next.ID != head.ID {
		err = tx.notePullCommit(repo.ID, ref.Name, next)
	}
	return out, err
}

// digest changes with each purge, after which the same request has work to do again.
func (c MakeCommit) digest(repo Repo) SHA256 {
	return sha256.Sum256(idKey(uint64(repo.Purges)).bytes(Marshal(c)))
}

func (v *View) replayed(repo RepoID, c Commit, request SHA256) (Oid, bool) {
	for n, ok := 0, true; ok && n < replayDepth; n++ {
		if c.Request == request {
			return c.ID, true
		}
		c, ok = v.commit(repo, c.Parent)
	}
	return Oid{}, false
}

// commitChanges makes next the child of head, moves the ref to it and stores the
// repository's row. If the changes change nothing, it returns head instead.
func (tx *Tx) commitChanges(repo *Repo, user UserID, ref string, head, next Commit, changes []Change, cardData []byte) (Commit, error) {
	before, f := tx.meta.LogicalBytes, tx.forest(repo.ID)
	root, err := (&editor{forest: f, tx: tx, base: head.Root, user: user, seq: repo.Commits + 1, ref: ref}).apply(head.Root, changes)
	if err != nil {
		return next, err
	}
	if repo.Bytes += tx.meta.LogicalBytes - before; root.Page == head.Root {
		repos.put(tx, idKey(repo.ID), *repo)
		return head, nil
	}
	if f.find(root.Page, CardPath).Kind == NoEntry {
		next.Card = Card{}
	} else if len(cardData) > 0 {
		next.Card.Data = sha256.Sum256(cardData)
		tx.putBlob(repo.ID, next.Card.Data, cardData)
	}
	next.Tree, next.Root, next.Size, next.Count = root.Oid, root.Page, root.Size, root.Count
	next.Parent, next.FirstSeq, next.Depth = head.ID, head.FirstSeq, head.Depth
	return tx.addCommit(repo, user, ref, next), nil
}

func checkMessage(summary, description string) error {
	if text := summary + description; strings.TrimSpace(summary) == "" || len(text) > MaxMessage || strings.Contains(text, "\x00") {
		return refuse(Invalid, "a commit needs a summary, and its message can have at most %d bytes and no NUL", MaxMessage)
	}
	return nil
}

func (tx *Tx) addCommit(repo *Repo, user UserID, ref string, c Commit) Commit {
	repo.Commits++
	author, _ := accounts.get(tx.View, idKey(user))
	c.Author, c.Time, c.Seq, c.Depth = author.Name, tx.Now.Truncate(time.Second), repo.Commits, c.Depth+1
	if c.Parent == (Oid{}) {
		c.FirstSeq = c.Seq
	}
	// Every commit gets an id of its own, even one that git would call the same as
	// another: to git a large file is no different from the text of its pointer.
	for c.ID = gitHash("commit", c.gitObject()); commits.has(tx.View, idKey(repo.ID).bytes(c.ID[:])); {
		c.Time = c.Time.Add(time.Second)
		c.ID = gitHash("commit", c.gitObject())
	}
	for _, o := range c.held() {
		tx.hold(repo.ID, o)
	}
	commits.put(tx, idKey(repo.ID).bytes(c.ID[:]), c)
	commitSeqs.put(tx, idKey(repo.ID).u64(c.Seq), c.ID)
	tx.setRef(repo.ID, Ref{Name: ref, Commit: c.ID})
	if repo.Modified = tx.Now; ref == MainRef {
		repo.Head, repo.Card = c.ID, c.Card
	}
	repos.put(tx, idKey(repo.ID), *repo)
	return c
}

// Squash replaces a branch's history with one commit, and drops the refs of
// merged pull requests, which would keep it alive. Follow it with Reclaim.
type Squash struct {
	User    UserID
	Repo    RepoID
	Branch  string
	Summary string
}

// Apply implements Command.
func (c Squash) Apply(tx *Tx) (Oid, error) {
	repo, ref, err := tx.target(c.User, c.Repo, c.Branch, false)
	if err != nil {
		return Oid{}, err
	}
	if !strings.HasPrefix(ref.Name, BranchPrefix) {
		return Oid{}, refuse(Invalid, "only a branch can be squashed")
	}
	for _, pull := range refs.scan(tx.View, idKey(repo.ID).str(PullPrefix), nil) {
		if d, _ := tx.pull(repo.ID, pull.Name); d.Status == Merged && d.Target == ref.Name {
			tx.dropRef(&repo, pull)
		}
	}
	head, _ := tx.commit(repo.ID, ref.Commit)
	next := tx.addCommit(&repo, c.User, ref.Name, Commit{
		Tree: head.Tree, Root: head.Root, Size: head.Size, Count: head.Count, Card: head.Card, Summary: c.Summary,
	})
	return next.ID, checkMessage(c.Summary, "")
}
