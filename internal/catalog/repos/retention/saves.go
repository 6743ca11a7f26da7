package retention

// This file turns commits into saves, and paths into the series of one file's versions.

import (
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
)

// series is the versions of one file, which are those whose paths differ only in the step.
type series struct {
	id       int
	name     string // the path of its first version
	peers    string // is equal for large files that could be shards of one thing, since they have one place and one ending
	place    *place
	model    string // see modelOf
	isResult bool
	saves    int  // how many have sent it, on any branch
	inPlace  bool // it is large, names no step, and has been written again on some branch
	// These are as of the commit that the walk has reached.
	seriesState
	apart  apart
	shapes []*shape // those of which it is the newest series, and that may have saves to replace
}

type seriesState struct {
	last  version
	depth int // of the commit that wrote that, or zero if none has
	// previous and previousSize are the depth and size of the version before that, or zero.
	previous     int
	previousSize int64
}

// place has the last save to write a large file, other than a result, where one model has its files: see placeOf.
type place struct {
	shape  *shape
	depth  int    // at which it began
	before *place // the last one before it that had another shape
}

// version is a file that a commit has written.
type version struct {
	*series
	path string
	sum  catalog.SHA256
	size int64
	kind trees.EntryKind
	step uint64 // a hash of the step that its path names, or zero
}

func (f version) isLarge() bool { return f.kind == trees.Large }

// versionOf finds the series of a file that a commit has written.
func (w *lastWalk) versionOf(n *node, d trees.Difference) version {
	f := version{path: d.Path, sum: d.New.SHA256, size: d.New.Size, kind: d.New.Kind}
	f.series = w.series[d.Path]
	if f.series != nil {
		return f
	}
	key := d.Path
	name, hasStep := w.stepOf(d.Path)
	if hasStep {
		state := entry(w.steps, name.role)
		now, _ := state.after(name, n.depth, d.Old.IsFile())
		set(&w.trail, state, now)
		key, f.step = fmt.Sprint(name.role, leftOut, now.files), xxhash.Sum64String(fmt.Sprint(name.step))
	}
	f.series = w.series[key]
	if f.series == nil {
		f.series = &series{id: len(w.series), name: d.Path, peers: placeOf(name.role) + path.Ext(d.Path),
			place: entry(w.places, placeOf(name.role)),
			model: modelOf(d.Path, name.role), isResult: resultName.MatchString(d.Path)}
		w.series[key] = f.series
		if f.step == 0 {
			w.byPath[revisions.HashPath(d.Path)] = f.series
		}
	}
	return f
}

// write makes a version the last of its series.
func (w *lastWalk) write(n *node, f version) {
	now := f.seriesState
	if now.depth < n.depth && (w.open == nil || now.depth < w.open.first.depth) {
		now.previous, now.previousSize = now.depth, now.last.size
	}
	now.last, now.depth = f, n.depth
	set(&w.trail, &f.seriesState, now)
}

// upload is one commit, with the later ones that the stock client has numbered as its parts, or that copy one of its large
// files into a folder, as Trainer does beside its state.
type upload struct {
	first, last *node
	topic       string // its summary, without a part's number
	isBatch     bool   // more of it may have been meant to follow
	isPush      bool
	files       []version
	large       map[string]catalog.SHA256 // the large ones, by path
	unchanged   []revisions.PathHash
}

// visit takes the next commit of a branch.
func (w *lastWalk) visit(n *node) {
	if w.ctx.Err() != nil {
		return
	}
	c, _ := revisions.CommitByID(w.v, w.repo.ID, n.id)
	if n.parent.depth > 0 && 2*n.size < n.parent.size-1 {
		set(&w.trail, &w.untagged, nil) // Otherwise a tag on each of many short branches would go through the same list.
	}
	changes := w.changes(n)
	isPart := w.endUploadBefore(c, changes)
	var written []version
	changes = withoutRenaming(changes)
	for _, d := range changes {
		n.drops = n.drops || d.Old.Kind == trees.Large && !isAside(d.Path)
		if !d.New.IsFile() {
			continue
		}
		f := w.versionOf(n, d)
		if isAside(d.Path) {
			w.addLog(n, f)
			continue
		}
		if f.isLarge() && f.depth < n.depth {
			n.rewrites = max(n.rewrites, f.depth)
		}
		f.inPlace = f.inPlace || f.step == 0 && f.isLarge() && f.depth > 0
		w.write(n, f)
		written = append(written, f)
	}
	w.noteDeletions(n, changes, written)
	if len(written) > 0 {
		w.extendOrBegin(n, c, written, isPart)
	}
	if w.tagged[n.id] || !n.isPassedThrough() {
		w.endUpload()
	}
	if w.tagged[n.id] {
		w.countTagged(n)
	}
}

// noteDeletions takes the large files and the indexes that a commit has deleted, and that name no step. The saves since in such a
// file's place may rest on it, so later ones must bring it back. A commit that has written its peers has resharded it.
func (w *lastWalk) noteDeletions(n *node, changes []trees.Difference, written []version) {
	has := map[string]bool{}
	for _, f := range written {
		has[f.peers] = true
	}
	for _, d := range changes {
		s := w.series[d.Path]
		if s == nil || s.isResult || isAside(d.Path) || d.New.IsFile() || d.Old.Kind != trees.Large && !checkpoint.KindOf(d.Path).NamesShards() {
			continue
		}
		for last, room := s.place, mostShapes; last != nil && last.depth > s.depth && room > 0; last, room = last.before, room-1 {
			if last.shape.extra == nil {
				set(&w.trail, &last.shape.extra, s)
			}
		}
		if has[s.peers] && d.Old.Kind == trees.Large {
			n.rewrites, n.resharded = max(n.rewrites, s.depth), max(n.resharded, s.depth)
		}
	}
}

// withoutRenaming returns no changes for a commit that only moves files, since that saves nothing.
func withoutRenaming(changes []trees.Difference) []trees.Difference {
	deleted := map[catalog.SHA256]bool{}
	for _, d := range changes {
		if !d.New.IsFile() {
			deleted[d.Old.SHA256] = true
		}
	}
	isMoved := func(d trees.Difference) bool { return d.New.IsFile() && deleted[d.New.SHA256] }
	isSaved := func(d trees.Difference) bool { return d.New.IsFile() && !isMoved(d) && !isAside(d.Path) }
	if slices.ContainsFunc(changes, isMoved) && !slices.ContainsFunc(changes, isSaved) {
		return nil
	}
	return changes
}

// endUploadBefore ends the open upload, unless a commit is its next part, which it reports, or touches no large file but logs.
func (w *lastWalk) endUploadBefore(c revisions.Commit, changes []trees.Difference) (isPart bool) {
	if w.open == nil {
		return false
	}
	isPart = c.Summary != w.open.topic && committing.WithoutPart(c.Summary) == w.open.topic || w.open.isCopiedBy(changes)
	for _, d := range changes {
		if _, again := w.open.large[d.Path]; again || !isPart && !isAside(d.Path) && (d.Old.Kind == trees.Large || d.New.Kind == trees.Large || len(w.open.large) == 0) {
			w.endUpload()
			return false
		}
	}
	return isPart
}

// isCopiedBy reports whether a commit copies one of the upload's large files into a folder, and writes another beside it.
func (u *upload) isCopiedBy(changes []trees.Difference) bool {
	var copies, adds bool
	for _, d := range changes {
		_, original, _ := strings.Cut(d.Path, "/")
		if d.New.Kind == trees.Large && !isAside(d.Path) {
			isCopy := u.large[original] == d.New.SHA256
			copies, adds = copies || isCopy, adds || !isCopy
		}
	}
	return copies && adds
}

func (w *lastWalk) extendOrBegin(n *node, c revisions.Commit, written []version, isPart bool) {
	u := w.open
	if !isPart {
		u = &upload{first: n, topic: committing.WithoutPart(c.Summary), large: map[string]catalog.SHA256{}, unchanged: c.Unchanged, isPush: c.Whole}
	}
	n.began = u.first.depth
	u.last, u.files, u.isBatch = n, append(u.files, written...), isBatch(c.Summary, len(written))
	for _, f := range written {
		if f.isLarge() {
			u.large[f.path] = f.sum
		}
	}
	if w.open == nil {
		w.open = u
	} else if !isPart {
		w.add(u) // It may have come between two parts of the open one.
	}
}

func (w *lastWalk) endUpload() {
	if w.open != nil {
		w.add(w.open)
		w.open = nil
	}
}

// sentUnchanged returns those of the files that a push has sent unchanged which count as saved by it. Frozen ones are large
// files that have never changed. The others are regular files, and shards of weights of which the push has changed others.
// A trainer's state is never among them, since an unchanged one is left over from an earlier step.
func (w *lastWalk) sentUnchanged(u *upload) (frozen, others []version) {
	if len(u.unchanged) == 0 || len(u.large) == 0 {
		return nil, nil
	}
	changedSets := map[string]bool{}
	for _, f := range u.files {
		changedSets[checkpoint.ShardSet(f.path)] = true
	}
	for _, hash := range u.unchanged {
		switch s := w.byPath[hash]; {
		case s == nil || s.depth == 0 || checkpoint.ChangesAtEachStep(s.last.path):
		case !s.last.isLarge() || changedSets[checkpoint.ShardSet(s.last.path)]:
			others = append(others, s.last)
		case s.previous == 0:
			frozen = append(frozen, s.last)
		}
	}
	return frozen, others
}

// contentsOf is equal for two saves of the same step, or else of the same bytes. Regular files matter only if none is large.
func contentsOf(files []version) (sum uint64) {
	hasLarge, steps := slices.ContainsFunc(files, func(f version) bool { return f.isLarge() }), map[uint64]bool{}
	for _, f := range files {
		switch {
		case f.isLarge() != hasLarge:
		case f.step == 0:
			sum += binary.BigEndian.Uint64(f.sum[:])
		case !steps[f.step]:
			sum, steps[f.step] = sum+f.step, true
		}
	}
	return sum
}
