package patching

// This file gives a bucket the history that it lacks. Each batch whose weights still have paths stands for a commit, and the
// number of its command for that commit's Seq.

import (
	"cmp"
	"slices"
	"sort"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/trees"
)

const (
	// mostEarlier is how many of a bucket's earlier files a step is compared with.
	mostEarlier = 4096
	// mostLater is how many files are taken from one reading of a bucket, which may have any number.
	mostLater = buckets.MaxChanges
)

// bucketHistory is a stretch of a bucket's weights, as they were at one moment.
type bucketHistory struct {
	repo    catalog.RepoID
	weights []trees.TreeEntry // the oldest first
	// It has the batches after from, up to and including through, and the mostEarlier files before them.
	from, through uint64
	isToTheEnd    bool // no later batch added a large file
}

// read fills b with the batches that follow seq.
func (b *bucketHistory) read(v *catalog.View, seq uint64) {
	var earlier, later []trees.TreeEntry
	b.from, b.through, b.isToTheEnd = seq, buckets.LastBatch(v, b.repo), true
	trim := func() {
		for _, list := range [][]trees.TreeEntry{earlier, later} {
			slices.SortStableFunc(list, func(x, y trees.TreeEntry) int { return cmp.Compare(x.Seq, y.Seq) })
		}
		earlier = slices.Delete(earlier, 0, max(len(earlier)-mostEarlier, 0))
		if len(later) > mostLater {
			b.through, b.isToTheEnd = min(b.through, later[mostLater].Seq-1), false
			later = later[:mostLater]
		}
	}
	for e := range buckets.LargeFiles(v, b.repo) {
		switch {
		case e.Seq <= seq:
			earlier = append(earlier, e)
		default:
			later = append(later, e)
		}
		if len(earlier)+len(later) == 2*(mostEarlier+mostLater) {
			trim()
		}
	}
	trim()
	b.weights = slices.Concat(earlier, later)
}

// after is a nextVersion.
func (b *bucketHistory) after(v *catalog.View, seq uint64) (_ version, exists bool) {
	upTo := func(seq uint64) int {
		return sort.Search(len(b.weights), func(i int) bool { return b.weights[i].Seq > seq })
	}
	if seq < b.from || !b.isToTheEnd && upTo(seq) >= upTo(b.through) {
		b.read(v, seq)
	}
	first := upTo(seq)
	if first == len(b.weights) {
		return version{seq: b.through}, seq < b.through
	}
	next := b.weights[first].Seq
	earlier := slices.Clone(b.weights[max(first-mostEarlier, 0):first])
	slices.Reverse(earlier)
	return version{repo: b.repo, seq: next, added: slices.Clone(b.weights[first:upTo(next)]), earlier: earlier}, true
}
