package stager

import (
	"context"
	"sync/atomic"

	"granary/internal/control/leaderapi"
	"granary/internal/piece"
)

// runningJob is what polls say of a job. The leader keeps its attempt open for as long as it moves bytes.
type runningJob struct {
	leaderapi.Ticket
	attempt atomic.Uint64 // 0 until the job has opened one
	moved   atomic.Bool   // it has sent or received bytes since the last poll
}

// watch returns a context under which every transfer counts as the job's.
func (j *runningJob) watch(ctx context.Context) context.Context {
	return piece.WithProgress(ctx, func(int) { j.moved.Store(true) })
}

// addTo puts the job into a poll.
func (j *runningJob) addTo(poll *leaderapi.Poll) {
	poll.Running = append(poll.Running, j.Ticket)
	if attempt := j.attempt.Load(); attempt != 0 && j.moved.Swap(false) {
		poll.Moving = append(poll.Moving, attempt)
	}
}
