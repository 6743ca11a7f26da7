package retention

// This file keeps the commits of the saves that stay, and says why those are more than N.

import (
	"fmt"
	"maps"
	"slices"
)

// Doubt says that a branch keeps uploads beyond its last N, because too few later ones can take their place.
type Doubt struct {
	Branch  string
	Uploads int
	// InPieces says that the newest of them left out a large file that had come into its folder.
	InPieces bool
	Why      string // says why that one stays, and what to do
}

// keepStretch keeps the commits of the saves that stay. It notes how many beyond the last N keep a file.
func (w *lastWalk) keepStretch(stretch stretch) {
	var later []*save
	doubt, newer := Doubt{Branch: stretch.branch}, 0
	for _, n := range slices.Backward(stretch.commits) {
		s, before := n.save, len(w.kept)
		if s == nil || !s.stays() && !s.mayCompleteOneThatStays() {
			continue
		}
		w.keep(n.root)
		if !s.stays() {
			continue
		}
		if newer >= w.last && len(w.kept) > before {
			doubt.Uploads++
			if doubt.Uploads == 1 {
				doubt.explain(s, later)
			}
		}
		if !s.isPart && !s.isRepeat && (s.before != nil || len(w.kept) > before) { // One that is sent once, such as a result, is no later version.
			newer++
		}
		later = append(later, s)
	}
	w.keepTurns(stretch, &doubt)
	if doubt.Uploads > 0 {
		w.doubts[stretch.branch] = doubt
	}
}

// explain gives the reason why a save stays. later has those after it that stay, the newest first.
func (d *Doubt) explain(s *save, later []*save) {
	if s.beside != "" {
		d.InPieces = true
		d.Why = fmt.Sprintf("its checkpoints seem to come in pieces, since %q was sent apart. Send each checkpoint in one upload, or tag the whole ones", s.beside)
		return
	}
	for _, l := range later {
		// A part of an upload that has since ended is no reason.
		if l.objection != "" && (!l.isPart || l == later[0]) {
			d.Why = "a later one does not count, since " + l.objection
			return
		}
	}
	rarest := slices.MinFunc(s.shape.needs, func(a, b need) int { return a.named - b.named })
	d.Why = fmt.Sprintf("too few later ones name all the same files at about the same size, such as %q. "+
		"Give each checkpoint the same paths, apart from a step as in step-500/, or purge what you no longer need", rarest.name)
}

// Doubts lists, by name, the branches that keep more than Rule.Last asks for.
func (p *Planner) Doubts() (out []Doubt) {
	for _, branch := range slices.Sorted(maps.Keys(p.doubts)) {
		out = append(out, p.doubts[branch])
	}
	return out
}
