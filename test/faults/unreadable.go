package faults

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
)

// mostRetried bounds the downloads that follow a recovery, so that their number cannot use up the patience on a busy machine.
// The read-back at the end of a run takes every saved commit.
const mostRetried = 4

// awaitFailedDownloads requires that a hub which has recovered serves the saved commits that have failed to download most often.
// Check accepts any number of retryable errors, so without this a file could stay unreadable until its deletion hid the loss.
func (r *run) awaitFailedDownloads(ctx context.Context) {
	w := r.workload
	failures, saved := failuresInARow(w.History.Events()), w.History.savedCommits()
	maps.DeleteFunc(failures, func(c heldCommit, _ int) bool { return !saved[c] })
	worst := slices.SortedFunc(maps.Keys(failures), func(a, b heldCommit) int { return cmp.Compare(failures[b], failures[a]) })
	var (
		apart History // Check is not shown these downloads, since the workload may be deleting what they ask for
		done  sync.Map
		turn  int
	)
	for _, c := range worst[:min(len(worst), mostRetried)] {
		r.awaitPromised(ctx, Survives, "a saved commit that failed to download can be read", func(ctx context.Context) error {
			turn++
			e := apart.pull(ctx, w.client(turn%len(w.Endpoints), c.by.repo), c.by, c.id, false, &done)
			if e.Outcome == Wrong {
				r.found(violated(RightBytes, "%v", e))
			}
			if e.Outcome == OK || !w.History.savedCommits()[c] {
				return nil
			}
			return e.failure()
		})
	}
}

func (h *History) savedCommits() map[heldCommit]bool {
	saved := map[heldCommit]bool{}
	for _, e := range h.Saved() {
		saved[heldCommit{e.ref(), e.Commit}] = true
	}
	return saved
}

// failuresInARow counts each commit's downloads that ended with a retryable error or no answer, since the last one that worked.
// It leaves out buckets, which have no commits to ask for.
func failuresInARow(events []Event) map[heldCommit]int {
	failures := map[heldCommit]int{}
	for _, e := range events {
		switch c := (heldCommit{e.ref(), e.Commit}); {
		case e.Kind != Fetch || isBucket(e.Repo):
		case e.Outcome == Unknown:
			failures[c]++
		case e.Outcome == OK:
			delete(failures, c)
		}
	}
	return failures
}
