package shardio

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/piece"
)

// tick is how often a placement or read looks for late transfers.
const tick = 20 * time.Millisecond

// punctual records a tick, and reports whether it came on time, so that transfers can be judged. A late tick means
// that this process was delayed, and transfers then look silent until their goroutines have run. One late tick in
// eight counts as punctual anyway, so that a process that is always busy still judges.
func punctual(last *time.Time) bool {
	gap := time.Since(*last)
	*last = time.Now()
	return gap < 2*tick || rand.IntN(8) == 0
}

var errStalled = errors.New("the host stopped answering")

var (
	transfersTotal = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_shard_transfers_total",
		Help: "Shard transfers to and from hosts, by how they ended: done, failed, late or dropped."}, []string{"op", "outcome"})
	bytesTotal = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_shard_bytes_total",
		Help: "Shard bytes moved to and from hosts."}, []string{"op"})
)

// transfer is one request for one shard. Its goroutine reports progress through the fields that mu guards. The loop
// that started it owns the other fields.
type transfer struct {
	host    string
	index   int
	total   int64
	sharing int // how many transfers this process had with the host when this one began, itself included
	// reportEvery is what the host of a put was asked for; see piece.ReportGap.
	reportEvery time.Duration
	cancel      context.CancelCauseFunc
	late        bool // the loop no longer relies on it, though it may still finish first
	dropped     bool // the loop has cancelled it, so its error is not the host's fault
	ended       bool

	mu                 sync.Mutex
	start, first, last time.Time
	finish             time.Time
	receipt            time.Time // when a put was acknowledged
	done               int64
}

func begin(ctx context.Context, s *direction, host string, index int, total int64) (context.Context, *transfer) {
	now := time.Now()
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &transfer{host: host, index: index, total: total, cancel: cancel, start: now, last: now, sharing: s.begin(host, now)}
}

func (t *transfer) drop() {
	t.dropped = true
	t.cancel(nil)
}

// reach notes that the host has answered, and that done bytes have moved. It returns how many of those are new.
func (t *transfer) reach(done int64) (more int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.first.IsZero() {
		t.first = time.Now()
		t.last = t.first
	}
	if done > t.done {
		more, t.done, t.last = done-t.done, done, time.Now()
	}
	return more
}

// acknowledge notes that the host has confirmed a put, which is now being read back.
func (t *transfer) acknowledge() {
	t.reach(t.total)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.receipt = time.Now()
	t.last = t.receipt
}

// complete notes that the transfer has succeeded. Reading a put back is not part of its time.
func (t *transfer) complete() {
	t.reach(t.total)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.finish = cmp.Or(t.receipt, time.Now())
}

func (t *transfer) progress(now time.Time) progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := progress{answered: !t.first.IsZero(), finished: !t.finish.IsZero(), readingBack: !t.receipt.IsZero(), done: t.done, total: t.total}
	if p.finished {
		now = t.finish
	} else {
		if p.answered && !p.readingBack { // it is judged as it stood when news of it was last due
			unheard := piece.ReportGap(t.last.Sub(t.first), t.reportEvery) - piece.ReportsApart
			now = now.Add(-min(now.Sub(t.last), unheard))
		}
		p.silence = now.Sub(t.last).Seconds()
	}
	p.age = now.Sub(t.start).Seconds()
	p.latency = p.age
	if p.answered {
		p.latency = min(t.first.Sub(t.start).Seconds(), p.age)
	}
	return p
}

// score ends the transfer, and updates its host's score and the metrics. failed says that the host is to blame.
func (t *transfer) score(s *direction, failed bool) {
	now := time.Now()
	t.ended = true
	t.cancel(nil)
	p := t.progress(now)
	outcome := "dropped"
	switch {
	case failed:
		outcome = "failed"
	case p.finished:
		outcome = "done"
	case t.late:
		outcome = "late"
	}
	s.end(t.host, t.sharing, p, failed || outcome == "late", now)
	s.paces.note(t.host, p.done, p.age-p.latency)
	transfersTotal.WithLabelValues(s.op, outcome).Inc()
	bytesTotal.WithLabelValues(s.op).Add(float64(p.done))
}

// meter reports what is read through it to a transfer.
type meter struct {
	r    io.Reader
	t    *transfer
	read int64
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.r.Read(p)
	m.read += int64(n)
	m.t.reach(m.read)
	return n, err
}
