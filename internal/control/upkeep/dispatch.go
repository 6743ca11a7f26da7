package upkeep

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/rpc"
)

const (
	fullBundle    = 64 << 20
	busyFor       = 2 * time.Second // how long the hub counts as busy after a push or a pull
	gatherPollFor = 2 * tick        // a new leader waits this long, to hear which jobs are running already
)

// limits keeps about seven shards in flight to each host. That covers a round trip and a slow tail, and is not so
// many that every shard looks late. Repair gets half as much, and less while users are being served.
// The caller holds l.mu.
func (l *leader) limits(now time.Time) limits {
	p := l.picture.Load()
	hosts := int64(p.hosts)
	place := max(hosts/4, 8) * fullBundle
	repair, rate := place/2, cmp.Or(l.RepairBandwidth, max(hosts, 1)*hostBudget)
	if now.Sub(l.busyAt) < busyFor && !l.queue.urgent() {
		repair, rate = repair*busyThirds/3, rate*busyThirds/3
	}
	return limits{[kinds]int64{leaderapi.Copy: place, leaderapi.Place: place, leaderapi.Repair: repair, leaderapi.Recheck: repair / 2, leaderapi.Audit: repair, leaderapi.Compact: repair / 2}, rate, p.suits}
}

func (l *leader) dispatch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); now.Sub(l.began) > gatherPollFor {
		l.queue.assign(l.limits(now), now)
	}
}

func (l *leader) offer(tasks ...*task) {
	l.mu.Lock()
	for _, t := range tasks {
		l.queue.offer(t)
	}
	l.mu.Unlock()
	l.dispatch()
}

// watchStaged queues each bundle as soon as it is staged, and looks at all of them again every second.
func (l *leader) watchStaged() {
	var seen map[uint64]bool
	var renew time.Time
	for {
		applied, began := l.Applied(), time.Now()
		all := !began.Before(renew)
		if all {
			renew = began.Add(time.Second)
		}
		p, now := l.picture.Load(), make(map[uint64]bool, len(seen))
		var tasks []*task
		fresh := false
		l.failed("reading the staged bundles", l.read(func(v *catalog.View) {
			for gen := range storage.StagedSince(v, 0) {
				now[gen] = true
				if seen[gen] && !all {
					continue
				}
				fresh = fresh || !seen[gen]
				g, _ := storage.GenerationByID(v, gen)
				for _, kind := range []leaderapi.Kind{leaderapi.Copy, leaderapi.Place} {
					if job, ok := p.plan(&g, kind); ok {
						tasks = append(tasks, p.task(job))
					}
				}
				if len(tasks) >= 2*maxWaiting {
					return
				}
			}
		}))
		seen = now
		if fresh {
			l.noteBusy()
		}
		if len(tasks) > 0 {
			l.offer(tasks...)
		}
		// Resting leaves most of a core to other work. The rest is bounded, since a look may have been long only
		// because this process was frozen, and new bundles wait meanwhile.
		if clock.Sleep(l.ctx, clock.Rest(began, 4, 2*time.Second)) != nil {
			return
		}
		select {
		case <-applied:
		case <-time.After(time.Until(renew)):
		case <-l.ctx.Done():
		}
	}
}

func (l *leader) noteBusy() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.busyAt = time.Now()
}

func (l *leader) poll(ctx context.Context, p leaderapi.Poll) ([]leaderapi.Job, error) {
	if p.Stager == 0 || p.Memory <= 0 {
		return nil, rpc.Errorf(http.StatusBadRequest, "a poll must name its stager and its memory")
	}
	l.mu.Lock()
	w := l.queue.arrive(p, time.Now())
	wake := w.wake
	l.mu.Unlock()
	for timeout := time.After(pollHold); ; {
		l.dispatch()
		jobs, dropped, err := l.handOut(w, wake)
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
			l.mu.Lock()
			defer l.mu.Unlock()
			if w.wake == wake { // the stager hung up on its latest poll, so it has probably died
				w.hungUp, w.lapses = true, time.Now().Add(3*tick)
			}
			return nil, ctx.Err()
		}
	}
}

// handOut plans the tasks given to w from the catalog as it is now, and drops those with nothing left to do.
func (l *leader) handOut(w *worker, wake chan struct{}) (jobs []leaderapi.Job, dropped bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.wake != wake {
		return nil, false, nil // a later poll has taken over
	}
	p := l.picture.Load()
	err = l.read(func(v *catalog.View) {
		for _, t := range w.tasks {
			if t.sent {
				continue
			}
			g, _ := storage.GenerationByID(v, t.Gen)
			job, ok := p.plan(&g, t.Kind)
			if t.topUp {
				job, ok = p.planTopUp(&g)
			} else if t.due != nil {
				job, ok = p.planCompaction(v, &g, &t.due.Compaction)
			}
			for at := range g.Pieces() {
				if slices.Contains(t.check, at) && !slices.Contains(job.Check, at) {
					job.Check, ok = append(job.Check, at), true
				}
			}
			if !ok {
				l.queue.end(t, t.ID)
				if t.lane() == leaderapi.Repair || t.due != nil {
					l.queue.credit += float64(t.traffic) // it has moved nothing
				}
				dropped = true
				if t.report != nil {
					t.report(leaderapi.Result{})
				}
				continue
			}
			t.sent, t.lives = true, map[catalog.NodeID]uint32{}
			for _, at := range job.Check {
				t.lives[at.Node] = storage.NodeByID(v, at.Node).Starts
			}
			if t.failures%2 == 1 && t.Kind != leaderapi.Copy { // copying from a draining host may be what failed, so every other try rebuilds
				job.Write, job.Move = append(job.Write, job.Move...), nil
			}
			job.Ticket, job.Rebuild, job.Spot = t.Ticket, t.depth == rebuilt || t.Kind == leaderapi.Recheck, t.depth == lastBlock
			jobs = append(jobs, job)
		}
	})
	return jobs, dropped, err
}

func (l *leader) done(ctx context.Context, r leaderapi.Result) (none struct{}, err error) {
	l.mu.Lock()
	var t *task
	var lives map[catalog.NodeID]uint32
	if w := l.queue.workers[r.Stager]; w != nil && w.tasks[r.ID] != nil {
		t = w.tasks[r.ID]
		lives = t.lives
	}
	l.mu.Unlock()
	if err := l.recordFindings(ctx, r, lives); err != nil || t == nil {
		l.marks.Add(1)
		return none, err
	}

	var next *task
	if err := l.read(func(v *catalog.View) {
		p := l.picture.Load()
		g, _ := storage.GenerationByID(v, t.Gen)
		if job, ok := p.plan(&g, t.Kind); ok {
			next = p.task(job)
		}
	}); err != nil {
		return none, err
	}
	defer l.dispatch()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.queue.end(t, r.ID) {
		return none, nil
	}
	outcome := "ok"
	if r.Error != "" {
		outcome = "failed"
		if t.failures&(t.failures-1) == 0 { // log only at each power of two
			slog.Warn("job failed", "kind", t.Kind.String(), "generation", t.Gen, "stager", l.picture.Load().node(r.Stager).Name, "error", r.Error)
		}
	}
	jobsDone.WithLabelValues(t.Kind.String(), outcome).Inc()
	if t.Kind == leaderapi.Repair {
		l.rebuilt.Add(int64(r.Stored))
	}
	if t.report != nil {
		t.report(r)
	}
	if next != nil {
		l.queue.retry(t, next, r.Stager, r.Stored > 0, time.Now())
	}
	return none, nil
}
