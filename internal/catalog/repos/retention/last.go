package retention

// This file has the rule of `--last N`: an upload keeps its whole commit until N later checkpoints have each named all its files.
//
// A checkpoint is what a client has declared: one finished upload, with all the files that it named, changed or not. Two files
// are the same if their paths differ only in a named step. Checkpoints with equal large files count once.
//
// Everything else can only keep more. A checkpoint that is not whole does not count: see complete.go. If other large files have
// come into an upload's folders since the versions that it replaced, later checkpoints must name those too. A tag names them.
// And an upload that stays keeps the next one too, if that has replaced none of its large files. So it does with those after that,
// until some large file comes round again, since they may be the other ranks of its step. Uploads that took turns stay if one
// has then missed its turn: see turns.go.

import (
	"maps"
	"math"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
)

// save is what remains of an upload once it has been counted.
type save struct {
	node   *node
	shape  *shape
	before *save // the one before it with the same shape
	// replacedOn is the number of branches on which it is the last of its shape to be replaced, and after the walk, on which it is replaced.
	replacedOn int
	log        *catalog.SHA256 // set if it is just one version of a log, which keeps no other file
	objection  string          // why it does not count
	isPart     bool            // of an upload that had not ended
	hasEnded   bool            // that upload has since, and its last commit stands for it
	isRepeat   bool            // it equals one of the last N
	follows    *save           // the one just before it, if it still has all the large files of that
	round      uint64          // no large file has been written twice after the commit with this Seq
	anchor     *save           // the last that stays among those that lead to it by follows
	beside     string          // a file that it needs, and did not name
}

func (s *save) stays() bool { return !s.hasEnded && s.replacedOn < s.node.heads }

// mayCompleteOneThatStays reports whether the upload may be a later piece of the same step as one that stays.
func (s *save) mayCompleteOneThatStays() bool {
	return s.anchor != nil && (s.anchor == s.follows || s.anchor.node.seq > s.round)
}

// lastWalk applies Rule.Last to some branches.
type lastWalk struct {
	*Planner
	trail
	last      int
	tagged    map[gitobj.Oid]bool
	committed map[catalog.SHA256]bool // the large files that have been found not to be purged
	saves     []*save
	versions  map[versionsKey][][]catalog.SHA256 // see noteVersions
	versioned []versionsKey                      // its keys
	paths     map[revisions.PathHash]*known
	roles     map[string]*role
	sets      map[string]*role // by checkpoint.ShardSet
	series    int              // how many there are
	unlisted  version          // stands for files that are too many to list. Only a tag names it.

	// These belong to the commit that the walk has reached.
	heads  int // how many branches have it
	seq    uint64
	root   trees.PageID
	forest *trees.Forest

	// These are as of that commit, so only set may change them or what they point to.
	folders map[string]*uint64  // the Seq of the last commit to write a large file there, other than a result
	parts   map[uint64]**upload // the last part of each upload that has not ended, by its ID
	latest  *upload             // the last that has left a save
}

// keepLast keeps what each of the branches needs under Rule.Last.
func (p *Planner) keepLast(last int, branches []revisions.Ref, tagged map[gitobj.Oid]bool) {
	start, stretches := graphOf(branches, p.parents)
	w := &lastWalk{Planner: p, last: last, tagged: tagged, committed: map[catalog.SHA256]bool{}, versions: map[versionsKey][][]catalog.SHA256{},
		paths: map[revisions.PathHash]*known{}, roles: map[string]*role{}, sets: map[string]*role{},
		unlisted: version{known: &known{role: &role{}}}, folders: map[string]*uint64{}, parts: map[uint64]**upload{}}
	w.walk(start, w.visit)
	for _, s := range slices.Backward(w.saves) {
		s.before.addReplaced(s.replacedOn)
		if s.stays() && s.log != nil {
			p.kept[*s.log] = true
		}
	}
	for _, s := range w.saves {
		s.anchor = s.follows
		if s.follows != nil && !s.follows.stays() {
			s.anchor = s.follows.anchor
		}
	}
	for _, s := range stretches {
		w.keepStretch(s)
	}
	for _, key := range w.versioned {
		for _, sum := range slices.Concat(w.versions[key]...) {
			p.kept[sum] = true
		}
	}
}

func (w *lastWalk) roleNamed(name string) *role {
	r := entry(w.roles, name)
	if r.set == nil {
		key := checkpoint.ShardSet(name)
		if w.sets[key] == nil {
			w.sets[key] = r
		}
		r.set = w.sets[key]
	}
	return r
}

// add records an upload as a save, and counts it against the earlier ones if it is a whole checkpoint.
func (w *lastWalk) add(u *upload) {
	s, named := &save{node: u.node, isPart: !u.finished}, u.files
	var others []version
	if u.finished {
		var since map[string]uint64
		named, since = u.joined()
		others = w.leftOutBy(u, named, since, inProportion(len(named)))
	}
	needs := slices.Concat(named, others)
	if !slices.ContainsFunc(named, version.isLarge) {
		if len(others) == 0 {
			return
		}
		needs = named // It may be a trainer's state or only a score, so it keeps the files beside it and asks nothing of later uploads.
	} else if i := slices.IndexFunc(others, version.isLarge); i >= 0 && u.declared {
		s.beside = others[i].path
	}
	s.shape, s.objection = w.shapeOf(u.withinReach(needs), len(needs) > len(named)), w.objectTo(u, named)
	if s.objection == "" {
		w.noteVersions(u.node, named)
		for part := u.before; part != nil; part = part.before {
			if part.node.save != nil {
				part.node.save.hasEnded = true
			}
		}
		if u.declared || len(others) == 0 {
			counted := len(s.shape.later)
			w.countAgainstEarlier(claim{files: named, from: u.node.seq, declared: u.declared})
			s.isRepeat = len(s.shape.later) == counted && len(others) == 0
		} else {
			s.objection = "the hub has no record of which files it named. Push or tag the checkpoints that are to count"
		}
	}
	if before := w.latest; before != nil {
		large := slices.DeleteFunc(slices.Clone(before.files), func(f version) bool { return !f.isLarge() })
		if len(large) > 0 && w.missingFrom(w.root, large) == "" {
			s.follows, s.round = before.node.save, before.node.save.round
		}
	}
	for _, f := range u.files {
		if f.isLarge() && f.seq == u.node.seq {
			s.round = max(s.round, f.written)
		}
	}
	u.node.save = s
	w.record(s)
	set(&w.trail, &w.latest, u)
}

// addLog records a version of a file that is aside as a save of its own.
func (w *lastWalk) addLog(n *node, f version) {
	if f.isLarge() {
		f.size = 0
		s := &save{node: n, log: &f.sum, shape: w.shapeOf([]version{f}, false)}
		w.countAgainstEarlier(claim{files: []version{f}, from: n.seq})
		w.record(s)
	}
}

func (w *lastWalk) record(s *save) {
	s.before, w.saves = s.shape.newest, append(w.saves, s)
	set(&w.trail, &s.shape.newest, s)
}

// countTagged takes a tag as a client's word that the upload which it follows completes a checkpoint, with the files that it left out.
func (w *lastWalk) countTagged(u *upload) {
	named, since := u.joined()
	c, oldest := claim{files: named, from: u.node.seq, declared: true, byTag: true}, u.node.seq
	for _, folder := range slices.Sorted(maps.Keys(since)) {
		oldest, since[folder] = min(oldest, since[folder]), 0
	}
	for _, f := range w.leftOutBy(u, named, since, math.MaxInt) {
		if f.seq > oldest {
			c.files, c.from = append(c.files, f), min(c.from, f.seq)
		} else if !f.wasRewritten && (f.wasResent || !u.declared) { // It never changes. Any other is left from an earlier checkpoint.
			c.files = append(c.files, f)
		}
	}
	if w.missingFrom(w.root, c.files) == "" && w.gapOf(w.root, c.files) == "" {
		c.files = append(c.files, w.unlisted)
		w.countAgainstEarlier(c)
	}
}

// versionsKey names a large file, or all the shards of some weights, on one stretch.
type versionsKey struct {
	set     *role
	stretch int
}

// noteVersions remembers the last N versions of each of a checkpoint's large files, which stay. Otherwise a folder that is sent again
// with only new predictions would push the last weights out.
func (w *lastWalk) noteVersions(n *node, files []version) {
	sets := map[*role][]catalog.SHA256{}
	for _, f := range files {
		if f.isLarge() {
			sets[f.set] = append(sets[f.set], f.sum)
		}
	}
	for _, f := range files {
		sums, key := sets[f.set], versionsKey{f.set, n.stretch}
		if sums == nil {
			continue
		} else if w.versions[key] == nil {
			w.versioned = append(w.versioned, key)
		}
		delete(sets, f.set)
		slices.SortFunc(sums, func(a, b catalog.SHA256) int { return slices.Compare(a[:], b[:]) })
		last := append(slices.DeleteFunc(w.versions[key], func(old []catalog.SHA256) bool { return slices.Equal(old, sums) }), sums)
		w.versions[key] = last[max(len(last)-w.last, 0):]
	}
}
