package gitfetch

import (
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/protocol/packp"
	"github.com/go-git/go-git/v5/plumbing/protocol/packp/capability"

	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
)

// unlimited is the depth that `git fetch --unshallow` asks for.
const unlimited = math.MaxInt32

// choice is what a fetch brings.
type choice struct {
	send []*revisions.Commit
	had  []*revisions.Commit // commits that the client has and that border on those, so their files need not be sent
	ends packp.ShallowUpdate // the commits at which the client's shallow history will now end, and those at which it no longer does
}

// walk goes back from the commits that a client wants, as far as it has asked.
type walk struct {
	*history
	shallow  map[gitobj.Oid]bool // the client has these commits, but not their parents
	depth    int
	relative bool // depth counts from the shallow commits, and not from the wanted ones
	// endsAt reports whether a commit is the last of its line, whatever the depth.
	endsAt func(*revisions.Commit) (bool, error)

	reached   []*revisions.Commit
	left      map[gitobj.Oid]int  // for each commit reached, the greatest depth that remained there, itself included
	continued map[gitobj.Oid]bool // the commits from which the walk went on to the parent
}

// choose decides which commits to send. common lists commits that both sides have.
func (h *history) choose(req *packp.UploadRequest, common []*revisions.Commit) (out choice, _ error) {
	w := &walk{history: h, shallow: map[gitobj.Oid]bool{}, depth: unlimited, left: map[gitobj.Oid]int{}, continued: map[gitobj.Oid]bool{}}
	var ids []gitobj.Oid
	for _, id := range req.Shallows {
		ids, w.shallow[gitobj.Oid(id)] = append(ids, gitobj.Oid(id)), true
	}
	edge, err := h.known(ids)
	if err != nil {
		return out, err
	}
	owned, wants := h.ancestryOf(append(edge, common...), w.shallow), req.Wants
	switch depth := req.Depth.(type) {
	case packp.DepthSince:
		w.endsAt = w.whenParent(func(c *revisions.Commit) (bool, error) { return c.Time.Before(time.Time(depth)), nil })
	case packp.DepthReference:
		head, err := h.repo.Resolve(string(depth))
		if err != nil {
			return out, err
		}
		w.endsAt = w.whenParent(h.ancestryOf([]*revisions.Commit{&head}, nil).has)
	case packp.DepthCommits:
		w.endsAt = owned.has
		if depth > 0 {
			w.endsAt = func(*revisions.Commit) (bool, error) { return false, nil }
			w.depth, w.relative = min(int(depth), unlimited), req.Capabilities.Supports(capability.DeepenRelative)
		}
		// A client that deepens its history asks only for the refs that have moved. So the commits at which its history
		// ends are added as wanted too.
		if w.relative || depth >= unlimited {
			if err := h.checkNoneGone(ids); err != nil {
				return out, err
			}
			for _, c := range edge {
				wants = append(wants, plumbing.Hash(c.ID))
			}
		}
	}
	for _, want := range wants {
		if err := w.from(gitobj.Oid(want)); err != nil {
			return out, err
		}
	}

	if len(common) > 0 {
		out.had = append(out.had, common[0])
	}
	for _, c := range w.reached {
		switch has, err := owned.has(c); {
		case err != nil:
			return out, err
		case !has:
			out.send = append(out.send, c)
		case req.Depth.IsZero() || w.shallow[c.ID]:
			out.had = append(out.had, c)
		}
		if w.continued[c.ID] && w.shallow[c.ID] {
			out.ends.Unshallows = append(out.ends.Unshallows, plumbing.Hash(c.ID))
		} else if !w.continued[c.ID] && !w.shallow[c.ID] && c.Parent != (gitobj.Oid{}) {
			out.ends.Shallows = append(out.ends.Shallows, plumbing.Hash(c.ID))
		}
	}
	return out, nil
}

// checkNoneGone refuses to deepen a history that ends at a commit which the repository no longer has. Git believes the
// fetch's first answer about where its history will end. If the commit was still there then, a pack without its ancestors
// would leave the clone corrupt, and nothing in a later request says whether it was. It follows a call of known for the ends.
func (h *history) checkNoneGone(ends []gitobj.Oid) error {
	unknown := slices.DeleteFunc(slices.Clone(ends), func(id gitobj.Oid) bool { return h.commits[id] != nil })
	for _, id := range unknown[:min(len(unknown), mostUnknown)] {
		if had, err := h.repo.HasHad(id); err != nil {
			return err
		} else if had {
			return api.Errorf(http.StatusConflict, "this clone's history ends at commit %s, which has been squashed away or deleted, so it cannot be deepened there.\n"+
				"To deepen the rest, run `git fetch` and then `git fetch --depth=1000000`, or clone again.", id)
		}
	}
	return nil
}

// whenParent turns a test of a commit into a test of whether a commit's parent meets it.
func (w *walk) whenParent(is func(*revisions.Commit) (bool, error)) func(*revisions.Commit) (bool, error) {
	return func(c *revisions.Commit) (bool, error) {
		parent, err := w.get(c.Parent)
		if err != nil {
			return false, err
		}
		return is(parent)
	}
}

// from walks back from one commit, until it reaches the requested depth or a commit from which an earlier walk went at
// least as far.
func (w *walk) from(id gitobj.Oid) error {
	left := w.depth
	if w.relative {
		left = unlimited
	}
	for {
		c, err := w.get(id)
		if c == nil || err != nil {
			return err
		}
		if w.relative && left == unlimited && w.shallow[id] {
			left = min(w.depth+1, unlimited)
		}
		if w.left[id] >= left {
			return nil
		} else if w.left[id] == 0 {
			w.reached = append(w.reached, c)
		}
		w.left[id] = left
		if left == 1 || c.Parent == (gitobj.Oid{}) {
			return nil
		}
		if ends, err := w.endsAt(c); ends || err != nil {
			return err
		}
		w.continued[id], id = true, c.Parent
		if left != unlimited {
			left--
		}
	}
}
