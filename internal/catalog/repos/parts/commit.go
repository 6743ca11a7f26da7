package parts

// This file has the roll call, and the commit that ends it.

import (
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/xet"
)

func init() {
	catalog.RegisterCommand(catalog.V6, "ConfirmPart", Confirm{})
	catalog.RegisterQuery(catalog.V6, "GetJoinedParts", GetJoined{})
	catalog.RegisterCommand(catalog.V6, "CommitParts", Commit{})
	catalog.RegisterCommand(catalog.V6, "FailParts", Fail{})
}

// Confirm answers a roll call. It does nothing if that call has ended. Nor does it if the part is the last to answer, which
// takes Commit or Fail. So a step that is stuck always has a part to blame.
type Confirm struct {
	Sender
	Call Call
}

// IsAwaited reports whether the step waits for this answer.
func (c Confirm) IsAwaited(s State) bool { return s.Call == c.Call && s.Asks(c.Part) }

// IsLast reports whether the step waits only for this answer.
func (c Confirm) IsLast(s State) bool { return c.IsAwaited(s) && len(s.Unconfirmed) == 1 }

// Apply implements Command.
func (c Confirm) Apply(tx *catalog.Tx) (State, error) {
	return c.act(tx.View, func(s *step) error {
		if now := s.stateOf(tx.View, c.Sender); c.IsAwaited(now) && !c.IsLast(now) {
			s.Stages[c.Part] = confirmed
			steps.Put(tx, s.key, s.stepRow)
		}
		return nil
	})
}

// ifLast is act for an answer that counts only if it is the last.
func (c Confirm) ifLast(v *catalog.View, do func(*step) error) (State, error) {
	return c.act(v, func(s *step) error {
		if !c.IsLast(s.stateOf(v, c.Sender)) {
			return nil
		}
		return do(s)
	})
}

// joined puts the contents of the step's parts together. Several parts may have the same file.
func (s *step) joined(v *catalog.View) (all Contents, _ error) {
	type claim struct {
		part int
		sum  catalog.SHA256
	}
	claims := map[string]claim{}
	var rules []trees.Change
	all.Indexes = map[string][]string{}
	for part := range s.Stages {
		c, _ := contents.Get(v, s.partKey(part))
		if part == 0 {
			all.Summary, all.Description = c.Summary, c.Description
		}
		maps.Copy(all.Indexes, c.Indexes)
		for _, change := range c.Changes {
			sum := change.ContentSum()
			if first, taken := claims[change.Path]; taken && first.sum != sum {
				return all, catalog.Refuse(catalog.Invalid, "parts %d and %d both have %s, with different bytes", first.part, part, change.Path)
			} else if taken {
				continue
			}
			claims[change.Path] = claim{part, sum}
			switch change.Path {
			case trees.AttributesPath:
				rules = append(rules, change)
				continue
			case repos.CardPath:
				all.Card, all.CardData = c.Card, c.CardData
			}
			all.Changes = append(all.Changes, change)
		}
	}
	all.Changes = append(all.Changes, rules...) // anywhere else they would take the room of other Inline files
	return all, nil
}

// GetJoined asks what a step would commit. It must not be cached.
type GetJoined struct{ Step }

// Joined is the answer to GetJoined.
type Joined struct {
	Contents
	Delete []string
	// Prepared says that none of its files needs files.PrepareFiles now.
	Prepared bool `cbor:",omitzero" since:"8"`
}

// Run implements Query.
func (q GetJoined) Run(v *catalog.View) (Joined, error) {
	all, err := q.join(v)
	all.Prepared = v.Has(catalog.StepsSayIfTheyArePrepared) && !slices.ContainsFunc(all.Changes, func(c trees.Change) bool {
		isLarge := c.Kind == trees.Large && c.Size >= files.PrepareFrom
		return isLarge && (v.WorkDone() > catalog.QueryBudget/2 || !files.IsPrepared(v, q.Repo, c.SHA256))
	})
	return all, err
}

func (q GetJoined) join(v *catalog.View) (Joined, error) {
	s, err := q.load(v)
	if err != nil {
		return Joined{}, err
	}
	all, err := s.joined(v)
	return Joined{Contents: all, Delete: s.Delete}, err
}

// Commit is the last answer to a roll call, and commits the step. If it is refused, the step stays as it was.
type Commit struct {
	Confirm
	// Deleted lists the files of the commit Parent that the step's patterns match. Parent is empty if it has no patterns.
	Deleted []string
	Parent  string
	// StoredAttributes is as in committing.MakeCommit, and Whole as in revisions.Commit.
	StoredAttributes []byte
	Whole            bool
}

// Apply implements Command.
func (c Commit) Apply(tx *catalog.Tx) (State, error) {
	return c.ifLast(tx.View, func(s *step) error {
		all, err := s.joined(tx.View)
		if err != nil {
			return err
		}
		var key catalog.Key
		if tx.Has(catalog.StepsLandOnce) {
			key = s.madeByKey(tx.View)
			if earlier, found := s.earlierCommit(tx.View, c.Repo); found {
				s.end(tx, c.Sender, s.repeatOf(tx.View, c.Repo, earlier, all.Changes))
				return nil
			}
		}
		if !s.hasBranch() {
			if _, err := (branching.CreateRef{User: c.User, Repo: c.Repo, Name: c.Rev}).Apply(tx); err != nil {
				return err
			}
		}
		head, err := committing.MayCommit{User: c.User, Repo: c.Repo, Rev: c.Rev}.Run(tx.View)
		if err != nil {
			return err
		}
		if tx.Has(catalog.StepsFollowTheirBranch) {
			c = c.caughtUp(tx.View, Joined{Contents: all, Delete: s.Delete}, head)
		}
		made, err := c.asOne(all).Apply(tx)
		if err != nil {
			return err
		}
		if c.Whole && made.ID != head.ID {
			revisions.MarkWhole(tx, c.Repo, made.ID)
		}
		noteMade(tx, key, made.ID, tx.Meta().LastCommand)
		if tx.Has(catalog.PushesNoteUnchangedFiles) && made.ID != head.ID {
			revisions.NoteUnchanged(tx, c.Repo, made.ID, all.Changes)
		}
		s.end(tx, c.Sender, outcome{Commit: made.ID})
		return nil
	})
}

// asOne is the command that one client would have sent for all of the files.
func (c Commit) asOne(all Contents) committing.MakeCommit {
	var changes []trees.Change
	for _, path := range c.Deleted {
		changes = append(changes, trees.Change{Path: path})
	}
	return committing.MakeCommit{
		User: c.User, Repo: c.Repo, Rev: c.Rev, Parent: c.Parent, Summary: all.Summary, Description: all.Description,
		Changes: append(changes, all.Changes...), Card: all.Card, CardData: all.CardData, AddRules: true, StoredAttributes: c.StoredAttributes,
	}
}

// RestsOn implements recovery.Resting.
func (c Commit) RestsOn(v *catalog.View) []xet.Hash {
	all, _ := GetJoined{c.Step}.join(v) // Apply meets the same refusal
	return c.asOne(all.Contents).RestsOn(v)
}

// Audit implements catalog.Audited.
func (c Commit) Audit(tx *catalog.Tx, _ State) {
	for w := range revisions.WrittenRefs(tx) {
		if w.Old == nil {
			branching.CreateRef{User: c.User, Repo: c.Repo}.Audit(tx, w.Now.Commit)
		}
	}
	committing.AuditCommit(tx, c.User, c.Repo, ": by granary push")
}

// Fail is the last answer to a roll call whose commit was refused for good. It gives every sender that refusal.
type Fail struct {
	Confirm
	Refusal catalog.Error
}

// maxRefusal bounds the message that Fail stores for each sender, in characters.
const maxRefusal = 2000

// Apply implements Command.
func (c Fail) Apply(tx *catalog.Tx) (State, error) {
	if message := []rune(c.Refusal.Message); len(message) > maxRefusal {
		c.Refusal.Message = string(message[:maxRefusal])
	}
	return c.ifLast(tx.View, func(s *step) error {
		s.end(tx, c.Sender, outcome{Refusal: &c.Refusal})
		return nil
	})
}
