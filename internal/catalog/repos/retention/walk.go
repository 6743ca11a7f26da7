package retention

// This file goes through the commits of many branches, and through each commit once.

import (
	"slices"

	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// node is a commit of one or more of the branches.
type node struct {
	id       gitobj.Oid
	root     trees.PageID
	seq      uint64
	parent   *node
	children []*node
	depth    int // how many commits its history has
	size     int // how many commits have it in their history
	heads    int // how many of the branches have it
	stretch  int // the index of the one that has it
	save     *save
}

// stretch is the commits that a branch does not share with the branches before it, the oldest first.
type stretch struct {
	branch  string
	commits []*node
}

// graphOf returns the empty tree from which the branches' histories start, and their stretches.
func graphOf(branches []revisions.Ref, parents map[gitobj.Oid]gitobj.Oid) (start *node, stretches []stretch) {
	start = &node{}
	nodes := map[gitobj.Oid]*node{{}: start}
	for _, ref := range branches {
		_, name := refname.Split(ref.Name)
		s, id := stretch{branch: name}, ref.Commit
		for ; nodes[id] == nil; id = parents[id] {
			nodes[id] = &node{id: id, stretch: len(stretches)}
			s.commits = append(s.commits, nodes[id])
		}
		slices.Reverse(s.commits)
		parent := nodes[id]
		for _, n := range s.commits {
			n.parent, n.depth, parent.children = parent, parent.depth+1, append(parent.children, n)
			parent = n
		}
		parent.heads++
		stretches = append(stretches, s)
	}
	for _, s := range slices.Backward(stretches) {
		for _, n := range slices.Backward(s.commits) {
			n.size++
			n.parent.size += n.size
			n.parent.heads += n.heads
		}
	}
	return start, stretches
}

// trail lets a walk keep one state for all branches. It takes back what a side branch has changed, where a copy of the
// state for each branch would cost the square of the history.
type trail struct {
	sidetracks int // how many forks the walk has yet to return to
	undo       []func()
}

// set changes part of the walk's state.
func set[T any](t *trail, at *T, value T) {
	old := *at
	if t.sidetracks > 0 {
		t.undo = append(t.undo, func() { *at = old })
	}
	*at = value
}

// walk visits all commits after one, each with the state that its own history has left. At a fork it takes the longest way
// last, which then needs no way back.
func (t *trail) walk(n *node, visit func(*node)) {
	for len(n.children) > 0 {
		longest := slices.MaxFunc(n.children, func(a, b *node) int { return a.size - b.size })
		for _, side := range n.children {
			if side == longest {
				continue
			}
			fork := len(t.undo)
			t.sidetracks++
			visit(side)
			t.walk(side, visit)
			for _, undo := range slices.Backward(t.undo[fork:]) {
				undo()
			}
			t.undo = t.undo[:fork]
			t.sidetracks--
		}
		n = longest
		visit(n)
	}
}

// entry returns a map's value, which it adds if there is none.
func entry[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}
