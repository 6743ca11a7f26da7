package repos

// This file divides a branch's history into pushes. lastpushes.go decides which of them a rule keeps.
//
// Nothing marks the commits of one upload, but an upload never replaces or deletes what it has added. So a push
// is a run of commits that ends when the next commit does that. Several uploads can be taken for one push, which only
// keeps more. A push can also be an upload that died half way, and nothing here tries to tell.

import (
	"cmp"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
)

// push is a run of commits, and the large files that they added.
type push struct {
	start     int      // the Depth of its first commit
	revisions []PageID // the trees at which a checkpoint may have been whole
	summary   string   // of the commit that made the last of those

	files   map[string]pushedFile // by path
	sizes   map[catalog.SHA256]int64
	largest int64
	bytes   int64 // of all its files
	lost    int64 // of those that have left the branch since
	peak    int64 // the most that the branch's large files came to after one of its commits

	precedesDeletion bool // a large file's path has been deleted since it began
}

type pushedFile struct {
	path    string
	sum     catalog.SHA256
	size    int64
	use     *pathUse
	removed bool // it has been purged
}

// pathUse is what a branch's whole history has done with a path.
type pathUse struct {
	since    int // the Depth of the first commit that had a large file there
	versions int
	present  bool
}

// isInPlace reports whether the path is one that the job overwrites, and has not given up.
func (f pushedFile) isInPlace() bool { return f.use.present && f.use.versions > 1 }

func (p *push) sortedFiles() (all []pushedFile) {
	for _, path := range slices.Sorted(maps.Keys(p.files)) {
		all = append(all, p.files[path])
	}
	return all
}

// isSubstantial tells a checkpoint's worth of bytes from a log's. A log that is rewritten in the middle of an
// upload must not end the push, nor may it make a push of old weights look like a new checkpoint.
func (p *push) isSubstantial(bytes int64) bool { return 10*bytes >= p.largest }

// pushFinder is given the commits of one branch, from the oldest on.
type pushFinder struct {
	v      *catalog.View
	repo   catalog.RepoID
	pushes []*push
	copies map[catalog.SHA256]int // how many paths have each file now
	uses   map[string]*pathUse
	bytes  int64 // of the branch's large files now
}

func newPushFinder(v *catalog.View, repo catalog.RepoID) *pushFinder {
	return &pushFinder{v: v, repo: repo, copies: map[catalog.SHA256]int{}, uses: map[string]*pathUse{}}
}

// add takes the next commit, and what it did to large files.
func (h *pushFinder) add(c Commit, changed largeChanges) {
	for _, e := range changed.added {
		h.copies[e.SHA256]++
		h.bytes += e.Size
	}
	p := h.current(c)
	lostBefore := p.lost
	for _, e := range changed.removed {
		h.copies[e.SHA256]--
		h.bytes -= e.Size
		h.uses[e.Name].present = false
		if h.copies[e.SHA256] == 0 { // Otherwise it has only been renamed.
			p.lost += p.sizes[e.SHA256]
		}
	}
	onlyAdds := p.lost == lostBefore
	if !onlyAdds && p.isSubstantial(p.lost) {
		p = h.begin(c)
	}
	for _, e := range changed.added {
		h.addFile(p, c, e)
	}
	if slices.ContainsFunc(changed.removed, func(e TreeEntry) bool { return !h.uses[e.Name].present }) {
		for i := len(h.pushes) - 1; i >= 0 && !h.pushes[i].precedesDeletion; i-- {
			h.pushes[i].precedesDeletion = true
		}
	}
	if len(changed.added) == 0 {
		return
	}
	p.peak = max(p.peak, h.bytes)
	if n := len(p.revisions); n > 0 && onlyAdds && continues(c.Summary, p.summary) {
		p.revisions = p.revisions[:n-1]
	}
	p.revisions, p.summary = append(p.revisions, c.Root), c.Summary
}

func (h *pushFinder) current(c Commit) *push {
	if len(h.pushes) == 0 {
		return h.begin(c)
	}
	return h.pushes[len(h.pushes)-1]
}

func (h *pushFinder) begin(c Commit) *push {
	p := &push{start: c.Depth, files: map[string]pushedFile{}, sizes: map[catalog.SHA256]int64{}}
	h.pushes = append(h.pushes, p)
	return p
}

func (h *pushFinder) addFile(p *push, c Commit, e TreeEntry) {
	use := cmp.Or(h.uses[e.Name], &pathUse{since: c.Depth})
	h.uses[e.Name], use.present = use, true
	if _, renamed := p.sizes[e.SHA256]; renamed {
		return
	}
	use.versions++
	p.files[e.Name] = pushedFile{e.Name, e.SHA256, e.Size, use, !files.IsCommitted(h.v, h.repo, e.SHA256)}
	p.sizes[e.SHA256] = e.Size
	p.largest = max(p.largest, e.Size)
	p.bytes += e.Size
}

// continues reports whether a commit says that it goes on with the upload of the one before, which was therefore not whole.
func continues(summary, before string) bool {
	return partSuffix.MatchString(summary) && partSuffix.ReplaceAllString(summary, "") == partSuffix.ReplaceAllString(before, "")
}

// largeChanges lists the large files that only the older of two trees has, and those that only the newer has.
// Each Name is a whole path.
type largeChanges struct{ removed, added []TreeEntry }

// compare adds the differences between two folders. Unlike forest.diff it is never cut off, since a squash
// or the deletion of a folder can change any number of files.
func (out *largeChanges) compare(f *forest, prefix string, from, to PageID) {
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
		}
	}
}
