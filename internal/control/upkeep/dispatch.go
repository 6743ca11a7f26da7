package upkeep

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/rpc"
)

const (
	fullBundle    = 64 << 20
	hostBudget    = 3e6             // bytes a second that repair may take of each host
	busyFor       = 2 * time.Second // after a push or a pull
	gatherPollFor = 2 * tick        // a new leader first hears which jobs are running already
)

// limits keeps about seven shards in flight to each host: enough to cover a
// round trip and a slow tail, but not so many that every shard looks late.
// Repair gets half of that, and a quarter of its share while users are served.
// The caller holds s.mu.
func (s *spell) limits(now time.Time) limits {
	p := s.picture.Load()
	hosts := int64(p.hosts)
	place := max(hosts/4, 8) * fullBundle
	repair, rate := place/2, cmp.Or(s.RepairBandwidth, max(hosts, 1)*hostBudget)
	if now.Sub(s.busyAt) < busyFor && !s.queue.urgent() {
		repair, rate = repair/4, rate/4
	}
	return limits{[kinds]int64{Copy: place, Place: place, Repair: repair, Recheck: repair / 2, Audit: repair}, rate, p.suits}
}

func (s *spell) dispatch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); now.Sub(s.began) > gatherPollFor {
		s.queue.assign(s.limits(now), now)
	}
}

func (s *spell) offer(tasks ...*task) {
	s.mu.Lock()
	for _, t := range tasks {
		s.queue.offer(t)
	}
	s.mu.Unlock()
	s.dispatch()
}

// watchStaged queues each bundle as soon as it is staged, and looks at all of them again every second.
func (s *spell) watchStaged() {
	var seen map[uint64]bool
	var renew time.Time
	for {
		applied, began := s.Applied(), time.Now()
		all := began.After(renew)
		if all {
			renew = began.Add(time.Second)
		}
		p, now := s.picture.Load(), make(map[uint64]bool, len(seen))
		var tasks []*task
		fresh := false
		s.failed("reading the staged bundles", s.read(func(v *catalog.View) {
			for gen := range v.Staged(0) {
				if now[gen] = true; seen[gen] && !all {
					continue
				}
				fresh = fresh || !seen[gen]
				g, _ := v.Generation(gen)
				for _, kind := range []Kind{Copy, Place} {
					if job, ok := p.plan(&g, kind); ok {
						tasks = append(tasks, p.task(job))
					}
				}
				if len(tasks) >= 2*maxWaiting {
					return
				}
			}
		}))
		if seen = now; fresh {
			s.noteBusy()
		}
		if len(tasks) > 0 {
			s.offer(tasks...)
		}
		if clock.Sleep(s.ctx, 4*time.Since(began)) != nil { // a long backlog may take a fifth of a core
			return
		}
		select {
		case <-applied:
		case <-time.After(time.Until(renew)):
		case <-s.ctx.Done():
		}
	}
}

func (s *spell) noteBusy() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busyAt = time.Now()
}

func (s *spell) poll(ctx context.Context, p Poll) ([]Job, error) {
	if p.Stager == 0 || p.Memory <= 0 {
		return nil, rpc.Errorf(http.StatusBadRequest, "a poll must name its stager and its memory")
	}
	s.mu.Lock()
	w := s.queue.arrive(p, time.Now())
	wake := w.wake
	s.mu.Unlock()
	for timeout := time.After(pollHold); ; {
		s.dispatch()
		jobs, dropped, err := s.handOut(w, wake)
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
			s.mu.Lock()
			defer s.mu.Unlock()
			if w.wake == wake { // it has probably died
				w.hungUp, w.lapses = true, time.Now().Add(3*tick)
			}
			return nil, ctx.Err()
		}
	}
}

// handOut plans the tasks given to w from the catalog as it is now, and drops those with nothing left to do.
func (s *spell) handOut(w *worker, wake chan struct{}) (jobs []Job, dropped bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.wake != wake {
		return nil, false, nil // a later poll has taken over
	}
	p := s.picture.Load()
	err = s.read(func(v *catalog.View) {
		for _, t := range w.tasks {
			if t.sent {
				continue
			}
			g, _ := v.Generation(t.Gen)
			job, ok := p.plan(&g, t.Kind)
			for at := range g.Pieces() {
				if slices.Contains(t.check, at) && !slices.Contains(job.Check, at) {
					job.Check, ok = append(job.Check, at), true
				}
			}
			if !ok {
				s.queue.end(t, t.ID)
				if dropped = true; t.report != nil {
					t.report(Result{})
				}
				continue
			}
			t.sent, t.lives = true, map[catalog.NodeID]uint32{}
			for _, at := range job.Check {
				t.lives[at.Node] = v.Node(at.Node).Life
			}
			if t.failures%2 == 1 { // a draining host may not give up its shards
				job.Write, job.Move = append(job.Write, job.Move...), nil
			}
			job.Ticket, job.Rebuild, job.Spot = t.Ticket, t.depth == rebuilt || t.Kind == Recheck, t.depth == lastBlock
			jobs = append(jobs, job)
		}
	})
	return jobs, dropped, err
}

func (s *spell) done(ctx context.Context, r Result) (none struct{}, err error) {
	s.mu.Lock()
	var t *task
	var lives map[catalog.NodeID]uint32
	if w := s.queue.workers[r.Stager]; w != nil && w.tasks[r.ID] != nil {
		t = w.tasks[r.ID]
		lives = t.lives
	}
	s.mu.Unlock()
	if err := s.recordFindings(ctx, r, lives); err != nil || t == nil {
		s.marks.Add(1)
		return none, err
	}

	var next *task
	if err := s.read(func(v *catalog.View) {
		p := s.picture.Load()
		g, _ := v.Generation(t.Gen)
		if job, ok := p.plan(&g, t.Kind); ok {
			next = p.task(job)
		}
	}); err != nil {
		return none, err
	}
	defer s.dispatch()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.queue.end(t, r.ID) {
		return none, nil
	}
	outcome := "ok"
	if r.Error != "" {
		outcome = "failed"
		if t.failures&(t.failures-1) == 0 { // ever more rarely
			slog.Warn("job failed", "kind", t.Kind.String(), "generation", t.Gen, "stager", s.picture.Load().node(r.Stager).Name, "error", r.Error)
		}
	}
	jobsDone.WithLabelValues(t.Kind.String(), outcome).Inc()
	if t.Kind == Repair {
		s.rebuilt.Add(int64(r.Stored))
	}
	if t.report != nil {
		t.report(r)
	}
	if next != nil {
		s.queue.retry(t, next, r.Stager, r.Stored > 0, time.Now())
	}
	return none, nil
}
