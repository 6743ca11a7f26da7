package retention

// This file has the rule for commits that `granary push` has marked as whole, about which nothing needs to be guessed.
//
// A series is one model's weights through time. A branch may have several, such as a model, an adapter and a critic. Each
// keeps its last N whole versions, with the files around them, and no older one. So a push counts only against the series that
// it has written, and one with no weights against none.

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/trees"
	weights "granary/internal/format/checkpoint"
)

// weightsSet is the files of one checkpoint.WeightsSet, as the branch has them at some commit.
type weightsSet struct {
	name    string
	version uint64 // the sum of its files' hashes
	bytes   int64
	adapter bool
	// peers is equal for sets whose names differ only in numbers that are no step, such as those of a job's ranks.
	peers string
}

// noteWeights updates the branch's sets of weights for a commit, and returns those that it has written.
func (h *history) noteWeights(changes []trees.Difference) (written []weightsSet) {
	names := map[string]bool{}
	for _, d := range changes {
		name := weights.WeightsSet(d.Path)
		if name == "" {
			continue
		}
		s, known := h.weights[name]
		if !known {
			step, rest := weights.SplitStep(name)
			s = weightsSet{name: name, adapter: weights.IsAdapter(d.Path), peers: fmt.Sprint(step, number.ReplaceAllString(rest, ""))}
		}
		s.version += binary.BigEndian.Uint64(d.New.SHA256[:]) - binary.BigEndian.Uint64(d.Old.SHA256[:])
		s.bytes += d.New.Size - d.Old.Size
		h.weights[name] = s
		if s.version == 0 {
			delete(h.weights, name)
		}
		if d.New.IsFile() {
			names[name] = true
			if d.Old.IsFile() {
				h.overwritten[name] = true
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		written = append(written, h.weights[name])
	}
	slices.SortStableFunc(written, func(a, b weightsSet) int { return cmp.Compare(b.bytes, a.bytes) })
	return written
}

// standAlone reports whether the sets that a whole commit has written, the largest first, make a checkpoint. They do not if they
// are only some ranks' share, nor if they are slight beside files in a format that is not known to be weights.
func (h *history) standAlone(written []weightsSet, fresh []trees.Difference) bool {
	if largest, _ := largestOf(fresh); len(written) == 0 || !isSubstantial(written[0].bytes, largest) {
		return false
	}
	peers, inBranch := map[string]bool{}, 0
	for _, s := range written {
		peers[s.peers] = true
	}
	for _, name := range slices.Sorted(maps.Keys(h.weights)) {
		if peers[h.weights[name].peers] {
			inBranch++
		}
	}
	return inBranch == len(written)
}

// seriesOf names the series of a set of weights. A number in its name is a step, unless the job overwrites that very set.
func (h *history) seriesOf(set string) string {
	role, hasStep := roleOf(set)
	if h.overwritten[set] && !hasStep {
		return set
	}
	return role
}

// wholeWalk applies the rule to a branch's uploads, from the newest back.
type wholeWalk struct {
	lastWalk
	h        *history
	live     map[string]bool     // the series that the branch has now
	versions map[string][]uint64 // of each series, that stay so far
	full     map[string]bool     // the series that have their N versions
	models   []int64             // the sizes of the N largest checkpoints that stay and are no adapters, the smallest first
}

func (w lastWalk) wholeWalk(h *history) *wholeWalk {
	live := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(h.weights)) {
		live[h.seriesOf(name)] = true
	}
	return &wholeWalk{lastWalk: w, h: h, live: live, versions: map[string][]uint64{}, full: map[string]bool{}}
}

// take counts a whole upload for each series that still needs it, and keeps their files. It reports whether the upload's
// largest series is among those, so that the rest of the upload stays too. entirely says that even the weights of other
// series then do, which is so unless the upload was only an addition to those.
func (w *wholeWalk) take(u upload) (stays, entirely bool) {
	main := u.whole[0]
	entirely = !main.adapter && 2*main.bytes >= w.modelSize()
	wanted := map[string]weightsSet{}
	for _, s := range u.whole {
		name := w.h.seriesOf(s.name)
		// A series that has left the branch has been replaced, once N later models of about its size stay.
		if !w.full[name] && (w.live[name] || !isMostOf(w.modelSize(), s.bytes)) {
			s.version, s.bytes = s.version+wanted[name].version, s.bytes+wanted[name].bytes
			wanted[name] = s
		}
	}
	if len(wanted) == 0 {
		return false, entirely
	}
	sums := map[string][]catalog.SHA256{}
	for name, sum := range w.largeFiles(u.wholeRoot) {
		sums[name] = append(sums[name], sum)
	}
	isPurged := func(sum catalog.SHA256) bool { return !files.IsCommitted(w.v, w.repo.ID, sum) }
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		s := wanted[name]
		if slices.Contains(w.versions[name], s.version) || slices.ContainsFunc(sums[name], isPurged) {
			continue
		}
		needed := sums[name]
		if len(w.versions[name]) > 0 { // The branch has the files around the newest version, but only this tree may have this one's.
			needed = slices.Concat(needed, sums[""])
		}
		for _, sum := range needed {
			w.kept[sum] = true
		}
		w.versions[name] = append(w.versions[name], s.version)
		if len(w.versions[name]) == w.last {
			w.full[name] = true
		}
		stays = stays || name == w.h.seriesOf(main.name)
	}
	if stays && !main.adapter {
		w.models = append(w.models, main.bytes)
		slices.Sort(w.models)
		w.models = w.models[max(len(w.models)-w.last, 0):]
	}
	return stays, entirely
}

// modelSize is a size that N of the models which stay have reached, or zero if fewer stay.
func (w *wholeWalk) modelSize() int64 {
	if len(w.models) < w.last {
		return 0
	}
	return w.models[0]
}

// keepUnreplaced keeps a tree's files, except the weights of series that have their N versions.
func (w *wholeWalk) keepUnreplaced(root trees.PageID) {
	if len(w.full) == 0 {
		w.keep(root)
		return
	}
	for series, sum := range w.largeFiles(root) {
		if !w.full[series] {
			w.kept[sum] = true
		}
	}
}

// largeFiles yields each large file of a tree with its series, which is "" unless it is weights.
func (w *wholeWalk) largeFiles(root trees.PageID) iter.Seq2[string, catalog.SHA256] {
	return func(yield func(string, catalog.SHA256) bool) {
		for d := range trees.NewForest(w.v, w.repo.ID).Differences(trees.PageID{}, root) {
			if w.ctx.Err() != nil || d.New.Kind == trees.Large && !yield(w.h.seriesOf(weights.WeightsSet(d.Path)), d.New.SHA256) {
				return
			}
		}
	}
}
