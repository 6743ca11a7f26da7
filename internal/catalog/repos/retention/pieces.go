package retention

// This file finds the files that may have been saved with an upload, although earlier uploads have sent them.
//
// Nothing in a history says which pieces come from one step. Weights and states that die in turn leave the very commits of a
// healthy job. So a piece needs the others as it does its own files, and only a later upload that has them all can replace it,
// or a tag on such pieces.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
)

// piece is an entry in a list of uploads, of which the newest comes first.
type piece struct {
	depth  int
	files  []*series
	before *piece
}

// pieceLists has the uploads that have sent large files other than results.
type pieceLists struct {
	all, withoutWeights *piece
	byModel             map[string]**piece
}

func (w *lastWalk) prepend(list **piece, depth int, files []*series) {
	set(&w.trail, list, &piece{depth, files, *list})
}

func (f version) canBePiece() bool { return f.isLarge() && !f.isResult }

// modelsOf lists, in order, the models of which some files are weights.
func modelsOf(files []*series) (models []string) {
	for _, s := range files {
		if s.model != "" && s.last.isLarge() {
			models = append(models, s.model)
		}
	}
	slices.Sort(models)
	return slices.Compact(models)
}

// otherPieces returns the files that other uploads have sent since any of this one's was last written, and lists the upload for
// those after it. It leaves an upload out only if the two have the weights of different models.
func (w *lastWalk) otherPieces(u *upload) (others []version) {
	var own []*series
	since, seen := u.first.resharded, map[*series]bool{}
	for _, f := range u.files {
		if f.canBePiece() && !seen[f.series] {
			own, seen[f.series], since = append(own, f.series), true, max(since, f.previous)
		}
	}
	if len(own) == 0 {
		return nil
	}
	joins, searches := []**piece{&w.pieces.withoutWeights}, []*piece{w.pieces.all}
	if models := modelsOf(own); len(models) > 0 {
		joins, searches = nil, []*piece{w.pieces.withoutWeights}
		for _, model := range models {
			list := entry(w.pieces.byModel, model)
			joins, searches = append(joins, list), append(searches, *list)
		}
	}
	others = w.filesSince(searches, since, seen)
	if isCopy(own, others) {
		return nil
	}
	for _, list := range append(joins, &w.pieces.all) {
		w.prepend(list, u.last.depth, own)
	}
	return others
}

// filesSince returns the files that some lists have after a depth, apart from those in seen.
func (w *lastWalk) filesSince(lists []*piece, depth int, seen map[*series]bool) (out []version) {
	room := inProportion(len(seen))
	for _, p := range lists {
		for ; p != nil && p.depth > depth; p = p.before {
			room -= len(p.files)
			if room < 0 {
				return []version{w.allPieces}
			}
			for _, s := range p.files {
				if !seen[s] {
					out, seen[s] = append(out, s.last), true
				}
			}
		}
	}
	slices.SortFunc(out, func(a, b version) int { return a.id - b.id })
	return out
}

// isCopy reports whether some files have only bytes that others have already, so that they add nothing to a checkpoint.
func isCopy(files []*series, others []version) bool {
	has := map[catalog.SHA256]bool{}
	for _, f := range others {
		has[f.sum] = true
	}
	return !slices.ContainsFunc(files, func(s *series) bool { return !has[s.last.sum] })
}

// inProportion is how many other files may be looked at for the sake of so many, so that a plan's cost grows with the history.
func inProportion(files int) int { return 8*files + 256 }

// resends reports whether a push has sent all the other pieces too, as one of a whole folder does after that of its weights.
func (u *upload) resends(others []version) bool {
	return !slices.ContainsFunc(others, func(f version) bool {
		return !slices.Contains(u.unchanged, revisions.HashPath(f.path)) || checkpoint.ChangesAtEachStep(f.path)
	})
}

// mayBeFirstPiece names a file of an upload if the job has sent it apart from another of the same kind, and the upload has both.
// The job may have gained a rank since. The stock client does not say where a checkpoint ends, so only a tag can.
func (w *lastWalk) mayBeFirstPiece(u *upload, others []version) (name string) {
	byPeers, own := map[string]*series{}, sizesOf(u.files)
	for _, f := range others {
		byPeers[f.peers] = f.series
	}
	for _, f := range u.files {
		if _, has := own[f.apart.from]; has && f.apart.depth > w.lastTag && !u.isPush {
			name = f.path
		}
		if from := byPeers[f.peers]; from != nil && f.canBePiece() && checkpoint.ShardSet(f.path) == f.path {
			set(&w.trail, &f.apart, apart{from, u.last.depth})
		}
	}
	return name
}

// apart is a file of which another has last been found to be a piece.
type apart struct {
	from  *series
	depth int
}

// countTagged takes a tag as the user's word that the checkpoint which it follows is whole. Its pieces then count as one save.
func (w *lastWalk) countTagged(n *node) {
	held, tagBefore := w.lastPieces(n), w.lastTag
	set(&w.trail, &w.untagged, nil)
	set(&w.trail, &w.lastTag, n.depth)
	if w.gapOf(n.root, held) != "" {
		return
	}
	w.heads = n.heads
	contents := contentsOf(held)
	for _, s := range shapesWithin(append(held, w.allPieces)) {
		oldest := n.depth + 1 // A file that is older than the tag before is a frozen one, and does not matter here.
		for _, f := range s.needs {
			if f.depth > tagBefore {
				oldest = min(oldest, f.depth)
			}
		}
		if oldest <= s.counted || oldest > n.depth {
			continue
		}
		earlier := s.newest
		for earlier != nil && earlier.last.depth >= oldest {
			earlier = earlier.before
		}
		w.count(s, earlier, contents, n.depth)
	}
}

// lastPieces returns the files of the last uploads before a tag, back to another tag, another model or another step.
func (w *lastWalk) lastPieces(n *node) (held []version) {
	forest, seen, models := trees.NewForest(w.v, w.repo.ID), map[*series]bool{}, map[string]bool{}
	for p := w.untagged; p != nil; p = p.before {
		its := modelsOf(p.files)
		isKnown := len(models) == 0 || len(its) == 0 || slices.ContainsFunc(its, func(model string) bool { return models[model] })
		if !isKnown || slices.ContainsFunc(p.files, func(s *series) bool { return seen[s] && s.last.canBePiece() }) {
			break
		}
		for _, model := range its {
			models[model] = true
		}
		for _, s := range p.files {
			if !seen[s] && forest.Stat(n.root, s.last.path).SHA256 == s.last.sum {
				held = append(held, s.last)
			}
			seen[s] = true
		}
	}
	return held
}
