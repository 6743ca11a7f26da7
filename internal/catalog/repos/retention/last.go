package retention

// This file decides what `--last N` keeps: the branch as it stood after each upload, until N later checkpoints are known to be whole.
//
// `granary push` says which commits are whole, and whole.go has the rule for those. Other clients do not say where a checkpoint
// ends, and a job that keeps dying can leave the very commits of a healthy one. So for them only two things count as a later checkpoint:
//
//   - A commit that a tag holds. The user has said that it is whole. See taggedSeries for when two tags are two checkpoints.
//   - One upload that writes the same files as the earlier checkpoint can have written, in however many pieces. If that checkpoint
//     was whole, so is this one, unless the job now has more files and sends them separately. So such uploads no longer count once
//     the branch has had a checkpoint in pieces. They count again after the next tag.

import (
	"crypto/sha256"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// Doubt says that a branch keeps uploads beyond its last N, because too few later ones are known to be whole checkpoints.
type Doubt struct {
	Branch  string
	Uploads int
	// InPieces says that the job sends a checkpoint in several uploads, or seems to. Otherwise its uploads differ in their files.
	InPieces bool
}

// stretch is the commits that a branch does not share with the branches before it, the oldest first.
type stretch struct {
	branch  string
	commits []gitobj.Oid
}

// lastWalk applies Rule.Last to some branches. It reads each commit once, however many of them have it.
type lastWalk struct {
	*Planner
	last    int
	tagged  map[gitobj.Oid]bool
	forks   map[gitobj.Oid][]stretch // by the commit that they follow
	inPlace map[string]bool          // the roles of files that have been overwritten, so that no number in their paths is a step
	fixed   map[string]bool          // the paths of those files
	shapes  map[span]shape
	purged  map[span]bool
}

// keepLast keeps what each of the branches needs under Rule.Last.
func (p *Planner) keepLast(last int, branches []revisions.Ref, tagged map[gitobj.Oid]bool) {
	w := lastWalk{p, last, tagged, map[gitobj.Oid][]stretch{}, map[string]bool{}, map[string]bool{}, map[span]shape{}, map[span]bool{}}
	seen := map[gitobj.Oid]bool{{}: true}
	for _, ref := range branches {
		_, name := refname.Split(ref.Name)
		s, id := stretch{branch: name}, ref.Commit
		for ; !seen[id]; id = p.parents[id] {
			s.commits, seen[id] = append(s.commits, id), true
		}
		slices.Reverse(s.commits)
		w.forks[id] = append(w.forks[id], s)
	}
	w.fork(gitobj.Oid{}, &history{large: map[catalog.SHA256]presence{}, weights: map[string]weightsSet{}, overwritten: map[string]bool{}})
}

// fork goes through the stretches that follow a commit, whose history is h.
func (w lastWalk) fork(after gitobj.Oid, h *history) {
	for _, s := range w.forks[after] {
		own := h.clone()
		for _, id := range s.commits {
			if w.ctx.Err() != nil {
				return
			}
			c, _ := revisions.CommitByID(w.v, w.repo.ID, id)
			changes, oldLogs := w.changes(span{own.root, c.Root})
			w.noteOverwrites(changes)
			own.add(c, changes, oldLogs, w.tagged[id])
			w.fork(id, own)
		}
		w.judge(s.branch, own)
	}
}

// changes lists the differences of a span, except in files that are aside. Of those, it lists the large ones that the span replaces or deletes.
func (w lastWalk) changes(s span) (out []trees.Difference, oldLogs []catalog.SHA256) {
	for d := range trees.NewForest(w.v, w.repo.ID).Differences(s.from, s.to) {
		if !isAside(d.Path) {
			out = append(out, d)
		} else if d.Old.Kind == trees.Large {
			oldLogs = append(oldLogs, d.Old.SHA256)
		}
	}
	return out, oldLogs
}

func (w lastWalk) noteOverwrites(changes []trees.Difference) {
	for _, d := range changes {
		if !d.Old.IsFile() || !d.New.IsFile() || w.fixed[d.Path] {
			continue
		}
		role, hasStep := roleOf(d.Path)
		if !hasStep && !w.inPlace[role] {
			w.inPlace[role] = true
			clear(w.shapes)
		}
		w.fixed[d.Path] = !hasStep
	}
}

// roleOf is the path itself if the job overwrites such files.
func (w lastWalk) roleOf(name string) string {
	if !w.fixed[name] {
		if role, _ := roleOf(name); !w.inPlace[role] {
			return role
		}
	}
	return name
}

// shape describes the files that a span writes.
type shape struct {
	roles    catalog.SHA256 // equal for two checkpoints of the same files
	contents catalog.SHA256 // equal if their large files are
	files    int
	bytes    int64   // of the large files
	step     []int   // that its weights are named after
	sizes    []int64 // see sizesOf
}

func (w lastWalk) shapeOf(s span) shape {
	out, known := w.shapes[s]
	if known {
		return out
	}
	var roles []string
	var large []trees.Difference
	contents := sha256.New()
	changes, _ := w.changes(s)
	for _, d := range changes {
		if !d.New.IsFile() {
			continue
		}
		roles = append(roles, w.roleOf(d.Path))
		if d.New.Kind == trees.Large {
			large, out.bytes = append(large, d), out.bytes+d.New.Size
			contents.Write(d.New.SHA256[:])
		}
	}
	slices.Sort(roles)
	out.files = len(roles)
	out.roles, out.contents = sha256.Sum256(catalog.Marshal(roles)), catalog.SHA256(contents.Sum(nil))
	_, out.step = largestOf(large)
	out.sizes = sizesOf(large)
	w.shapes[s] = out
	return out
}

// sizesOf lists the sizes of some large files, the largest first. It leaves out those under a hundredth of that one, such as
// plots, whose sizes vary.
func sizesOf(large []trees.Difference) (sizes []int64) {
	largest, _ := largestOf(large)
	for _, d := range large {
		if d.New.Size >= largest/100 {
			sizes = append(sizes, d.New.Size)
		}
	}
	slices.Sort(sizes)
	slices.Reverse(sizes)
	return sizes
}

// isCutShort reports whether a shape lacks a tenth of an earlier one, or of one of its files. A full disk can do that.
func (s shape) isCutShort(earlier shape) bool {
	n := len(earlier.sizes)
	return !isMostOf(s.bytes, earlier.bytes) || len(s.sizes) < n || !slices.EqualFunc(s.sizes[:n], earlier.sizes, isMostOf)
}

// checkpoint is the files of a shape, and the size of the branch once it had them.
type checkpoint struct {
	shape
	tree treeSize
}

// isAsLarge compares the sizes of two checkpoints. That of a pickle or of a compressed file varies a little.
func isAsLarge(bytes, other int64) bool { return bytes >= other-other/100 }

// isMostOf reports whether some bytes are at least nine tenths of others.
func isMostOf(bytes, other int64) bool { return bytes >= other-other/10 }

// replaces reports whether a checkpoint takes the place of an earlier one that has the same roles.
func (c checkpoint) replaces(earlier checkpoint, hasSteps bool) bool {
	if c.isCutShort(earlier.shape) {
		return false
	}
	if hasSteps && earlier.step != nil {
		return slices.Compare(c.step, earlier.step) > 0 && isAsLarge(c.bytes, earlier.bytes)
	}
	// A checkpoint also has the files that it did not need to write, and a deletion may have taken those.
	return c.tree.deletions == earlier.tree.deletions || c.tree.files >= earlier.tree.files && isAsLarge(c.tree.bytes, earlier.tree.bytes)
}

// successors is what is known to be whole after some point of a branch. Each checkpoint counts once, however often it came back.
type successors struct {
	last     int
	hasSteps bool // the branch's uploads are named after more than one step
	uploaded map[catalog.SHA256]bool
	byRoles  map[catalog.SHA256]*series
	roles    []catalog.SHA256 // its keys
}

// series is the checkpoints that have the same roles, the newest first.
type series struct {
	checkpoints []checkpoint
	fuller      int // how many uploads among or before them have had a few small files more
}

// mostCompared bounds the number of series, and of the checkpoints beyond N that an earlier one is compared with.
// Comparing with fewer can only keep more.
const mostCompared = 200

func (s *successors) add(c checkpoint) {
	if s.byRoles[c.roles] == nil && len(s.byRoles) < mostCompared {
		s.byRoles[c.roles], s.roles = &series{}, append(s.roles, c.roles)
	}
	if same := s.byRoles[c.roles]; same != nil {
		same.checkpoints, s.uploaded[c.contents] = append(same.checkpoints, c), true
	}
}

// doubtLesser takes an upload that stays. Later ones with fewer files may have died before they sent the rest, so they do not count
// against what came before it. If only small files are missing, it counts in their place.
func (s *successors) doubtLesser(kept shape) {
	for _, roles := range s.roles {
		later := s.byRoles[roles]
		if len(later.checkpoints) == 0 {
			continue
		}
		switch c := later.checkpoints[0]; {
		case c.files >= kept.files:
		case isAsLarge(c.bytes, kept.bytes):
			later.fuller++
			later.checkpoints = later.checkpoints[:min(len(later.checkpoints), later.fuller)]
		default:
			*later = series{}
		}
	}
}

// replace reports whether N of them take the place of an earlier checkpoint.
func (s *successors) replace(earlier checkpoint) bool {
	same := s.byRoles[earlier.roles]
	if same == nil {
		return false
	}
	later, n := same.checkpoints, 0
	for i, c := range slices.Backward(later) {
		if n >= s.last || len(later)-i-mostCompared > s.last {
			break
		}
		if c.replaces(earlier, s.hasSteps) {
			n++
		}
	}
	return n >= s.last
}

// judge goes back through a branch's uploads, and keeps those that N later checkpoints have not replaced. Only those that stay count
// against earlier ones, so the answer is the same after the others have been purged.
func (w lastWalk) judge(branch string, h *history) {
	later := successors{w.last, h.hasSteps(), map[catalog.SHA256]bool{}, map[catalog.SHA256]*series{}, nil}
	tags := taggedSeries{last: w.last, seen: map[catalog.SHA256]bool{}}
	inPieces, doubt, newer := h.inPieces(), Doubt{Branch: branch}, 0
	first := slices.IndexFunc(h.uploads, func(u upload) bool { return u.fresh > 0 })
	wholes := w.wholeWalk(h)
	var mostLost int64
	for _, u := range h.uploads {
		mostLost = max(mostLost, u.lost)
	}
	for i, u := range slices.Backward(h.uploads) {
		if tags.replace(mostLost) || w.ctx.Err() != nil {
			break
		}
		isReplaced := tags.replace(h.mostLostOfPieces(i))
		if u.tagged {
			tags.add(u, w.shapeOf(u.own).contents)
		}
		keep := wholes.keepUnreplaced
		if u.whole != nil && !isReplaced {
			if stays, entirely := wholes.take(u); !stays {
				continue
			} else if entirely {
				keep = w.keep
			}
		} else if isReplaced || !u.endless && len(later.byRoles) > 0 && later.replace(checkpoint{w.shapeOf(u.pieces), u.tree}) {
			continue
		}
		for _, root := range u.roots {
			keep(root)
		}
		for _, log := range u.logs {
			w.kept[log] = true
		}
		if u.fresh == 0 {
			continue
		}
		// The first upload is not worth a word: it nearly always has a file that never changes.
		newer++
		if newer > w.last && u.lost > 0 && !u.tagged && u.whole == nil && (i > first || inPieces[i]) {
			doubt.Uploads++
			doubt.InPieces = doubt.InPieces || inPieces[i] || u.open
		}
		own := w.shapeOf(u.own)
		later.doubtLesser(own)
		if !inPieces[i] && !u.open && !later.uploaded[own.contents] && !w.hasPurged(u.own) {
			later.add(checkpoint{own, u.tree})
		}
	}
	if doubt.Uploads > 0 {
		w.doubts[branch] = doubt
	}
}

// hasPurged reports whether one of the large files that a span writes has been purged.
func (w lastWalk) hasPurged(s span) bool {
	purged, known := w.purged[s]
	if !known {
		changes, _ := w.changes(s)
		purged = slices.ContainsFunc(changes, func(d trees.Difference) bool {
			return d.New.Kind == trees.Large && !files.IsCommitted(w.v, w.repo.ID, d.New.SHA256)
		})
		w.purged[s] = purged
	}
	return purged
}

// Doubts lists, by name, the branches that keep more than Rule.Last asks for.
func (p *Planner) Doubts() (out []Doubt) {
	for _, branch := range slices.Sorted(maps.Keys(p.doubts)) {
		out = append(out, p.doubts[branch])
	}
	return out
}
