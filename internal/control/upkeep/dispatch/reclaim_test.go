package dispatch

import (
	"slices"
	"testing"

	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
)

// sitOn has stager 1 run a job and go on polling, and returns the second at which stager 2 has the job instead, or -1.
func sitOn(q *queue, job *Task, lim limits) int {
	q.offer(job)
	q.assign(roomy(), epoch)
	job.sent, job.sentAt = true, epoch
	running := []leaderapi.Ticket{job.Ticket}
	for second := range 600 {
		now := at(float64(second))
		q.arrive(leaderapi.Poll{Stager: 1, Memory: 100, Running: running}, now)
		q.arrive(leaderapi.Poll{Stager: 2, Memory: 100}, now)
		q.assign(lim, now)
		if slices.Contains(q.gens(2), job.Gen) {
			return second
		}
	}
	return -1
}

func TestJobIsTakenFromAStagerWhoseDiskHasFailed(t *testing.T) {
	for name, c := range map[string]struct {
		stager fleet.Node
		kind   leaderapi.Kind
		want   int
	}{
		"lost":                {fleet.Node{Node: storage.Node{ID: 1, Lost: true}}, leaderapi.Place, 0},
		"unwritable, copying": {fleet.Node{Node: storage.Node{ID: 1}, Unwritable: true}, leaderapi.Copy, 0},
		"unwritable, placing": {fleet.Node{Node: storage.Node{ID: 1}, Unwritable: true}, leaderapi.Place, 61},
		"up, placing":         {fleet.Node{Node: storage.Node{ID: 1}, Target: true}, leaderapi.Place, 61},
		"up, reading":         {fleet.Node{Node: storage.Node{ID: 1}, Target: true}, leaderapi.Recheck, 241},
	} {
		p := fleet.NewPicture([]fleet.Node{{}, c.stager, {Node: storage.Node{ID: 2}, Target: true}}, 8)
		job := newTask(c.kind, 7)
		job.Avoid(2)
		if got := sitOn(queueOf(2), job, limitsFor(p, 0, false)); got != c.want {
			t.Errorf("%s: the other stager has the job after %d seconds, want %d", name, got, c.want)
		}
	}
}

func TestOverdueJobKeepsItsRoomUntilItEnds(t *testing.T) {
	q, job := queueOf(2), newTask(leaderapi.Place, 7, 1)
	job.Memory = 100
	now := at(float64(sitOn(q, job, roomy())))
	q.offer(newTask(leaderapi.Place, 8, 1))
	q.assign(roomy(), now)
	if got := q.gens(1); len(got) > 0 {
		t.Fatalf("a stager whose memory is taken has %v", got)
	}
	q.arrive(leaderapi.Poll{Stager: 1, Memory: 100}, now)
	q.assign(roomy(), now)
	if got := q.gens(1); !slices.Equal(got, []uint64{8}) {
		t.Fatalf("once the job has ended the stager has %v", got)
	}
}
