package pull

// This file lets a follower switch to a commit that it has checked before, without listing or hashing its files again.

import (
	"slices"

	"granary/internal/client/pull/folder"
	"granary/internal/format/progress"
)

// checkedKept is enough for the commits that a tag holds, and the one that is prepared.
const checkedKept = 4

// checkedRevision is a revision that this process has put in place or prepared. Its Checked is always set.
type checkedRevision struct {
	folder.Revision
	head   progress.Head // that named it
	repoID string        // as in standing
	parts  *servedParts
}

// These three also work on nil, which is no revision.

func (c *checkedRevision) is(commit string) bool { return c != nil && c.Commit == commit }

func (c *checkedRevision) check() error {
	if c == nil {
		return nil
	}
	return c.Checked.Check()
}

func (c *checkedRevision) release() {
	if c != nil {
		c.Checked.Release()
	}
}

// remember notes what a follower's job has checked. A local folder has only one revision's files besides the live ones, so
// there only a preparation is worth remembering. Memory remembers for itself.
func (p *Puller) remember(j job, done *checkedRevision) {
	p.checked = slices.DeleteFunc(p.checked, func(c *checkedRevision) bool { return p.LocalDir != "" || c.is(done.Commit) })
	if j.follows && p.memory == nil && (p.LocalDir == "" || j.prepares) {
		p.checked = append(p.checked[max(len(p.checked)+1-checkedKept, 0):], done)
	}
}

// recall returns what remember was told of a commit, or nil.
func (p *Puller) recall(commit string) *checkedRevision {
	for _, c := range p.checked {
		if c.is(commit) {
			return c
		}
	}
	return nil
}
