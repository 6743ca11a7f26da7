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
	"granary/internal/control/leaderapi"
	"granary/internal/format/patch"
)

// mostEarlier is how many of a bucket's earlier files a step is compared with.
const mostEarlier = 4096

// bucketHistory is a bucket's weights as they were at one moment.
type bucketHistory struct {
	repo    catalog.RepoID
	weights []trees.TreeEntry // the oldest first
	last    uint64            // the last batch that added a large file
}

func readBucket(v *catalog.View, repo catalog.RepoID) bucketHistory {
	b := bucketHistory{repo: repo, last: buckets.LastBatch(v, repo)}
	for e := range buckets.LargeFiles(v, repo) {
		if patch.HoldsTensors(e.Name) {
			b.weights = append(b.weights, e)
		}
	}
	slices.SortStableFunc(b.weights, func(x, y trees.TreeEntry) int { return cmp.Compare(x.Seq, y.Seq) })
	return b
}

// after is a nextVersion.
func (b bucketHistory) after(v *catalog.View, seq uint64) (next uint64, steps []leaderapi.OldCommit, ready bool) {
	upTo := func(seq uint64) int {
		return sort.Search(len(b.weights), func(i int) bool { return b.weights[i].Seq > seq })
	}
	first := upTo(seq)
	if first == len(b.weights) {
		return b.last, nil, seq < b.last
	}
	next = b.weights[first].Seq
	earlier := slices.Clone(b.weights[max(first-mostEarlier, 0):first])
	slices.Reverse(earlier)
	steps, ready = stepsToRecode(v, b.repo, "", slices.Clone(b.weights[first:upTo(next)]))
	for i := range steps {
		steps[i].StepBefore = slices.Concat(steps[i].StepBefore, earlier)
	}
	return next, steps, ready
}
