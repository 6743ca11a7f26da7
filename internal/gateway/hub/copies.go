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
	} else if cmd.NewPull || cmd.Parent != "" && !cmd.Compared || !p.HasDroppedCopies(cmd.Changes) {
		return c.writer().Commit(cmd)
	}
	// The command names the head that was checked as its parent, so that nothing can land in between. On a branch that
	// keeps moving, the last try does without that.
	const tries = 4
	for try := 1; ; try++ {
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
		} else if cmd.Compared || try == tries {
			return c.writer().Commit(cmd)
		}
		onHead := cmd
		onHead.Parent, onHead.Compared = head.ID.String(), true
		if made, err = c.writer().Commit(onHead); catalog.CodeOf(err) != committing.StaleParent {
			return made, err
		}
	}
}
