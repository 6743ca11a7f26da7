package parts

// This file deletes what a sender has left behind, once it can no longer be waiting.

import (
	"time"

	"granary/internal/catalog"
)

const (
	// MaxWait is the longest that a sender may wait for the other parts.
	MaxWait = 24 * time.Hour
	// life leaves time for a request to be repeated at the end of that wait.
	life = MaxWait + time.Hour
)

// arrival records that a sender has come.
type arrival struct {
	Time    time.Time
	StepKey catalog.Key
	Sender  Sender // its Step has only the user and the repository
}

var arrivals = catalog.NewTable[arrival](0x74).AddedIn(catalog.V6) // the command's number

// noteSender has the sender's rows expire, and stores the step. It fails if the user has no allowance left.
func (s *step) noteSender(tx *catalog.Tx, sender Sender) error {
	s.LastSend, sender.Step = tx.Meta().LastCommand, Step{User: sender.User, Repo: sender.Repo}
	arrivals.Put(tx, catalog.IDKey(s.LastSend), arrival{tx.Now, s.key, sender})
	s.Senders++
	if s.store(tx) > MaxUserBytes {
		return errNoAllowance
	}
	return nil
}

// Expire deletes the rows of senders and steps that are too old. It returns true if it stopped because the command's work was spent.
// Parts hold no references, so the files that they name go as those of any upload that is never committed.
func Expire(tx *catalog.Tx) (more bool) {
	for key, a := range arrivals.Scan(tx.View, nil, nil) {
		if tx.Age(a.Time, tx.Now) < life {
			break
		} else if tx.Spent() {
			return true
		}
		arrivals.Delete(tx, key)
		o, _ := outcomes.Get(tx.View, a.Sender.outcomeKey())
		outcomes.Delete(tx, a.Sender.outcomeKey())
		row, found := steps.Get(tx.View, a.StepKey)
		s := &step{stepRow: row, key: a.StepKey, user: a.Sender.User}
		if !found { // its repository is being erased
			s.charge(tx, 0)
			continue
		}
		s.remove(tx, a.Sender)
		if !o.isCommit() || o.Repeated {
			s.forgive(1)
			s.store(tx)
		}
		if s.LastSend == key.U64At(0) {
			s.end(tx, a.Sender, outcome{})
			steps.Delete(tx, s.key)
			s.charge(tx, 0)
		}
	}
	return false
}

// Erase deletes the rows of a repository that is gone for good. It returns true if the command's work was spent first.
func Erase(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return steps.EraseRepo(tx, repo) || partRows.EraseRepo(tx, repo) || contents.EraseRepo(tx, repo) || outcomes.EraseRepo(tx, repo) ||
		madeBy.EraseRepo(tx, repo)
}
