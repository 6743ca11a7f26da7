package repos

// This file holds the rule of `--last N`: a push stays until every large file in it has been replaced N times.
//
// Counting pushes would not do, because an upload that dies half way looks like any other. But it never gets as far as
// the last file of a checkpoint. So whatever has replaced all of a whole checkpoint is whole itself, and a job that dies
// again and again replaces nothing. Neither does a log, or a rename.
//
// An upload that dies may still replace some files, and several of them may replace all. So a push that is strictly less
// than an earlier one counts neither against that one nor, if that one stays, against those before it.
//
// A file that never changes looks just like one that a dying job never reaches. So it keeps the push that brought it.

import (
	"cmp"
	"iter"
	"path"
	"slices"
	"strings"

	"granary/internal/catalog"
)

// mostCompared bounds the work for a history in which little is ever replaced. Comparing a push with fewer only keeps more.
const mostCompared = 200

// lastPushes yields the pushes that stay, the newest first. Only those count as replacements, so the
// same ones stay when the others have been purged.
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

// isReplaced reports whether each of the push's files has been replaced so many times. Files that keep their paths may
// have been overwritten by different pushes. Otherwise it takes pushes that each replace them all.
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
	wanted := rest // If only logs and the like are left, they alone need successors.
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

// replacement is the files of a push that can still be read.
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

// mayBeAttemptAt reports whether this is strictly less than an earlier push with all these files: it
// leaves some of them without a successor, and has no weights that the earlier push has no match for.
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

// replaces reports whether these files of an earlier push all have successors. A file at the same path is one. Where paths
// change, as with a folder for each step, the files at new paths must amount to as much as those that are left over.
func (r replacement) replaces(earlier *push, these []pushedFile) bool {
	wanted, offered := map[string]amount{}, map[string]amount{}
	for _, f := range these {
		if !r.paths[f.path] {
			kind := earlier.kindOf(f)
			wanted[kind] = wanted[kind].with(f)
		}
	}
	slack := earlier.slack()
	// A checkpoint also consists of the files that its push did not have to change, and those may have been deleted.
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

// kindOf says which files can stand in for each other. All substantial ones can. Small ones
// must have the same name up to its first digit.
// So the next log replaces a log, but not the scheduler's state that a dying upload never sent.
func (p *push) kindOf(f pushedFile) string {
	if p.isSubstantial(f.size) {
		return "/" // No name has a slash.
	}
	name := path.Base(f.path)
	if i := strings.IndexAny(name, "0123456789"); i >= 0 {
		return name[:i]
	}
	return name
}

// amount measures some files. Several half checkpoints can have as many files and bytes as a whole one, but they repeat
// the same few names. So it also counts the different names, both alone and with the folder that they are in.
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

func (a amount) covers(b amount, slack int64) bool {
	return a.files >= b.files && a.bytes >= b.bytes-slack && len(a.names) >= len(b.names) && len(a.tails) >= len(b.tails)
}
