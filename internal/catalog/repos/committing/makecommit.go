// Package committing makes commits. It checks who may commit where, admits the files, counts them
// against the quota, and recognises a commit that a client sends a second time.
//
// MakeCommit is the command that users send. Other commands make their commits through a Draft.
package committing

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
	"granary/internal/format/xet"
)

// StaleParent refuses a commit whose branch has moved past the parent it names.
const StaleParent catalog.Code = "StaleParent"

func init() { catalog.RegisterCommand(catalog.V1, "MakeCommit", MakeCommit{}) }

// MakeCommit applies Changes, in order, to a branch or an open pull request.
//
// A client sends a commit again if it missed the answer. The request gets its first result if its Sender shows it to be a
// repeat (see findRepeated), or if the branch's history does (see findReplayed).
// Otherwise it is a new commit, so that pushing A, then B, then A again makes three.
type MakeCommit struct {
	User                 catalog.UserID
	Repo                 catalog.RepoID
	Rev                  string
	NewPull              bool   // commit to a new pull request against Rev
	Parent               string // if set, the head's id must start with it
	Summary, Description string
	Changes              []trees.Change
	Card                 repos.Card // used if Changes include repos.CardPath
	CardData             []byte     // the card's metadata as JSON, used with Card
	// AddRules asks that .gitattributes be given a rule for each large file.
	// StoredAttributes is the text of the head's .gitattributes, if that is kept in bundles.
	AddRules         bool   `cbor:",omitzero" since:"2"`
	StoredAttributes []byte `cbor:",omitzero" since:"2"`
	// Sender is set if the client may send the commit again by itself. See sentcommits.go.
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
	repo, ref, err := Target(tx.View, c.User, c.Repo, c.Rev, c.NewPull)
	if err != nil {
		return out, err
	}
	head, _ := revisions.CommitByID(tx.View, repo.ID, ref.Commit)
	if err := CheckMessage(c.Summary, c.Description); err != nil {
		return out, err
	}
	if c.Sender != nil {
		if earlier, err := c.findRepeated(tx, repo.Type, ref.Name, head); err != nil || earlier != (gitobj.Oid{}) {
			return Committed{ID: earlier, Repeated: true}, err
		}
	}
	next := revisions.Commit{Summary: c.Summary, Description: c.Description, Request: c.digest(repo)}
	movedOn := !strings.HasPrefix(head.ID.String(), strings.ToLower(c.Parent))
	if !c.NewPull {
		if earlier, ok := findReplayed(tx.View, repo.ID, head, next.Request, movedOn); ok {
			return Committed{ID: earlier}, nil
		}
	}
	if movedOn {
		if c.NewPull {
			// A pull request may start from an earlier commit.
			head, err = revisions.FindCommit(tx.View, repo.ID, c.Parent)
		}
		if !c.NewPull || err != nil {
			return out, catalog.Refuse(StaleParent, "%s has moved on from %.40s: a commit has happened since", c.Rev, c.Parent)
		}
	}
	if c.NewPull {
		if head.ID != ref.Commit {
			repos.NoteRefsChanged(tx, &repo)
		}
		if tx.Has(catalog.ProposalsCountApart) && repos.MayWrite(tx.View, c.User, repo) {
			if err := AcceptHistory(tx, repo, head); err != nil {
				return out, err
			}
		}
		d, err := OpenThread(tx, &repo, c.User, c.Summary, c.Description, ref.Name, head.ID)
		if err != nil {
			return out, err
		}
		out.Pull, ref.Name = d.Num, refname.PullRef(d.Num)
	}

	next.Card = repos.Card{Tags: c.Card.Tags, Pipeline: c.Card.Pipeline, Library: c.Card.Library}
	if !slices.ContainsFunc(c.Changes, func(change trees.Change) bool { return change.Path == repos.CardPath }) {
		next.Card, c.CardData = head.Card, nil
	} else if len(c.CardData) > repos.MaxCardData {
		return out, catalog.Refuse(catalog.Invalid, "the metadata in %s is larger than %d bytes", repos.CardPath, repos.MaxCardData)
	}
	next, err = Draft{
		User: c.User, Ref: ref.Name, Parent: head, Next: next, Changes: c.Changes,
		CardData: c.CardData, AddRules: c.AddRules, StoredAttributes: c.StoredAttributes,
	}.Write(tx, &repo)
	out.ID = next.ID
	if err != nil || next.ID == head.ID {
		return out, err
	}
	if c.Sender != nil {
		c.keepSentCommit(tx, ref.Name, next.ID)
	}
	return out, NotePullCommit(tx, repo.ID, ref.Name, next)
}

// CheckMessage refuses a commit's message if it has no summary, is too long, or is one that git could not store.
func CheckMessage(summary, description string) error {
	if text := summary + description; strings.TrimSpace(summary) == "" || len(text) > revisions.MaxMessage || strings.Contains(text, "\x00") {
		return catalog.Refuse(catalog.Invalid, "a commit needs a summary, and its message can have at most %d bytes and no NUL", revisions.MaxMessage)
	}
	return nil
}

// digest identifies the request, so that it is recognised if it is sent again. The digest changes
// with each purge, after which the same request has work to do again.
func (c MakeCommit) digest(repo repos.Repo) catalog.SHA256 {
	c.StoredAttributes, c.Sender = nil, nil // these may differ when the same request is sent again
	return sha256.Sum256(catalog.IDKey(uint64(repo.Purges)).Bytes(catalog.Marshal(c)))
}

// replayDepth is how far back in a branch's history findReplayed looks.
const replayDepth = 1000

// findReplayed looks for the commit that a request has already made. That can be the head c. It can be one of its recent
// ancestors only if the branch has moved on from a parent that the request names, since otherwise the request may be new.
func findReplayed(v *catalog.View, repo catalog.RepoID, c revisions.Commit, request catalog.SHA256, movedOn bool) (gitobj.Oid, bool) {
	for n, ok := 0, true; ok && n < replayDepth; n++ {
		if c.Request == request {
			return c.ID, true
		} else if !movedOn {
			break
		}
		c, ok = revisions.CommitByID(v, repo, c.Parent)
	}
	return gitobj.Oid{}, false
}

// RestsOn implements recovery.Resting. It lists the bundles of the commit's files, whose health decides whether it succeeds.
func (c MakeCommit) RestsOn(v *catalog.View) (hashes []xet.Hash) {
	seen := map[catalog.SHA256]bool{}
	for _, change := range c.Changes {
		if change.Kind != trees.Inline && !seen[change.SHA256] {
			seen[change.SHA256] = true
			hashes = append(hashes, files.BundlesOf(v, c.Repo, change.SHA256)...)
		}
	}
	return hashes
}

// Audit implements catalog.Audited.
func (c MakeCommit) Audit(tx *catalog.Tx, out Committed) {
	if out.Pull != 0 && tx.Has(catalog.TrailHasOnlyWhatHappened) {
		// A new pull request that changes nothing has made no commit, so only its opening is recorded.
		if d, _ := threads.ByNum(tx.View, c.Repo, out.Pull); d.Base == out.ID {
			AuditOpened(tx, c.User, c.Repo, d)
			return
		}
	}
	deleted := 0
	for _, change := range c.Changes {
		if change.Kind == trees.NoEntry {
			deleted++
		}
	}
	AuditCommit(tx, c.User, c.Repo, fmt.Sprintf(": paths written %d, deleted %d", len(c.Changes)-deleted, deleted))
}

// AuditCommit records the commit that the running command has made, if it made one. note is added to the entry's detail.
func AuditCommit(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, note string) {
	for w := range revisions.WrittenRefs(tx) {
		_, name := refname.Split(w.Now.Name)
		repos.RecordRoutine(tx, user, repo, "commit", "%s on %s%s", w.Now.Commit, name, note)
	}
}
