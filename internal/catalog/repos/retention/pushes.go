package retention

// This file divides a branch's history into pushes. A push is meant to be one upload of one checkpoint.
//
// The history does not say which commits belong to one upload. But an upload never replaces or deletes a file that it has added
// itself, so a run of commits ends when the next commit does that to a substantial part of the run's files. This is only a
// guess: one run may contain several uploads, and it may be an upload that died half way.
//
// In particular, several uploads that each died can look like one whole checkpoint if they fall in one run. So the commits are
// also grouped in a second way, into singles. A single is one commit, together with any later commits that the stock client has
// numbered as its parts. The rule is applied to both groupings, and whatever either keeps stays.

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

// fileChanges is what one commit did to the files that matter here. Each Name is a whole path.
type fileChanges struct {
	removed, added []trees.TreeEntry // large files; one that is overwritten is in both
	regular        []trees.TreeEntry // regular files at new paths, except at the top level
}

func changesBetween(f *trees.Forest, from, to trees.PageID) (out fileChanges) {
	for d := range f.Differences(from, to) {
		d.Old.Name, d.New.Name = d.Path, d.Path
		if d.Old.Kind == trees.Large {
			out.removed = append(out.removed, d.Old)
		}
		if d.New.Kind == trees.Large {
			out.added = append(out.added, d.New)
		} else if !d.Old.IsFile() && d.New.IsFile() && strings.Contains(d.Path, "/") {
			out.regular = append(out.regular, d.New)
		}
	}
	return out
}

// push is a group of commits, and the large files that they added.
type push struct {
	start     int            // the Depth of its first commit
	revisions []trees.PageID // the trees at which a checkpoint may have been whole
	summary   string         // of the commit that made the last of those trees

	files   map[string]pushedFile // by path
	sizes   map[catalog.SHA256]int64
	largest int64 // the size of its largest file
	bytes   int64 // of all its files
	lost    int64 // the size of those of its files that have since left the branch
	peak    int64 // the greatest total size of the branch's large files after any of its commits

	precedesDeletion bool // some large file has been deleted from the branch since this push began
}

type pushedFile struct {
	path     string
	sum      catalog.SHA256
	size     int64
	use      *pathUse
	removed  bool // it has been purged
	borrowed bool // an earlier push added it: see borrowSmall. It needs a successor, but is not one itself
}

// pathUse is what a branch's whole history has done with a path.
type pathUse struct {
	since    int  // the Depth of the first commit that had a large file there
	versions int  // how many files have been pushed there
	present  bool // the branch has a large file there now
}

// isInPlace reports whether the job saves new versions over the file's path: it has had several, and the branch still has one.
func (f pushedFile) isInPlace() bool { return f.use.present && f.use.versions > 1 }

func newPush(c revisions.Commit) *push {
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

// isSubstantial reports whether so many bytes could be weights, and not just a log: they are at least a tenth of the push's
// largest file. A log that is rewritten in the middle of an upload must not end the push, nor make a push of old weights
// look like a new checkpoint.
func (p *push) isSubstantial(bytes int64) bool { return 10*bytes >= p.largest }

// pushFinder groups the commits of one branch, which it is given from the oldest on.
type pushFinder struct {
	v          *catalog.View
	repo       catalog.RepoID
	runs       []*push                // the first grouping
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

// add takes the next commit, and what it did to the files.
func (h *pushFinder) add(c revisions.Commit, changed fileChanges) {
	fresh := slices.DeleteFunc(slices.Clone(changed.added), func(e trees.TreeEntry) bool { return h.copies[e.SHA256] > 0 })
	h.addToRun(c, changed)
	h.addToSingle(c, fresh)
	if slices.ContainsFunc(changed.removed, func(e trees.TreeEntry) bool { return !h.uses[e.Name].present }) {
		noteDeletion(h.runs)
		noteDeletion(h.singles)
	}
	for _, e := range changed.regular {
		// A regular file's size is left out, since it says nothing about whether the checkpoint is whole.
		h.regular = append(h.regular, pushedFile{path: e.Name, use: &pathUse{since: c.Depth}})
	}
}

// noteDeletion records in all the pushes so far that a large file's path has been deleted since they began.
func noteDeletion(pushes []*push) {
	for i := len(pushes) - 1; i >= 0 && !pushes[i].precedesDeletion; i-- {
		pushes[i].precedesDeletion = true
	}
}

// groupings returns the runs and the singles, each with the oldest first. It is called once, after the last commit.
// It leaves out the singles that plainly are no checkpoint, and gives the pushes their small files.
func (h *pushFinder) groupings() [][]*push {
	ofRuns, ofSingles := ownersAmong(h.runs), ownersAmong(h.singles)
	singles := slices.DeleteFunc(h.singles, func(p *push) bool { return p.isLog() || p.isFragment(ofRuns, ofSingles) })
	ofRuns.adopt(h.regular)
	ofSingles.adopt(h.regular)
	borrowSmall(h.runs)
	return [][]*push{h.runs, singles}
}

// isLog reports whether the push has at most one file, of at most a tenth of the branch's size.
// If it counted as a checkpoint, it would keep the old weights that were in the tree beside it.
func (p *push) isLog() bool { return len(p.files) < 2 && 10*p.bytes <= p.peak }

// isFragment reports whether a single put weights in a training step's folder that other singles also wrote to.
// It then filled only a part of that folder, and so was not a whole checkpoint.
func (p *push) isFragment(ofRuns, ofSingles folderOwners) bool {
	for _, f := range p.sortedFiles() {
		if step := ofRuns.around(f.path); step != "" && ofSingles[step] != p && p.isSubstantial(f.size) {
			return true
		}
	}
	return false
}

// addToSingle adds a commit to the single that it is a later part of, or else to a new one.
// fresh has those of its large files that the branch did not have under any name.
func (h *pushFinder) addToSingle(c revisions.Commit, fresh []trees.TreeEntry) {
	topic := committing.WithoutPart(c.Summary)
	p := h.lastSingle[topic]
	if p == nil || topic == c.Summary || slices.ContainsFunc(fresh, func(e trees.TreeEntry) bool { return p.hasPath(e.Name) }) {
		p = newPush(c)
		h.singles, h.lastSingle[topic] = append(h.singles, p), p
	}
	for _, e := range fresh {
		p.add(h.describe(e))
		p.revisions, p.peak = []trees.PageID{c.Root}, h.bytes
	}
}

func (h *pushFinder) describe(e trees.TreeEntry) pushedFile {
	return pushedFile{path: e.Name, sum: e.SHA256, size: e.Size, use: h.uses[e.Name], removed: !files.IsCommitted(h.v, h.repo, e.SHA256)}
}

// addToRun adds a commit to the current run, or begins a new run if the commit takes away a substantial part of the current one.
func (h *pushFinder) addToRun(c revisions.Commit, changed fileChanges) {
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
		if h.copies[e.SHA256] == 0 { // a file that is still at another path has only been renamed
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

func (h *pushFinder) current(c revisions.Commit) *push {
	if len(h.runs) == 0 {
		return h.begin(c)
	}
	return h.runs[len(h.runs)-1]
}

func (h *pushFinder) begin(c revisions.Commit) *push {
	p := newPush(c)
	h.runs = append(h.runs, p)
	return p
}

// addFile adds a file to a run, unless the run has it already under another name.
func (h *pushFinder) addFile(p *push, c revisions.Commit, e trees.TreeEntry) {
	use := cmp.Or(h.uses[e.Name], &pathUse{since: c.Depth})
	h.uses[e.Name], use.present = use, true
	if _, renamed := p.sizes[e.SHA256]; renamed {
		return
	}
	use.versions++
	p.add(h.describe(e))
}

// continues reports whether a commit's summary says that it is a later part of the same upload as the commit before.
// If so, the earlier commit was not a whole checkpoint.
func continues(summary, before string) bool {
	topic := committing.WithoutPart(summary)
	return topic != summary && topic == committing.WithoutPart(before)
}
