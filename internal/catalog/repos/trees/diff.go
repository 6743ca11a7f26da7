package trees

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"granary/internal/catalog"
)

// Difference is one file as it is in two trees. The side that lacks it has kind NoEntry.
type Difference struct {
	Path     string
	Old, New TreeEntry
}

// SameFile reports whether two entries have the same contents. Git's id alone does not
// tell, since a large file has the same id as a regular file with the text of its pointer.
func SameFile(a, b TreeEntry) bool { return a.Oid == b.Oid && a.SHA256 == b.SHA256 }

// Differences yields all the files that differ between two trees, in git's order.
// It reads only the pages that the two do not share.
func (f *Forest) Differences(from, to PageID) iter.Seq[Difference] {
	return func(yield func(Difference) bool) { f.compare("", from, to, yield) }
}

// Diff lists the Differences, but stops as soon as they are TooManyToCommit.
func (f *Forest) Diff(from, to PageID) (out []Difference) {
	for d := range f.Differences(from, to) {
		out = append(out, d)
		if TooManyToCommit(f.v, out) {
			break
		}
	}
	return out
}

// TooManyToCommit reports whether there are more differences than one commit may change.
func TooManyToCommit(v *catalog.View, diffs []Difference) bool {
	return overMaxChanges(v, diffs, func(d Difference) string { return d.Path })
}

// compare yields the differences between two versions of the folder at prefix, and reports whether it reached the end.
func (f *Forest) compare(prefix string, from, to PageID, yield func(Difference) bool) bool {
	before, after := f.leaves(nil, from), f.leaves(nil, to)
	f.v.Charge(catalog.GlancePrice * (len(before) + len(after)))
	old, now := f.entriesOnlyIn(before, after), f.entriesOnlyIn(after, before)
	both := maps.Clone(old)
	maps.Copy(both, now)
	for _, name := range slices.Sorted(maps.Keys(both)) {
		switch a, b := old[name], now[name]; {
		case a.Page == b.Page && SameFile(a, b):
		case both[name].Kind == Folder:
			if !f.compare(prefix+name, a.Page, b.Page, yield) {
				return false
			}
		case !yield(Difference{prefix + name, a, b}):
			return false
		}
	}
	return true
}

// entriesOnlyIn returns, by name, the entries of those of these pages that are not among the others.
func (f *Forest) entriesOnlyIn(these, others []PageID) map[string]TreeEntry {
	shared, out := map[PageID]bool{}, map[string]TreeEntry{}
	for _, id := range others {
		shared[id] = true
	}
	for _, id := range these {
		if !shared[id] {
			for _, e := range f.Page(id).Entries {
				// Entries are charged for too, since a page that many folders share is charged as a read only once.
				f.v.Charge(2 * catalog.GlancePrice)
				out[e.Name] = e
			}
		}
	}
	return out
}

// Clashes lists the files of the differences that a tree has no place for, even once it has lost those that they delete.
// It has a folder at such a path, or a file in place of one of the path's folders.
func (f *Forest) Clashes(diffs []Difference, root PageID) (paths []string) {
	deleted := map[string]bool{}
	for _, d := range diffs {
		deleted[d.Path] = !d.New.IsFile()
	}
	stays := func(e TreeEntry) bool { return e.IsFile() && !deleted[e.Name] }
	for _, d := range diffs {
		if !d.New.IsFile() {
			continue
		}
		// Find the path's entry, or else that of the nearest folder around it.
		path, e := d.Path, f.Stat(root, d.Path)
		for e.Kind == NoEntry && strings.Contains(path, "/") {
			path = path[:strings.LastIndexByte(path, '/')]
			e = f.Stat(root, path)
		}
		if path != d.Path && stays(e) ||
			path == d.Path && e.Kind == Folder && !f.Walk(e.Page, path+"/", "", true, func(e TreeEntry) bool { return !stays(e) }) {
			paths = append(paths, d.Path)
		}
	}
	return paths
}
