package repos

import (
	"maps"
	"slices"
)

// fileChanges lists the large files that only the older of two trees has, and those that only the newer has.
// Each Name is a whole path.
type fileChanges struct {
	removed, added []TreeEntry
	regular        []TreeEntry // the other files at new paths, except at the top level
}

// compare adds the differences between two folders. Unlike forest.diff it is never cut off, since a squash
// or the deletion of a folder can change any number of files.
func (out *fileChanges) compare(f *forest, prefix string, from, to PageID) {
	before, after := f.leaves(nil, from), f.leaves(nil, to)
	old, now := f.entriesOnlyIn(before, after), f.entriesOnlyIn(after, before)
	both := maps.Clone(old)
	maps.Copy(both, now)
	for _, name := range slices.Sorted(maps.Keys(both)) {
		a, b := old[name], now[name]
		if a.Page == b.Page && sameFile(a, b) {
			continue
		}
		if both[name].Kind == Folder {
			out.compare(f, prefix+name, a.Page, b.Page)
		}
		a.Name, b.Name = prefix+name, prefix+name
		if a.Kind == Large {
			out.removed = append(out.removed, a)
		}
		if b.Kind == Large {
			out.added = append(out.added, b)
		} else if _, existed := old[name]; !existed && b.IsFile() && prefix != "" {
			out.regular = append(out.regular, b)
		}
	}
}
