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

// neverSteps stands in Planner.rises for a number that has once failed to rise.
const neverSteps = -1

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
				if r.rises == 0 || p.rises[r.role] == neverSteps {
					continue
				}
				state := entry(states, r.role)
				now, fits := state.after(r, n.depth, d.Old.IsFile())
				if !fits {
					p.rises[r.role] = neverSteps
				} else if now.rises > p.rises[r.witness()] {
					p.rises[r.witness()] = now.rises
				}
				set(&t, state, now)
			}
		}
	})
}

// stepOf returns the reading of a path that the history bears out, if there is one.
func (p *Planner) stepOf(name string) (_ reading, found bool) {
	for _, r := range readingsOf(name) {
		if p.rises[r.role] != neverSteps && p.rises[r.witness()] >= r.rises {
			return r, true
		}
	}
	return reading{role: name}, false
}

func (p *Planner) changes(n *node) []trees.Difference {
	return slices.Collect(trees.NewForest(p.v, p.repo.ID).Differences(n.parent.root, n.root))
}
