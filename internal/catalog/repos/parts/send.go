package parts

// This file has the commands by which a sender comes and goes.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
)

func init() {
	catalog.RegisterCommand(catalog.V6, "SendPart", Send{})
	catalog.RegisterCommand(catalog.V6, "WithdrawPart", Withdraw{})
}

const (
	maxName = 256
	// A step may have maxPatterns patterns of files to delete, each as long as a path.
	maxPatterns = 100
	// MaxStepBytes bounds the contents of all of a step's parts. It leaves room for ranks that each list the same few hundred files.
	MaxStepBytes = 32 << 20
	// maxSenders is how many processes may wait with the same part. Most are dead ones, so one more takes the place of the oldest.
	maxSenders = 8
)

// Contents is what one part adds to the commit.
type Contents struct {
	Summary, Description string // the commit has those of part 0
	Changes              []trees.Change
	Card                 repos.Card // as in committing.MakeCommit
	CardData             []byte
	// Indexes has the names of the shards that each of its indexes of weights lists, by the index's path.
	Indexes map[string][]string
}

// InlineShare is how many bytes of Inline files each of so many parts may have, apart from .gitattributes.
func InlineShare(parts int) int { return trees.MaxInlineSum / max(parts, 1) }

// digest is equal for parts that have the same bytes at the same paths.
func (c Contents) digest() catalog.SHA256 {
	sum := sha256.New()
	for _, change := range slices.SortedStableFunc(slices.Values(c.Changes), byPath) {
		content := change.ContentSum()
		sum.Write(catalog.Key(content[:]).Str(change.Path + "\x00"))
	}
	return catalog.SHA256(sum.Sum(nil))
}

func byPath(a, b trees.Change) int { return cmp.Compare(a.Path, b.Path) }

// Send brings a part. If it is at odds with one that an unfinished step has had, that step is refused for good.
type Send struct {
	Sender
	Parts    int
	Delete   []string // patterns of the branch's files that the commit is to delete
	Contents Contents
	Attempt  Attempt `cbor:",omitzero" since:"7"`
}

// Apply implements Command.
func (c Send) Apply(tx *catalog.Tx) (State, error) {
	if err := c.Check(); err != nil {
		return State{}, err
	}
	c.Delete = slices.Compact(slices.Sorted(slices.Values(c.Delete)))
	return c.act(tx.View, func(s *step) error {
		if s.waits(tx.View, c.Sender) {
			return nil
		} else if o, isRepeat := c.asRepeat(tx.View, s); isRepeat {
			outcomes.Put(tx, c.outcomeKey(), o)
			s.Uploading = slices.DeleteFunc(s.Uploading, func(part int) bool { return part == c.Part })
		} else if err := c.enter(tx, s); err != nil {
			return err
		}
		return s.noteSender(tx, c.Sender)
	})
}

// Check refuses a part that is malformed, or past a limit.
func (c Send) Check() error {
	switch {
	case c.Parts > MaxParts || c.Part < 0 || c.Part >= c.Parts:
		return catalog.Refuse(catalog.Invalid, "a step has 1 to %d parts, which are numbered from 0", MaxParts)
	case c.Name == "" || len(c.Name) > maxName || c.ID == SenderID{}:
		return catalog.Refuse(catalog.Invalid, "a part needs a sender, and a step whose name has 1 to %d bytes", maxName)
	case len(c.Delete) > maxPatterns || slices.ContainsFunc(c.Delete, func(pattern string) bool { return len(pattern) > trees.MaxPath }):
		return catalog.Refuse(catalog.Invalid, "a push can delete by at most %d patterns of %d bytes", maxPatterns, trees.MaxPath)
	case slices.ContainsFunc(c.Contents.Changes, func(change trees.Change) bool { return change.Kind == trees.NoEntry || change.Size < 0 }):
		return catalog.Refuse(catalog.Invalid, "a part can only add files, each with its size")
	}
	return committing.CheckMessage(c.Contents.Summary, c.Contents.Description)
}

// conflict says how the part is at odds with those that the step has had. It is empty if they may all be of one attempt.
func (c Send) conflict(v *catalog.View, s *step) string {
	switch row, found := partRows.Get(v, s.partKey(c.Part)); {
	case len(s.Stages) != c.Parts:
		return fmt.Sprintf("the parts disagree: part %d says that there are %d, and another that there are %d", c.Part, c.Parts, len(s.Stages))
	case !c.agreesWith(s):
		return fmt.Sprintf("the parts disagree: part %d does not delete by the same patterns as the others", c.Part)
	case found && row.Files != c.Contents.digest():
		return fmt.Sprintf("part %d has come twice with different files", c.Part)
	}
	return ""
}

func (c Send) agreesWith(s *step) bool {
	return len(s.Stages) == c.Parts && slices.Equal(s.Delete, c.Delete)
}

// enter has the sender join the unfinished step of that name, or else a new one. A conflict refuses both the sender and the step.
func (c Send) enter(tx *catalog.Tx, s *step) error {
	switch conflict := c.conflict(tx.View, s); {
	case c.isOfAnotherAttempt(s):
		if err := c.displace(tx, s); err != nil {
			return err
		}
	case s.Refusal != nil:
		return s.Refusal // This stores nothing, so trying again does not put off the step's expiry.
	case !s.isUnfinished(), conflict != "" && len(s.Stages) == 1: // an only part has nothing to be mixed with
		s.Attempt = Attempt{}
		s.end(tx, c.Sender, c.replaces())
	case conflict != "":
		s.Refusal = refusal(conflict + ". Two attempts may share this step's name, so nothing more is committed under it for a day: give each attempt its own --step")
		outcomes.Put(tx, c.outcomeKey(), outcome{Refusal: s.Refusal})
		s.end(tx, c.Sender, outcome{Refusal: s.Refusal})
		return nil
	}
	return c.join(tx, s)
}

// replaces is the outcome of a sender whose place this one takes.
func (c Send) replaces() outcome {
	return outcome{Refusal: refusal(fmt.Sprintf("another process has pushed part %d of this step since", c.Part))}
}

// join makes the sender one of the step's.
func (c Send) join(tx *catalog.Tx, s *step) error {
	if !s.isOpen() {
		s.Stages, s.Delete, s.Opener = make([]stage, c.Parts), c.Delete, c.ID
	}
	s.Attempt = cmp.Or(c.Attempt, s.Attempt)
	key := s.partKey(c.Part)
	row, _ := partRows.Get(tx.View, key)
	if len(row.Senders) == maxSenders {
		outcomes.Put(tx, Sender{Step: c.Step, ID: row.Senders[0]}.outcomeKey(), c.replaces())
		row.Senders = row.Senders[1:]
	}
	size := len(catalog.Marshal(c.Contents))
	s.Bytes += size - row.Bytes
	if s.Bytes > MaxStepBytes {
		return catalog.Refuse(catalog.Invalid, "the lists of a step's files can have at most %d bytes: have each part push only its own files", MaxStepBytes)
	}
	partRows.Put(tx, key, partRow{Files: c.Contents.digest(), Bytes: size, Senders: append(row.Senders, c.ID)})
	contents.Put(tx, key, c.Contents)
	s.Stages[c.Part] = sent
	s.endCall(tx, c.ID)
	return nil
}

// Withdraw takes a sender out of its step, so that it is certain never to be part of a commit, unless it is already.
// It returns the state before that.
type Withdraw struct{ Sender }

// Apply implements Command.
func (c Withdraw) Apply(tx *catalog.Tx) (State, error) {
	before, err := GetState(c).Run(tx.View)
	if err != nil {
		return before, err
	}
	_, err = c.act(tx.View, func(s *step) error {
		outcomes.Put(tx, c.outcomeKey(), outcome{Refusal: refusal("this part has been withdrawn")})
		if s.remove(tx, c.Sender) {
			return nil
		}
		return s.noteSender(tx, c.Sender) // its Send may be on its way
	})
	return before, err
}

// remove takes a sender out of the step, and its part too if no other has that. It reports whether the sender was there.
func (s *step) remove(tx *catalog.Tx, sender Sender) bool {
	key := s.partKey(sender.Part)
	row, _ := partRows.Get(tx.View, key)
	i := slices.Index(row.Senders, sender.ID)
	if i < 0 {
		return false
	}
	row.Senders = slices.Delete(row.Senders, i, i+1)
	if len(row.Senders) > 0 {
		partRows.Put(tx, key, row)
		s.endCall(tx, sender.ID)
	} else {
		partRows.Put(tx, key, partRow{Files: row.Files})
		contents.Delete(tx, key)
		s.Stages[sender.Part], s.Bytes = withdrawn, s.Bytes-row.Bytes
		s.store(tx) // The confirmations stay, to show who was silent. The part's next sender voids them.
	}
	return true
}
