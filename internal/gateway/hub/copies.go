package hub

import (
	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
)

// commitUnlessMixed makes a commit, unless its copies would give it other files than the client has found at their source.
func (c *call) commitUnlessMixed(cmd committing.MakeCommit) (made committing.Committed, err error) {
	p := c.process()
	if err := p.CheckCommitsCopies(cmd.Changes); err != nil {
		return made, err
	} else if cmd.NewPull || cmd.Parent != "" && !cmd.Compared || !p.MayHaveDroppedCopies() {
		return c.writer().Commit(cmd)
	}
	// The command names the head that was checked as its parent, so that nothing can land in between.
	const tries = 8
	hadParent := cmd.Compared
	for range tries {
		ctx, err := c.Cluster.Confirm(c.Request.Context())
		if err != nil {
			return made, err
		}
		c.Request = c.Request.WithContext(ctx)
		head, err := c.mayCommit(false)
		if err != nil {
			return made, err
		} else if err := p.CheckDroppedCopies(head, cmd.Changes); err != nil {
			return made, err
		} else if !hadParent {
			cmd.Parent, cmd.Compared = head.ID.String(), true
		}
		if made, err = c.writer().Commit(cmd); hadParent || catalog.CodeOf(err) != committing.StaleParent {
			return made, err
		}
	}
	return made, catalog.Refuse(committing.StaleParent, "%s keeps moving while files are copied within it: run the copy again", c.rev())
}
