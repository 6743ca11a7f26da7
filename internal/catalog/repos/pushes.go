package repos

// This file divides a branch's history into pushes. lastpushes.go decides which of them a rule keeps.
//
// Nothing marks the commits of one upload, but an upload never replaces or deletes what it has added. So a push
// is a run of commits that ends when the next commit does that. Several uploads can be taken for one push, and a push can
// be an upload that died half way.
//
// Several dying uploads in one run can look like a whole checkpoint. So the history is also read a second way, in which
// each commit is a push of its own, together with the parts that the stock client has numbered. Whatever either reading keeps stays.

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
	path     string
	sum      catalog.SHA256
	size     int64
	use      *pathUse
	removed  bool // it has been purged
	borrowed bool // another push added it, so it replaces nothing as part of this one
}

// pathUse is what a branch's whole history has done with a path.
type pathUse struct {
	since    int // the Depth of the first commit that had a large file there
	versions int
	present  bool
}

// isInPlace reports whether the path is one that the job overwrites, and has not given up.
func (f pushedFile) isInPlace() bool { return f.use.present && f.use.versions > 1 }

func newPush(c Commit) *push {
	return &push{start: c.Depth, files: map[string]pushedFile{}, sizes: map[catalog.SHA256]int64{}}
}

func (p *push) add(f pushedFile) {
	p.files[f.path] = f
	p.sizes[f.sum] = f.size
	p.largest = max(p.largest, f.size)
	p.bytes += f.size
}

func (p *push) hasPath(name string) bool {
	_, has := p.files[name]
	return has
}

func (p *push) sortedFiles() (all []pushedFile) {
	for _, name := range slices.Sorted(maps.Keys(p.files)) {
		all = append(all, p.files[name])
	}
	return all
}

// isSubstantial tells a checkpoint's worth of bytes from a log's. A log that is rewritten in the middle of an
// upload must not end the push, nor may it make a push of old weights look like a new checkpoint.
func (p *push) isSubstantial(bytes int64) bool { return 10*bytes >= p.largest }

// pushFinder is given the commits of one branch, from the oldest on.
type pushFinder struct {
	v          *catalog.View
	repo       catalog.RepoID
	runs       []*push                // the first reading
	singles    []*push                // the second
	lastSingle map[string]*push       // by the summary of its first commit
	regular    []pushedFile           // every regular file that was added in a folder
	copies     map[catalog.SHA256]int // how many paths have each file now
	uses       map[string]*pathUse
	bytes      int64 // of the branch's large files now
}

func newPushFinder(v *catalog.View, repo catalog.RepoID) *pushFinder {
	return &pushFinder{v: v, repo: repo, copies: map[catalog.SHA256]int{}, uses: map[string]*pathUse{}, lastSingle: map[string]*push{}}
}

// add takes the next commit, and what it did to large files.
func (h *pushFinder) add(c Commit, changed fileChanges) {
	fresh := slices.DeleteFunc(slices.Clone(changed.added), func(e TreeEntry) bool { return h.copies[e.SHA256] > 0 })
	h.addToRun(c, changed)
	h.addToSingle(c, fresh)
	if slices.ContainsFunc(changed.removed, func(e TreeEntry) bool { return !h.uses[e.Name].present }) {
		markDeletion(h.runs)
		markDeletion(h.singles)
	}
	for _, e := range changed.regular {
		// Its size is left out, since it says nothing about whether the checkpoint is whole.
		h.regular = append(h.regular, pushedFile{path: e.Name, use: &pathUse{since: c.Depth}})
	}
}

func markDeletion(pushes []*push) {
	for i := len(pushes) - 1; i >= 0 && !pushes[i].precedesDeletion; i-- {
		pushes[i].precedesDeletion = true
	}
}

// readings returns the pushes of both readings, the oldest first. It is called once, after the last commit.
func (h *pushFinder) readings() [][]*push {
	ofRuns, ofSingles := ownersAmong(h.runs), ownersAmong(h.singles)
	singles := slices.DeleteFunc(h.singles, func(p *push) bool { return p.isLog() || p.isPiece(ofRuns, ofSingles) })
	ofRuns.adopt(h.regular)
	ofSingles.adopt(h.regular)
	borrowSmall(h.runs)
	return [][]*push{h.runs, singles}
}

// isLog reports whether the push is at most one file, and a small one for its branch. It would keep the old weights that stood beside it.
func (p *push) isLog() bool { return len(p.files) < 2 && 10*p.bytes <= p.peak }

// isPiece reports whether a single commit filled only a part of a step's folder, and so was plainly no whole checkpoint.
func (p *push) isPiece(ofRuns, ofSingles folderOwners) bool {
	for _, f := range p.sortedFiles() {
		if step := ofRuns.around(f.path); step != "" && ofSingles[step] != p && p.isSubstantial(f.size) {
			return true
		}
	}
	return false
}

// addToSingle takes the large files of a commit that the branch did not have under any name.
func (h *pushFinder) addToSingle(c Commit, fresh []TreeEntry) {
	topic := partSuffix.ReplaceAllString(c.Summary, "")
	p := h.lastSingle[topic]
	if p == nil || topic == c.Summary || slices.ContainsFunc(fresh, func(e TreeEntry) bool { return p.hasPath(e.Name) }) {
		p = newPush(c)
		h.singles, h.lastSingle[topic] = append(h.singles, p), p
	}
	for _, e := range fresh {
		p.add(h.describe(e))
		p.revisions, p.peak = []PageID{c.Root}, h.bytes
	}
}

func (h *pushFinder) describe(e TreeEntry) pushedFile {
	return pushedFile{path: e.Name, sum: e.SHA256, size: e.Size, use: h.uses[e.Name], removed: !files.IsCommitted(h.v, h.repo, e.SHA256)}
}

func (h *pushFinder) addToRun(c Commit, changed fileChanges) {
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
	if len(h.runs) == 0 {
		return h.begin(c)
	}
	return h.runs[len(h.runs)-1]
}

func (h *pushFinder) begin(c Commit) *push {
	p := newPush(c)
	h.runs = append(h.runs, p)
	return p
}

func (h *pushFinder) addFile(p *push, c Commit, e TreeEntry) {
	use := cmp.Or(h.uses[e.Name], &pathUse{since: c.Depth})
	h.uses[e.Name], use.present = use, true
	if _, renamed := p.sizes[e.SHA256]; renamed {
		return
	}
	use.versions++
	p.add(h.describe(e))
}

// continues reports whether a commit says that it goes on with the upload of the one before, which was therefore not whole.
func continues(summary, before string) bool {
	return partSuffix.MatchString(summary) && partSuffix.ReplaceAllString(summary, "") == partSuffix.ReplaceAllString(before, "")
}
