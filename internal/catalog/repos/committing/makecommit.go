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
	"granary/internal/frozen"
)

// StaleParent refuses a commit whose branch has moved past the parent it names.
const StaleParent catalog.Code = "StaleParent"

func init() { catalog.RegisterCommand(catalog.V1, "MakeCommit", MakeCommit{}) }

// MakeCommit applies Changes, in order, to a branch or an open pull request.
//
// A client sends a commit again if it missed the answer. repeats.go tells that from a new commit of the same
// files, so that a request lands once, and yet pushing A, then B, then A again makes three commits.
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
	// Sender is set for the stock client. See sentcommits.go.
	Sender *Sender `cbor:",omitzero" since:"3"`
	// RequestID is a name that another client has given to this one request. Sent again, it gets its first answer although its parent is stale.
	RequestID string `cbor:",omitzero" since:"5"`
	// Compared says that the sender named no Parent. The gateway has left out files that this parent has, and named it for that reason.
	Compared bool  `cbor:",omitzero" since:"5"`
	Stage    Stage `cbor:",omitzero" since:"6"`
}

// Committed is the result of a commit.
type Committed struct {
	ID   gitobj.Oid
	Pull int // the new pull request's number
	// Repeated says that the request's Sender had, or may have, made this commit before.
	Repeated bool `cbor:",omitzero" since:"3"`
	// Receipt names this answer for Sender.Heard. It is zero for a repeat that got its first answer.
	Receipt ShortID `cbor:",omitzero" since:"5"`
	// Confirm, if set, says that nothing was done, because the Sender may have gone. It is to send the request again with this as its Seen.
	Confirm uint64 `cbor:",omitzero" since:"5"`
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
	next := revisions.Commit{Summary: c.Summary, Description: c.Description, Request: c.digest(repo)}
	movedOn := !strings.HasPrefix(head.ID.String(), frozen.ToLower(c.Parent))
	v, err := c.judge(tx, target{repo, ref.Name, head, next.Request, movedOn})
	if err != nil || v.answer != (Committed{}) {
		return v.answer, err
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

	announced := c.takeAnnounced(tx, repo.Type, ref.Name)
	if len(announced.Awaited) > 0 || announced.ID != tx.Meta().LastCommand {
		next.Upload = announced.ID
	}
	if !v.doubted {
		if kept := c.settleSentFiles(tx, ref.Name, head); len(kept) < len(c.Changes) {
			// The commit must not pass for the whole request, which its user may yet send on purpose.
			c.Changes = kept
			next.Request = c.digest(repo)
		}
	}
	if v.afterIdle {
		// This is its upload's first commit. Retention would take a later part for more of the upload before.
		next.Summary = WithoutPart(c.Summary)
	}
	if next, err = c.write(tx, &repo, Draft{User: c.User, Ref: ref.Name, Parent: head, Next: next, progress: announced}, v.applied); err != nil {
		return out, err
	}
	out.ID, out.Repeated = next.ID, v.doubted
	changed := next.ID != head.ID
	if c.Sender != nil && (changed || tx.Has(catalog.CommitsLandOnce)) {
		out.Receipt = c.keepSentCommit(tx, ref.Name, next.ID, !changed && (v.afterIdle || c.Summary == WithoutPart(c.Summary)))
	} else if c.Sender == nil {
		KeepReceipt(tx, c.User, c.Repo, ref.Name, next.ID, c.Changes)
	}
	if !changed {
		return out, nil
	}
	return out, NotePullCommit(tx, repo.ID, ref.Name, next)
}

// write adds the request's changes and its card to the draft, and writes that. If the parent has the changes already, it only
// checks that their files are safely stored.
func (c MakeCommit) write(tx *catalog.Tx, repo *repos.Repo, d Draft, applied bool) (revisions.Commit, error) {
	d.Next.Card, d.Stage, d.declares = d.Parent.Card, c.Stage, tx.Has(catalog.CommitsAreDeclared)
	if c.Stage == LastOfSeveral && d.Parent.Request == d.Next.Request {
		d.Stage = 0 // It has ended its upload already, and must not end another.
	}
	if applied {
		d.Changes, d.applied = c.filesIn(tx.View, d.Parent), c.Changes
		return d.Write(tx, repo)
	}
	d.Changes, d.AddRules, d.StoredAttributes = c.Changes, c.AddRules, c.StoredAttributes
	if slices.ContainsFunc(c.Changes, func(change trees.Change) bool { return change.Path == repos.CardPath }) {
		if len(c.CardData) > repos.MaxCardData {
			return d.Next, catalog.Refuse(catalog.Invalid, "the metadata in %s is larger than %d bytes", repos.CardPath, repos.MaxCardData)
		}
		d.Next.Card, d.CardData = repos.Card{Tags: c.Card.Tags, Pipeline: c.Card.Pipeline, Library: c.Card.Library}, c.CardData
	}
	return d.Write(tx, repo)
}

// CheckMessage refuses a commit's message if it has no summary, is too long, or is one that git could not store.
func CheckMessage(summary, description string) error {
	if text := summary + description; frozen.TrimSpace(summary) == "" || len(text) > revisions.MaxMessage || strings.Contains(text, "\x00") {
		return catalog.Refuse(catalog.Invalid, "a commit needs a summary, and its message can have at most %d bytes and no NUL", revisions.MaxMessage)
	}
	return nil
}

// digest identifies the request, so that it is recognised if it is sent again. The digest changes
// with each purge, after which the same request has work to do again.
func (c MakeCommit) digest(repo repos.Repo) catalog.SHA256 {
	c.StoredAttributes, c.Sender, c.Stage = nil, nil, 0 // these may differ when the same request is sent again
	return sha256.Sum256(catalog.IDKey(uint64(repo.Purges)).Bytes(catalog.Marshal(c)))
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
	if out.Pull != 0 && !out.Repeated && tx.Has(catalog.TrailHasOnlyWhatHappened) {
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
