package retention

// This file keeps more for uploads to different folders that take turns. They may be models of their own, or the pieces of one
// checkpoint, and while they keep their turns that makes no difference. Once one misses its turn, nothing shows which of the later
// pieces belong to one step. So the last rounds before that stay, until two later runs of turns have each been as long.
// That keeps about 2 ln(n) of n runs. Turns in a fixed order and in any order are judged apart, since each shows misses that the other hides.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// turn is an upload, and the series that stands for all uploads of the same files.
type turn struct {
	*save
	seat *series
}

// run is uploads that have come round at least twice.
type run struct {
	turns  []turn
	period int // the uploads in a round
}

func (r run) rounds() int { return len(r.turns) / r.period }

// turnsOf lists the uploads that have large files other than results. It leaves out those that are known to be pieces.
func turnsOf(commits []*node) (all []turn) {
	for _, n := range commits {
		if n.save == nil || n.save.isPart || n.save.beside != "" {
			continue
		}
		for _, file := range slices.Backward(n.save.shape.needs) {
			if file.size > 0 && !resultName.MatchString(file.name) {
				all = append(all, turn{n.save, file.series})
				break
			}
		}
	}
	return all
}

// runsInOrder returns the runs in a fixed order that have ended, and the rounds of the one that has not.
func runsInOrder(turns []turn) (ended []run, going int) {
	last := map[*series]int{}
	period, repeats := 0, 0
	for i, t := range turns {
		gap := 0
		if before, has := last[t.seat]; has {
			gap = i - before
		}
		if gap != period {
			if period > 1 && repeats >= period {
				ended = append(ended, run{turns[i-repeats-period : i], period})
			}
			period, repeats = gap, 0
		}
		last[t.seat] = i
		repeats++
	}
	if period > 1 {
		going = repeats/period + 1
	}
	return ended, going
}

// runsInAnyOrder is runsInOrder for ranks that finish as they may. A round ends before the first upload that comes for a second time.
// It takes three rounds, since any change of layout and back looks like two.
func runsInAnyOrder(turns []turn) (ended []run, going int) {
	var before map[*series]bool
	round := map[*series]bool{}
	for i, t := range turns {
		if round[t.seat] {
			if !maps.Equal(round, before) {
				period, end := len(before), i-len(round)
				if period > 1 && going > 2 {
					ended = append(ended, run{turns[end-going*period : end], period})
				}
				going = 0
			}
			before, round = round, map[*series]bool{}
			going++
		}
		round[t.seat] = true
	}
	if len(before) < 2 {
		return ended, 0
	}
	return ended, going
}

// keepTurns keeps the last rounds of the runs that have ended, and adds them to the doubt.
func (w *lastWalk) keepTurns(stretch stretch, doubt *Doubt) {
	turns := turnsOf(stretch.commits)
	w.keepRuns(turns, runsInOrder, doubt)
	w.keepRuns(turns, runsInAnyOrder, doubt)
}

func (w *lastWalk) keepRuns(turns []turn, runsOf func([]turn) ([]run, int), doubt *Doubt) {
	ended, longest := runsOf(turns)
	secondLongest, why := 0, ""
	for _, r := range slices.Backward(ended) {
		if r.rounds() <= secondLongest {
			continue
		}
		longest, secondLongest = max(longest, r.rounds()), min(longest, r.rounds())
		if r.isJoinedIn(turns[max(len(turns)-w.last, 0):]) {
			continue
		}
		// Wherever in a round a step ends, the commits that ended the last N are among these.
		for _, t := range r.turns[max(len(r.turns)-w.last*r.period, 0):] {
			before := len(w.kept)
			w.keep(t.node.root)
			if len(w.kept) > before {
				doubt.Uploads++
				why = cmp.Or(why, fmt.Sprintf("%q and %q were sent in turns, and then not, so they may be pieces of steps that failed. "+
					"Send each checkpoint in one upload, or purge what you no longer need", r.turns[0].seat.name, r.turns[1].seat.name))
			}
		}
	}
	if why != "" && !doubt.InPieces {
		doubt.Why = why
	}
}

// isJoinedIn reports whether each of the uploads is a whole checkpoint with all the run's pieces.
func (r run) isJoinedIn(uploads []turn) bool {
	for _, u := range uploads {
		has := map[*series]bool{}
		for _, file := range u.shape.needs {
			has[file.series] = true
		}
		if u.objection != "" || slices.ContainsFunc(r.turns[:r.period], func(t turn) bool { return !has[t.seat] }) {
			return false
		}
	}
	return true
}
