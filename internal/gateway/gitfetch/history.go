package gitfetch

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/memory"
)

const (
	// commitMemory is for a commit that has been read, apart from its message.
	commitMemory = 1 << 10
	// mostUnknown bounds the lookups that one request can spend on commits that only its client has.
	mostUnknown = 1024
)

// history reads commits as they are needed. No commit has more than one parent.
type history struct {
	ctx     context.Context
	repo    Repo
	commits map[gitobj.Oid]*revisions.Commit
}

func newHistory(ctx context.Context, repo Repo) *history {
	return &history{ctx, repo, map[gitobj.Oid]*revisions.Commit{}}
}

// get returns nil for the zero id, which is a first commit's parent.
func (h *history) get(id gitobj.Oid) (*revisions.Commit, error) {
	if h.commits[id] != nil || id == (gitobj.Oid{}) {
		return h.commits[id], nil
	}
	page, err := h.repo.History(id)
	for _, c := range page {
		if h.commits[c.ID] == nil {
			if err := memory.Use(h.ctx, int64(commitMemory+len(c.Summary)+len(c.Description))); err != nil {
				return nil, err
			}
			c.Card = repos.Card{}
			h.commits[c.ID] = &c
		}
	}
	return h.commits[id], err
}

// known returns those of the commits that the repository has.
func (h *history) known(ids []gitobj.Oid) (found []*revisions.Commit, _ error) {
	for i, id := range ids {
		if i-len(found) == mostUnknown {
			break
		}
		if c, err := h.get(id); err != nil && catalog.CodeOf(err) != trees.RevisionNotFound {
			return nil, err
		} else if c != nil {
			found = append(found, c)
		}
	}
	return found, nil
}

// ancestry is the set of some commits and all their ancestors. It is read lazily: a question about a commit reads no
// further back than that commit's depth in the history.
type ancestry struct {
	*history
	stops  map[gitobj.Oid]bool // the ancestry does not go on past these commits
	found  map[gitobj.Oid]bool
	oldest []*revisions.Commit // the oldest commit read so far on each line of history that has not joined another
}

func (h *history) ancestryOf(heads []*revisions.Commit, stops map[gitobj.Oid]bool) *ancestry {
	a := &ancestry{h, stops, map[gitobj.Oid]bool{}, slices.Clone(heads)}
	for _, c := range heads {
		a.found[c.ID] = true
	}
	return a
}

func (a *ancestry) has(c *revisions.Commit) (_ bool, err error) {
	for i, at := range a.oldest {
		for at != nil && at.Depth > c.Depth {
			if a.stops[at.ID] || a.found[at.Parent] {
				at = nil
				break
			}
			a.found[at.Parent] = true
			if at, err = a.get(at.Parent); err != nil {
				return false, err
			}
		}
		a.oldest[i] = at
	}
	a.oldest = slices.DeleteFunc(a.oldest, func(at *revisions.Commit) bool { return at == nil })
	return a.found[c.ID], nil
}
