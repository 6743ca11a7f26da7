package stager

import (
	"slices"
	"testing"

	"granary/internal/control/leaderapi"
	"granary/internal/piece"
)

func TestAPollNamesAnAttemptOnlyIfItHasMovedBytesSinceTheLast(t *testing.T) {
	var job runningJob
	job.attempt.Store(7)
	ctx := job.watch(t.Context())
	for _, moved := range []int{0, 1, 0} {
		piece.ReportProgress(ctx, moved)
		var poll leaderapi.Poll
		job.addTo(&poll)
		if len(poll.Running) != 1 || slices.Contains(poll.Moving, 7) != (moved > 0) {
			t.Errorf("after %d bytes the poll is %+v", moved, poll)
		}
	}
}
