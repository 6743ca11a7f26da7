package retention

// This file reads from each commit which files its upload has named.

import (
	"iter"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

// role is what the versions of a file have in common: see roleOf.
type role struct {
	isResult bool
	series   []*series // one for each file that a single upload has had with this role
	set      *role     // the first to be met among the shards of its weights, or else itself
	roleState
}

// roleState is as of the commit that the walk has reached.
type roleState struct {
	written      uint64 // the Seq of the last commit to change such a file
	wasRewritten bool   // that was not the first
	wasResent    bool   // an upload has named it unchanged
}

// known is a path that some commit has had.
type known struct {
	*role
	path string
}

// version is a file of a commit.
type version struct {
	*known
	sum  catalog.SHA256
	size int64
	kind trees.EntryKind
	seq  uint64 // of the commit that wrote it
}

func (f version) isLarge() bool { return f.kind == trees.Large }

func (w *lastWalk) versionOf(name string, e trees.TreeEntry) version {
	hash := revisions.HashPath(name)
	k := w.paths[hash]
	if k == nil || k.path != name {
		k = &known{w.roleNamed(roleOf(name)), name}
		k.isResult, w.paths[hash] = resultName.MatchString(name), k
	}
	return version{k, e.SHA256, e.Size, e.Kind, e.Seq}
}

// upload is one commit, with the earlier ones that the catalog has recorded as its parts.
type upload struct {
	node     *node
	before   *upload // its previous part
	files    []version
	since    map[string]uint64 // by folder, the Seq of the oldest version that it has replaced there, which is zero for a new file
	declared bool              // all the files that it has named are known, which for a merge or under an earlier release they are not
	finished bool
}

// visit takes the next commit of a branch.
func (w *lastWalk) visit(n *node) {
	if w.ctx.Err() != nil {
		return
	}
	c, _ := revisions.CommitByID(w.v, w.repo.ID, n.id)
	n.root, n.seq = c.Root, c.Seq
	w.heads, w.seq, w.root, w.forest = n.heads, n.seq, n.root, trees.NewForest(w.v, w.repo.ID)
	var changed []version
	for d := range w.forest.Differences(n.parent.root, n.root) {
		switch {
		case !d.New.IsFile():
		case isAside(d.Path):
			w.addLog(n, w.versionOf(d.Path, d.New))
		default:
			changed = append(changed, w.versionOf(d.Path, d.New))
		}
	}
	u := &upload{node: n, files: append(changed, w.unchanged(c)...), since: replacedBy(changed), declared: c.Declared, finished: true}
	if c.Upload != 0 {
		open, _ := revisions.UnfinishedAt(w.v, w.repo.ID, c.ID)
		u.finished = !slices.ContainsFunc(open, revisions.Upload{ID: c.Upload}.Is)
		last := entry(w.parts, c.Upload)
		// A new upload that begins with the files which a dead one lacked ends that, but is no part of it.
		if *last != nil && (len(changed) == 0 || committing.MayBeLaterPart(c.Summary)) {
			u.before, u.declared = *last, c.Declared && (*last).declared
		}
		if u.finished {
			set(&w.trail, last, nil)
		} else {
			set(&w.trail, last, u)
		}
	}
	if len(changed) > 0 || u.before != nil {
		w.add(u)
	}
	for _, f := range u.files[len(changed):] {
		set(&w.trail, &f.wasResent, true)
	}
	for _, f := range changed {
		set(&w.trail, &f.roleState, roleState{c.Seq, f.wasRewritten || f.written != 0 && f.written != c.Seq, f.wasResent})
		if f.isLarge() && !f.isResult {
			set(&w.trail, entry(w.folders, folderOf(f.path)), c.Seq)
		}
	}
	if w.tagged[n.id] && w.latest != nil {
		w.countTagged(w.latest)
	}
}

// unchanged returns the files that a commit has named, and that its parent had already.
func (w *lastWalk) unchanged(c revisions.Commit) (files []version) {
	for _, hash := range c.Unchanged {
		if k := w.paths[hash]; k != nil && !isAside(k.path) {
			if e := w.forest.Stat(c.Root, k.path); e.IsFile() {
				files = append(files, w.versionOf(k.path, e))
			}
		}
	}
	return files
}

// replacedBy returns upload.since for the files that a commit has changed. In a folder with large ones, only those matter.
func replacedBy(changed []version) map[string]uint64 {
	large, regular := map[string]uint64{}, map[string]uint64{}
	for _, f := range changed {
		switch {
		case f.isResult && f.isLarge():
		case f.isLarge():
			lower(large, folderOf(f.path), f.written)
		default:
			lower(regular, folderOf(f.path), f.written)
		}
	}
	maps.Copy(regular, large)
	return regular
}

func lower(m map[string]uint64, key string, to uint64) {
	if old, has := m[key]; !has || to < old {
		m[key] = to
	}
}

// joined returns the files and the upload.since of all of an upload's parts.
func (u *upload) joined() (files []version, since map[string]uint64) {
	since, seen := map[string]uint64{}, map[*known]bool{}
	for part := u; part != nil; part = part.before {
		for _, f := range part.files {
			if !seen[f.known] {
				files, seen[f.known] = append(files, f), true
			}
		}
		for _, folder := range slices.Sorted(maps.Keys(part.since)) {
			lower(since, folder, part.since[folder])
		}
	}
	return files, since
}

// leftOutBy returns the large files, other than results, that may belong with an upload although it did not name them. They lie in its
// folders and are newer than since. For an upload that is not declared, they are all in its commit but those of its other steps.
// It looks at no more than limit entries at a time, and then takes the rest for w.unlisted.
func (w *lastWalk) leftOutBy(u *upload, named []version, since map[string]uint64, limit int) (others []version) {
	var paths map[string]bool
	search := func(entries iter.Seq[trees.TreeEntry], matters func(trees.TreeEntry) bool) {
		if paths == nil {
			paths = pathsOf(named)
		}
		room := limit
		for e := range entries {
			room--
			if room < 0 {
				others = append(others, w.unlisted)
				return
			}
			if e.Kind == trees.Large && !paths[e.Name] && !isAside(e.Name) && !resultName.MatchString(e.Name) && matters(e) {
				others = append(others, w.versionOf(e.Name, e))
			}
		}
	}
	if !u.declared {
		roles := map[*role]bool{}
		for _, f := range named {
			roles[f.role] = true
		}
		search(func(yield func(trees.TreeEntry) bool) { w.forest.Walk(u.node.root, "", "", true, yield) },
			func(e trees.TreeEntry) bool { return !roles[w.versionOf(e.Name, e).role] })
		return others
	}
	for _, folder := range slices.Sorted(maps.Keys(since)) {
		if last := w.folders[folder]; last != nil && *last > since[folder] {
			search(entriesIn(w.forest, u.node.root, folder), func(e trees.TreeEntry) bool { return e.Seq > since[folder] })
		}
	}
	return others
}

func pathsOf(files []version) map[string]bool {
	paths := make(map[string]bool, len(files))
	for _, f := range files {
		paths[f.path] = true
	}
	return paths
}

// inProportion is how many other files may be looked at for the sake of so many, so that a plan's cost grows with the history.
func inProportion(files int) int { return 8*files + 256 }
