package retention

// This file learns from a history which of the bare numbers in its paths are steps.

import (
	"slices"
	"strings"

	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

// stepState is the last step to have a file of some role.
type stepState struct {
	step  []int
	depth int
	files int // how many such files the step has had before the last
	rises int // how many commits have had a higher step than the one before
}

// setback is the range in which a bare number has failed to rise. A job may have resumed from an earlier step, or the
// numbers may be those of different models. So none in that range is a step, and the others need new evidence.
type setback struct {
	from, to int
	beyond   int // how many commits since have had a new highest number
}

// allows reports whether a number is outside the range, and has since risen above it as often as a new one must.
func (s *setback) allows(r reading) bool {
	return s == nil || s.beyond > r.rises && (r.step[0] < s.from || r.step[0] > s.to)
}

// after returns the state once a commit has written a file. It reports false if the file's number cannot be a step.
func (s stepState) after(r reading, depth int, overwrites bool) (_ stepState, fits bool) {
	now, order := stepState{r.step, depth, 0, s.rises}, slices.Compare(r.step, s.step)
	switch {
	case r.shared && order == 0 && !overwrites, !r.shared && r.rises > 0 && s.depth == depth:
		now.files = s.files + 1
		if order < 0 {
			now.step = s.step
		}
	case s.depth == 0 || s.depth == depth:
	case order > 0:
		now.rises++
	default:
		return now, false
	}
	return now, true
}

// witness is the key under which the number's rises are counted. Those of a folder speak for all of its files.
func (r reading) witness() string {
	if run, _, isFolder := strings.Cut(r.role, leftOut+"/"); isFolder {
		return run + leftOut + "/"
	}
	return r.role
}

// learnSteps notes each commit's tree, and how often each bare number has risen.
func (p *Planner) learnSteps(start *node) {
	var t trail
	states, overwritten := map[string]*stepState{}, map[string]bool{}
	t.walk(start, func(n *node) {
		if p.ctx.Err() != nil {
			return
		}
		c, _ := revisions.CommitByID(p.v, p.repo.ID, n.id)
		n.root = c.Root
		for _, d := range withoutRenaming(p.changes(n)) {
			if !d.New.IsFile() || overwritten[d.Path] {
				continue
			} else if d.Old.IsFile() {
				overwritten[d.Path] = true
			}
			for _, r := range readingsOf(d.Path) {
				if r.rises == 0 {
					continue
				}
				state := entry(states, r.role)
				now, fits := state.after(r, n.depth, d.Old.IsFile())
				switch fell, number := p.setbacks[r.role], r.step[0]; {
				case !fits && fell == nil:
					p.setbacks[r.role] = &setback{from: number, to: state.step[0]}
				case !fits:
					*fell = setback{from: min(fell.from, number), to: max(fell.to, state.step[0])}
				case fell != nil && now.rises > state.rises && number > fell.to:
					fell.beyond++
				}
				p.rises[r.witness()] = max(p.rises[r.witness()], now.rises)
				set(&t, state, now)
			}
		}
	})
}

// stepOf returns the reading of a path that the history bears out, if there is one.
func (p *Planner) stepOf(name string) (_ reading, found bool) {
	for _, r := range readingsOf(name) {
		if p.setbacks[r.role].allows(r) && p.rises[r.witness()] >= r.rises {
			return r, true
		}
	}
	return reading{role: name}, false
}

func (p *Planner) changes(n *node) []trees.Difference {
	return slices.Collect(trees.NewForest(p.v, p.repo.ID).Differences(n.parent.root, n.root))
}
