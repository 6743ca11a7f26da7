package committing

// This file applies the rules of repeats.go to the batches of a bucket, with the same receipts.
//
// A batch has no preupload. So a client that has dropped its cookies, as it does when a connection is refused, sends a repeat
// exactly as a new process sends a new batch. What tells them apart is whether the first one was ever answered. A batch's
// receipt is therefore Unanswered until a gateway says that it has sent the answer.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
)

func init() { catalog.RegisterCommand(catalog.V7, "NoteAnswered", NoteAnswered{}) }

// Batch is a request that changes paths of a bucket.
type Batch struct {
	User    catalog.UserID
	Bucket  repos.Repo
	Changes []trees.Change // only their paths and SHA-256s
	Sender  *Sender        // nil for a client that is not known
	// Overtaken says that it may undo a change from after it was sent, whatever the user's receipts show.
	Overtaken bool
}

// Outcome says what has become of a batch.
type Outcome struct {
	// Receipt names the answer, for Sender.Heard and NoteAnswered. A batch that may be a repeat has the first one's.
	Receipt ShortID `cbor:",omitzero" since:"7"`
	// Confirm is as in Committed.
	Confirm uint64 `cbor:",omitzero" since:"7"`
	// Refused says that nothing was done, because the batch may be a repeat and its paths have changed since.
	Refused bool `cbor:",omitzero" since:"7"`
}

// Lands reports whether the batch's changes are made.
func (o Outcome) Lands() bool { return o.Confirm == 0 && !o.Refused }

// Admit decides whether the batch lands, and keeps its receipt if so. isApplied reports whether the bucket has its changes already.
func (b Batch) Admit(tx *catalog.Tx, isApplied func() bool) Outcome {
	c := MakeCommit{User: b.User, Repo: b.Bucket.ID, Changes: b.Changes, Sender: b.Sender}
	if c.Sender == nil {
		c.Sender = &Sender{Once: true}
	} else if found := c.searchReceipts(tx, target{repo: b.Bucket}); found.doubted {
		return Outcome{Receipt: found.receipt, Refused: !isApplied()}
	} else if (found.overtaken || b.Overtaken) && !isApplied() {
		return Outcome{Confirm: tx.Meta().LastCommand}
	}
	r := c.sentCommit(tx, "")
	r.Unanswered = !r.Once
	c.keep(tx, r)
	return Outcome{Receipt: r.ID}
}

// NoteAnswered records that the answer to a batch has left its gateway.
type NoteAnswered struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Receipt ShortID
}

// Apply implements Command.
func (c NoteAnswered) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	limit := tx.WorkDone() + sentCommitWork
	for k, r := range sentCommits.Scan(tx.View, MakeCommit{User: c.User}.sentCommitsKey(c.Repo), nil) {
		if r.ID == c.Receipt {
			r.Unanswered = false
			sentCommits.Put(tx, k, r)
			break
		} else if tx.WorkDone() > limit { // no search goes further either
			break
		}
	}
	return none, nil
}
