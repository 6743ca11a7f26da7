package dispatch

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/plan"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/rpc"
)

var jobsDone = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "granary_jobs_total", Help: "Jobs that stagers have ended."}, []string{"kind", "outcome"})

// Poll serves leaderapi.PollMethod.
func (d *Dispatcher) Poll(ctx context.Context, p leaderapi.Poll) ([]leaderapi.Job, error) {
	if p.Stager == 0 || p.Memory <= 0 {
		return nil, rpc.Errorf(http.StatusBadRequest, "a poll must name its stager and its memory")
	}
	for _, attempt := range p.Moving {
		d.NoteMoving(attempt)
	}
	d.mu.Lock()
	w := d.queue.arrive(p, time.Now())
	wake := w.wake
	d.mu.Unlock()
	for timeout := time.After(leaderapi.PollWait); ; {
		d.Assign()
		jobs, dropped, err := d.handOut(w, wake)
		if len(jobs) > 0 || err != nil {
			return jobs, err
		} else if dropped {
			continue
		}
		select {
		case <-wake:
		case <-timeout:
			return nil, nil
		case <-ctx.Done():
			d.mu.Lock()
			defer d.mu.Unlock()
			if w.wake == wake { // the stager hung up on its latest poll, so it has probably died
				w.hungUp, w.lapses = true, time.Now().Add(3*tenure.Tick)
			}
			return nil, ctx.Err()
		}
	}
}

// handOut returns the jobs for the tasks that w has been given and not yet told of. It drops the tasks that have
// nothing left to do, and reports whether there were any, since their room is free again.
func (d *Dispatcher) handOut(w *worker, wake chan struct{}) (jobs []leaderapi.Job, dropped bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if w.wake != wake {
		return nil, false, nil // a later poll has taken over
	}
	p := d.picture()
	err = d.tenure.Read(func(v *catalog.View) {
		for _, t := range w.tasks {
			if t.sent {
				continue
			}
			job, ok := t.job(v, p)
			if !ok {
				d.drop(t)
				dropped = true
				continue
			}
			if job.Kind == leaderapi.Place && p.RoomForBundle() >= storage.Shards { // With fewer hosts, a patch would have its bases staged again.
				job.PatchFirst = d.queue.takePlans(v, job)
			}
			t.sent, t.sentAt = true, time.Now()
			t.starts = map[catalog.NodeID]uint32{}
			for _, at := range job.Check {
				t.starts[at.Node] = storage.NodeByID(v, at.Node).Starts
			}
			jobs = append(jobs, job)
		}
	})
	return jobs, dropped, err
}

// drop ends a task that has started and has nothing to do. The caller has locked d.mu.
func (d *Dispatcher) drop(t *Task) {
	d.queue.end(t, t.ID)
	if t.lane() == leaderapi.Repair || t.Kind == leaderapi.Compact {
		d.queue.credit += float64(t.traffic) // it was paid for when it started, and has moved nothing
	}
	var found leaderapi.Result
	if t.hearing != nil {
		found = t.hearing.Result
	}
	t.end(found)
}

// Done serves leaderapi.DoneMethod. It records what the job has found, even if an earlier leader handed it out, and
// queues whatever work remains.
func (d *Dispatcher) Done(ctx context.Context, r leaderapi.Result) (none struct{}, err error) {
	d.mu.Lock()
	var t *Task
	var starts map[catalog.NodeID]uint32
	var sentAt time.Time
	var heard bool
	if w := d.queue.workers[r.Stager]; w != nil && w.tasks[r.ID] != nil {
		t = w.tasks[r.ID]
		starts, sentAt, heard = t.starts, t.sentAt, t.hearing != nil
	}
	d.mu.Unlock()
	if err := d.recorder.RecordFindings(ctx, r, starts); err != nil || t == nil {
		d.recorder.NoteChange() // the job is not planned again here, so the next census must look
		return none, err
	}
	if len(r.Silent) > 0 || heard {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.endRun(t, r) {
			go d.hear(t, r, sentAt) // it may wait for hosts longer than the stager waits for this answer
		}
		return none, nil
	}
	next, err := d.planNext(t)
	if err != nil {
		return none, err
	}
	defer d.Assign()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.endRun(t, r) {
		d.conclude(t, r, next)
	}
	return none, nil
}

// planNext returns the work of t's kind that its generation still needs, if any.
func (d *Dispatcher) planNext(t *Task) (next *Task, _ error) {
	err := d.tenure.Read(func(v *catalog.View) {
		p := d.picture()
		g, _ := storage.GenerationByID(v, t.Gen)
		if job, ok := plan.Job(p, &g, t.Kind); ok && !t.isNeedless(v) {
			next = NewTaskIn(v, p, job)
		}
	})
	return next, err
}

// endRun takes a task from the stager that has sent r, and counts the job. It reports false if that run has ended already.
// The caller has locked d.mu.
func (d *Dispatcher) endRun(t *Task, r leaderapi.Result) bool {
	if !d.queue.end(t, r.ID) {
		return false
	}
	outcome := "ok"
	if r.Error != "" {
		outcome = "failed"
		if t.failures&(t.failures-1) == 0 { // log only at each power of two
			slog.Warn("job failed", "kind", t.Kind.String(), "generation", t.Gen, "stager", d.picture().Node(r.Stager).Name, "error", r.Error)
		}
	}
	jobsDone.WithLabelValues(t.Kind.String(), outcome).Inc()
	if t.Kind == leaderapi.Repair {
		d.rebuilt += int64(r.Stored)
	}
	return true
}

// conclude reports a task's result, and queues the work that remains. The caller has locked d.mu.
func (d *Dispatcher) conclude(t *Task, r leaderapi.Result, next *Task) {
	t.end(r)
	if next != nil {
		d.queue.retry(t, next, r.Stager, r.Stored > 0, time.Now())
	}
}
