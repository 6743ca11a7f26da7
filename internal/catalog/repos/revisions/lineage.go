package revisions

import (
	"sort"

	"granary/internal/catalog"
)

const (
	// LineageDepth is the most commits that a Lineage reads.
	LineageDepth = 10_000
	// maxReplacedRuns is the most runs that a squash records.
	maxReplacedRuns = 256
)

// Run is the commits with every Seq from Oldest to Newest.
type Run struct {
	_              struct{} `cbor:",toarray"`
	Newest, Oldest uint64
}

// Lineage says which commits have led to a commit: its ancestors, and those that squashes have replaced. It knows them by
// their Seq, since they may be gone. It reads only as far back as it is asked.
type Lineage struct {
	v    *catalog.View
	repo catalog.RepoID
	// runs has the newest first. Nothing is known of the commits before the last. A lineage that is known to its start ends with Seq zero.
	runs   []Run
	oldest Commit // of those that have been read
	read   int
}

// LineageOf returns the lineage of head, which includes head.
func LineageOf(v *catalog.View, repo catalog.RepoID, head Commit) *Lineage {
	l := &Lineage{v: v, repo: repo}
	l.take(head)
	return l
}

// Has reports whether the commit with a Seq is part of the lineage. That is not known beyond the limits above, nor behind
// a squash from before version 7.
func (l *Lineage) Has(seq uint64) (has, known bool) {
	for l.oldest.Seq > seq && l.oldest.Depth > 1 && l.read < LineageDepth {
		parent, _ := CommitByID(l.v, l.repo, l.oldest.Parent)
		l.take(parent)
	}
	i := sort.Search(len(l.runs), func(i int) bool { return l.runs[i].Oldest <= seq })
	known = i < len(l.runs)
	return known && seq <= l.runs[i].Newest, known
}

func (l *Lineage) take(c Commit) {
	l.oldest = c
	l.read++
	l.add(Run{Newest: c.Seq, Oldest: c.Seq})
	for _, run := range c.Replaces {
		l.add(run)
	}
	if c.Depth == 1 && c.Count == 0 && len(c.Replaces) == 0 {
		l.add(Run{}) // it started from nothing
	}
}

func (l *Lineage) add(run Run) {
	if last := len(l.runs) - 1; last >= 0 && l.runs[last].Oldest == run.Newest+1 {
		l.runs[last].Oldest = run.Oldest
	} else {
		l.runs = append(l.runs, run)
	}
}

// NoteReplaced records the lineage of head in the commit by which the running command has squashed it.
func NoteReplaced(tx *catalog.Tx, repo catalog.RepoID, head, squash Commit) {
	if !tx.Has(catalog.MergesNeedTheirBase) {
		return
	}
	l := LineageOf(tx.View, repo, head)
	l.Has(0)
	squash.Replaces = l.runs[:min(len(l.runs), maxReplacedRuns)]
	commits.Put(tx, idKey(repo, squash.ID), squash)
}
