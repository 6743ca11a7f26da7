package retention

// This file decides which pushes `--last N` keeps: a push stays until each of its files has been replaced N times.
//
// Simply counting pushes would not do, because an upload that died half way looks like any other push. But such an upload never
// reaches the last file of its checkpoint. So a push that has replaced every file of a whole checkpoint is whole itself, and
// a job that dies again and again replaces nothing. Neither does a log, or a rename.
//
// Three special cases follow from that:
//
//   - Several uploads that die may each replace some files, and together replace all. So a push that has only a part of
//     an earlier one does not count against that one. If that one stays, it does not count against any before it either.
//   - A checkpoint that a later push brings back counts only once.
//   - A file that never changes looks just like one that a dying job never reaches. So it keeps the push that added it.

import (
	"cmp"
	"iter"
	"path"
	"slices"
	"strings"

	"granary/internal/catalog"
)

// mostCompared is how many later pushes, beyond N, each push is compared with. It bounds the work
// for a history in which little is ever replaced. Comparing with fewer can only keep more.
const mostCompared = 200

// lastPushes yields the pushes that stay, the newest first. Only pushes that stay count as replacements,
// so the answer is the same after the others have been purged.
func lastPushes(pushes []*push, last int) iter.Seq[*push] {
	return func(yield func(*push) bool) {
		var later []replacement
		counted := map[catalog.SHA256]bool{}
		for _, p := range slices.Backward(pushes) {
			all := p.sortedFiles()
			credible := slices.DeleteFunc(slices.Clone(later), func(r replacement) bool { return r.mayBeAttemptAt(p, all) })
			if p.isReplaced(last, all, credible) {
				continue
			}
			if !yield(p) {
				return
			}
			later = credible
			var distinct int64
			for _, f := range all {
				if !counted[f.sum] && !f.borrowed {
					distinct += f.size
					counted[f.sum] = true
				}
			}
			if !p.isSubstantial(distinct) {
				continue // A later push has brought the same checkpoint back, and it counts only once.
			}
			if len(later)-last < mostCompared {
				later = append(later, replacementOf(p))
			}
		}
	}
}

// isReplaced reports whether the later pushes have replaced each of this push's files, which are `all`, the given number of
// times. Overwrites are counted for each path by itself, whichever pushes made them. Files that have not been overwritten often
// enough must be replaced together, each time by a single push.
func (p *push) isReplaced(times int, all []pushedFile, later []replacement) bool {
	overwritten := map[string]int{}
	for _, r := range later {
		for _, f := range all {
			if r.paths[f.path] {
				overwritten[f.path]++
			}
		}
	}
	rest := slices.DeleteFunc(slices.Clone(all), func(f pushedFile) bool { return overwritten[f.path] >= times })
	if len(rest) == 0 && !p.precedesDeletion {
		return true
	}
	// If only logs and the like are left, they alone need successors. If weights are left, the whole push does.
	wanted := rest
	for _, f := range rest {
		if !p.isSubstantial(f.size) {
			continue
		}
		if f.isInPlace() {
			return false
		}
		wanted = all
	}
	for _, r := range later {
		if r.replaces(p, wanted) {
			times--
		}
		if times == 0 {
			return true
		}
	}
	return false
}

// replacement is a later push that stays, and so may count as replacing earlier ones. It has only the files that the push added
// itself, and that have not been purged.
type replacement struct {
	paths  map[string]bool
	newest []pushedFile // those at the newest paths come first
	peak   int64
}

func replacementOf(p *push) replacement {
	r := replacement{paths: map[string]bool{}, peak: p.peak}
	r.newest = slices.DeleteFunc(p.sortedFiles(), func(f pushedFile) bool { return f.removed || f.borrowed })
	slices.SortFunc(r.newest, func(a, b pushedFile) int { return cmp.Compare(b.use.since, a.use.since) })
	for _, f := range r.newest {
		r.paths[f.path] = true
	}
	return r
}

// mayBeAttemptAt reports whether this later push could be a failed upload of a checkpoint like the earlier push's, whose files
// are `all`. It could if it does not replace all those files, unless its weights show it to be something else: they are at
// other paths that are older than the earlier push, or those at other paths are larger than that whole push.
func (r replacement) mayBeAttemptAt(earlier *push, all []pushedFile) bool {
	var elsewhere int64
	for _, f := range r.newest {
		if earlier.hasPath(f.path) || !earlier.isSubstantial(f.size) {
			continue
		}
		elsewhere += f.size
		if f.use.since < earlier.start || elsewhere > earlier.bytes+earlier.slack() {
			return false
		}
	}
	return !r.replaces(earlier, all)
}

// slack is by how many bytes two checkpoints may differ and still be alike. The size of a pickle or a picture varies a little.
func (p *push) slack() int64 { return p.bytes / 100 }

// replaces reports whether this push has a successor for each of these files of an earlier push. A file at the same path is
// a successor. Where paths change, as with a folder for each step, the files at new paths must amount to as much as those
// that have no successor yet.
func (r replacement) replaces(earlier *push, these []pushedFile) bool {
	wanted, offered := map[string]amount{}, map[string]amount{}
	for _, f := range these {
		if !r.paths[f.path] {
			kind := earlier.kindOf(f)
			wanted[kind] = wanted[kind].with(f)
		}
	}
	slack := earlier.slack()
	// A checkpoint also includes the files that its push did not need to change, and a later deletion may have removed some of
	// those. So after a deletion, a push whose tree is smaller than the earlier one's does not replace it.
	if earlier.precedesDeletion && r.peak < earlier.peak-slack {
		return false
	}
	for _, f := range r.newest {
		if f.use.since < earlier.start || len(wanted) == 0 {
			break
		}
		if earlier.hasPath(f.path) {
			continue
		}
		kind := earlier.kindOf(f)
		offered[kind] = offered[kind].with(f)
		if offered[kind].covers(wanted[kind], slack) {
			delete(wanted, kind)
		}
	}
	return len(wanted) == 0
}

// kindOf sorts files into kinds, within which one can be another's successor. All substantial files are of one kind. Small files are
// of the same kind if their names are the same up to the first digit. So the next log replaces a log, but it does
// not replace the scheduler's state, which a dying upload never sent.
func (p *push) kindOf(f pushedFile) string {
	if p.isSubstantial(f.size) {
		return "/" // no file's name has a slash, so this cannot be a small file's kind
	}
	name := path.Base(f.path)
	if i := strings.IndexAny(name, "0123456789"); i >= 0 {
		return name[:i]
	}
	return name
}

// amount measures some files. Several half checkpoints can have as many files and bytes as a whole one, but they repeat
// the same few names. So an amount also counts the different names. names has the bare file names, and tails has each
// with the name of its folder.
type amount struct {
	files        int
	bytes        int64
	names, tails map[string]bool
}

func (a amount) with(f pushedFile) amount {
	if a.files == 0 {
		a.names, a.tails = map[string]bool{}, map[string]bool{}
	}
	a.files++
	a.bytes += f.size
	parts := strings.Split(f.path, "/")
	a.names[parts[len(parts)-1]] = true
	a.tails[strings.Join(parts[max(len(parts)-2, 0):], "/")] = true
	return a
}

// covers reports whether a is at least as much as b by every measure, allowing for slack bytes.
func (a amount) covers(b amount, slack int64) bool {
	return a.files >= b.files && a.bytes >= b.bytes-slack && len(a.names) >= len(b.names) && len(a.tails) >= len(b.tails)
}
