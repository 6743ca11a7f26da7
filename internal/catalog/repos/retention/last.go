package retention

// This file has the rule of `--last N`: a save stays until N later, complete saves have each sent all of its files again.
//
// A save is one commit, or one upload in numbered parts. Two files are the same if their paths differ only in the step.
// A save's files include those that may be other pieces of its checkpoint: see pieces.go. A save that stays keeps its commit
// whole, the commits after it until a large file is written twice, and the files of the commit before it.
// So a large file goes only once N later versions of that same file stay, and nothing counts against another file. Whatever
// is guessed about a save, in complete.go, only keeps it from counting.

import (
	"fmt"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// save is what remains of an upload once it has been counted.
type save struct {
	first, last *node
	shape       *shape
	before      *save // the one before it with the same shape
	// replacedOn is the number of branches on which it is the last of its shape to be replaced, and after the walk, on which it is replaced.
	replacedOn int
	hasLarge   bool
	log        *catalog.SHA256 // set if it is just one version of a log, which keeps no other file
	objection  *objection
	// inPlace says that it stays, and has a file that the job overwrites. Until then, what looks like later steps may be its shards.
	inPlace bool
	piece   string // one of its own files, if it needs those of other uploads
}

func (s *save) stays() bool { return s.replacedOn < s.last.heads }

// lastWalk applies Rule.Last to some branches.
type lastWalk struct {
	*Planner
	trail
	last      int
	tagged    map[gitobj.Oid]bool
	committed map[catalog.SHA256]bool // the large files that have been found not to be purged
	saves     []*save
	open      *upload // may have more parts to come
	heads     int     // how many branches have the save that is being counted

	// allPieces stands for pieces that are too many to list. Only a tag has it.
	allPieces version

	// These are as of the commit that the walk has reached, so only set may change them or what they point to.
	series   map[string]*series
	byPath   map[revisions.PathHash]*series // those that name no step
	steps    map[string]*stepState          // by role
	places   map[string]*place
	pieces   pieceLists
	untagged *piece // the uploads since the last tag
	lastTag  int    // its depth
	flawed   flawed
}

// keepLast keeps what each of the branches needs under Rule.Last.
func (p *Planner) keepLast(last int, branches []revisions.Ref, tagged map[gitobj.Oid]bool) {
	start, stretches := graphOf(branches, p.parents)
	p.learnSteps(start)
	w := &lastWalk{Planner: p, last: last, tagged: tagged, committed: map[catalog.SHA256]bool{}, series: map[string]*series{},
		byPath: map[revisions.PathHash]*series{}, steps: map[string]*stepState{}, places: map[string]*place{},
		allPieces: version{series: &series{id: -1}}, pieces: pieceLists{byModel: map[string]**piece{}}}
	w.walk(start, w.visit)
	for _, s := range slices.Backward(w.saves) {
		s.before.addReplaced(s.replacedOn)
		if s.stays() && s.log != nil {
			p.kept[*s.log] = true
		} else if s.stays() {
			s.last.holder, s.inPlace = s, slices.ContainsFunc(s.shape.needs, func(f need) bool { return f.inPlace })
		}
	}
	for _, s := range stretches {
		w.keepStretch(s)
	}
}

// add records an upload as a save, and counts it against the earlier ones if it is complete.
func (w *lastWalk) add(u *upload) {
	frozen, others := w.sentUnchanged(u)
	own, pieces, contents := slices.Concat(u.files, frozen), w.otherPieces(u), contentsOf(u.files)
	s := &save{first: u.first, last: u.last, hasLarge: len(u.large) > 0, objection: w.objectTo(u, slices.Concat(u.files, others), pieces)}
	s.shape = w.shapeOf(slices.Concat(own, pieces))
	earlier := s.shape.newest
	w.record(s, own, slices.Concat(own, others), contents)
	switch {
	case len(pieces) == 0:
	case !u.resends(pieces):
		s.piece = u.files[slices.IndexFunc(u.files, version.canBePiece)].path
	case s.objection == nil && s.shape.counted < u.last.depth:
		w.count(s.shape, earlier, contents, u.last.depth) // Against any other shape, those files have counted already.
	}
	if len(w.tagged) > 0 {
		files := make([]*series, len(own))
		for i, f := range own {
			files[i] = f.series
		}
		w.prepend(&w.untagged, u.last.depth, files)
	}
}

// addLog records a version of a file that is aside as a save of its own.
func (w *lastWalk) addLog(n *node, f version) {
	if f.isLarge() {
		f.size = 0
		log := []version{f}
		w.record(&save{first: n, last: n, log: &f.sum, shape: w.shapeOf(log)}, log, log, contentsOf(log))
	}
}

// record adds a save that has sent its own files, and perhaps more.
func (w *lastWalk) record(s *save, own, sent []version, contents uint64) {
	w.heads = s.last.heads
	for _, f := range sent {
		f.saves++
	}
	gained := map[string]*series{}
	for _, f := range own {
		if f.canBePiece() {
			now := place{s.shape, s.first.depth, f.place.before}
			if f.place.shape != s.shape {
				now.before = new(*f.place)
			}
			set(&w.trail, f.place, now)
		}
		if f.isLarge() && f.previous == 0 && f.depth >= s.first.depth {
			gained[f.peers] = f.series
		}
	}
	for _, earlier := range shapesWithin(sent) {
		if s.objection == nil && (earlier.newest == nil || earlier.newest.last.depth < s.first.depth) {
			w.count(earlier, earlier.newest, contents, s.last.depth)
		}
		if earlier != s.shape && len(gained) > 0 {
			w.outgrow(earlier, gained)
		}
	}
	s.before, w.saves = s.shape.newest, append(w.saves, s)
	set(&w.trail, &s.shape.newest, s)
}

// keepStretch keeps the commits of the saves that stay, with those around them. It notes how many beyond the last N keep a file.
func (w *lastWalk) keepStretch(s stretch) {
	for _, n := range s.commits {
		n.rewritten = max(n.parent.rewritten, n.rewrites)
		if earlier := n.parent.holder; n.holder == nil && earlier != nil && (n.rewritten < earlier.first.depth || earlier.inPlace && !n.drops) {
			n.holder = earlier
		}
	}
	var objection *objection
	doubt, newer, before := Doubt{Branch: s.branch}, 0, len(w.kept)
	for _, n := range slices.Backward(s.commits) {
		if n.holder == nil {
			continue
		}
		w.keep(n.root)
		if n.holder.last != n {
			continue
		}
		if newer >= w.last && len(w.kept) > before {
			doubt.Uploads++
			if doubt.Uploads == 1 {
				doubt.explain(n.holder, objection)
			}
		}
		if objection == nil {
			objection = n.holder.objection
		}
		if n.holder.hasLarge && (n.holder.first.rewrites > 0 || len(w.kept) > before) {
			newer++
		}
		before = len(w.kept)
	}
	if doubt.Uploads > 0 {
		w.doubts[s.branch] = doubt
	}
	for _, n := range s.commits {
		if n.holder != nil && n.holder.last == n {
			w.keepFilesBefore(n.holder)
		}
	}
}

// keepFilesBefore keeps the files of the commit before a save, unless the save has written a file of that upload again.
// It matters where the save has deleted them.
func (w *lastWalk) keepFilesBefore(s *save) {
	before := s.first.parent
	for n := s.last; n != before; n = n.parent {
		if n.rewrites >= before.began || before.holder != nil || w.ctx.Err() != nil {
			return
		}
	}
	before.began = 0 // so that it is read once, however many branches start there
	for _, d := range w.changes(before) {
		if d.New.Kind == trees.Large && !isAside(d.Path) {
			w.kept[d.New.SHA256] = true
		}
	}
}

// Doubt says that a branch keeps saves beyond its last N, because too few later ones can take their place.
type Doubt struct {
	Branch  string
	Uploads int
	// InPieces says that the job sends a checkpoint in several uploads, or seems to.
	InPieces bool
	Why      string // a clause about the newest of them
}

// explain gives the reason why a save stays. later is the objection to a later save, if there is one.
func (d *Doubt) explain(s *save, later *objection) {
	if s.piece != "" {
		later = inPieces(s.piece)
	}
	if later != nil {
		d.Why, d.InPieces = later.text, later.inPieces
		return
	}
	rarest := slices.MinFunc(s.shape.needs, func(a, b need) int { return a.saves - b.saves })
	d.Why = fmt.Sprintf("too few later ones have all the same files at about the same size, such as %q", rarest.name)
}

// Doubts lists, by name, the branches that keep more than Rule.Last asks for.
func (p *Planner) Doubts() (out []Doubt) {
	for _, branch := range slices.Sorted(maps.Keys(p.doubts)) {
		out = append(out, p.doubts[branch])
	}
	return out
}
