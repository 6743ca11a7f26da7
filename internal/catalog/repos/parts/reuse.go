package parts

// This file tells a part that is pushed again from a part of a new step under the same name.
//
// A frozen shard has the same bytes in both, so it is given the earlier commit. If its sender then left, the parts that have
// changed would wait for it in vain. So senders under the name of a committed step say that they are uploading, and one that
// was taken for a repeat stays until they have come. If any of them opens the step afresh, it sends its part again.

import (
	"slices"

	"granary/internal/catalog"
)

func init() {
	catalog.RegisterQuery(catalog.V6, "GetStepReuse", GetReuse{})
	catalog.RegisterCommand(catalog.V6, "AnnouncePart", Announce{})
}

// Reuse is what goes on under a step's name. It is zero unless the name's last step is committed.
type Reuse struct {
	Committed bool
	// Uploading says that some part has been announced since, and has not come. Announcements grows for as long as any such sender lives.
	Uploading     bool
	Announcements int
}

// GetReuse asks for that. It must not be cached.
type GetReuse struct{ Step }

// Run implements Query.
func (q GetReuse) Run(v *catalog.View) (Reuse, error) {
	s, err := q.load(v)
	if err != nil || !s.isCommitted() {
		return Reuse{}, err
	}
	return Reuse{true, len(s.Uploading) > 0, s.Announcements}, nil
}

// Announce says that a part is being uploaded. It does nothing unless a committed step has that name and such a part.
type Announce struct {
	Step
	Part int
}

// Apply implements Command.
func (c Announce) Apply(tx *catalog.Tx) (Reuse, error) {
	s, err := c.load(tx.View)
	if err == nil && s.isCommitted() && c.Part >= 0 && c.Part < len(s.Stages) {
		s.Announcements++
		if !slices.Contains(s.Uploading, c.Part) {
			s.Uploading = append(s.Uploading, c.Part)
		}
		s.store(tx)
	}
	return GetReuse{c.Step}.Run(tx.View)
}
