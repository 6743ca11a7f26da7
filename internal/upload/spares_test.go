package upload

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/must"
)

// steeredBody calls step after each read of some bytes, with their total so far.
type steeredBody struct {
	io.ReadCloser
	read int
	step func(read int)
}

func (b *steeredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 16<<10)])
	b.read += n
	if n > 0 {
		b.step(b.read)
	}
	return n, err
}

// steer numbers the copies from 1, in the order in which their first bytes arrive, and calls step as each is read. It
// returns the count of copies.
func (r *rig) steer(step func(s *stager, number int64, began time.Time, read int)) *atomic.Int64 {
	var copies atomic.Int64
	for _, s := range r.all {
		s.set(func(req *http.Request) {
			first := sync.OnceValues(func() (int64, time.Time) { return copies.Add(1), time.Now() })
			req.Body = &steeredBody{ReadCloser: req.Body, step: func(read int) {
				number, began := first()
				step(s, number, began, read)
			}}
		})
	}
	return &copies
}

func TestLateCopyGetsASpareOnlyIfThatWouldFinishFirst(t *testing.T) {
	const usual = 2 * time.Second // a spare would start after 3 s, and end after 5
	for takes, wantSpare := range map[time.Duration]bool{3500 * time.Millisecond: false, 8500 * time.Millisecond: true} {
		t.Run(takes.String(), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 0)
			body, hash := randomBundle(1, 60)
			copies := r.steer(func(_ *stager, number int64, began time.Time, read int) {
				whole := usual
				if number == storage.Copies {
					whole = takes
				}
				time.Sleep(time.Until(began.Add(whole * time.Duration(read) / time.Duration(len(body)))))
			})
			r.copies(must.Get(r.put(Flow{}, body, hash)), body)
			if copies.Load() > storage.Copies != wantSpare {
				t.Errorf("%d copies were sent", copies.Load())
			}
		})
	}
}

// A shunned keeper gets no copies, so only a stager that has really fallen behind may be shunned.
func TestOnlyAnOvertakenStagerIsShunned(t *testing.T) {
	for _, spareWins := range []bool{false, true} {
		r := newRig(t, 0)
		var loser atomic.Pointer[stager]
		spareBegan := make(chan struct{})
		announce := sync.OnceFunc(func() {
			r.stagers.mu.Lock()
			defer r.stagers.mu.Unlock()
			clear(r.stagers.shunned) // on a busy machine, some were late to reserve room
			close(spareBegan)
		})
		r.steer(func(s *stager, number int64, _ time.Time, _ int) {
			isSpare := number > storage.Copies
			if isSpare {
				announce()
			} else if number == storage.Copies {
				<-spareBegan
			}
			if number >= storage.Copies && isSpare != spareWins {
				loser.Store(s)
				<-t.Context().Done()
			}
		})
		body, hash := randomBundle(1, 60)
		r.copies(must.Get(r.put(Flow{}, body, hash)), body)
		r.until("a copy has lost", func() bool { return loser.Load() != nil })
		if _, shunned := r.stagers.shunned[loser.Load().node.ID]; shunned != spareWins {
			t.Errorf("the spare won: %v, and the loser was shunned: %v", spareWins, shunned)
		}
	}
}

func TestASpareThatFailsIsReplacedWithoutDelay(t *testing.T) {
	const usual = 2 * time.Second // the spares should start after 3 s and 4 s, and a copy is overdue after 9 s
	r := newRig(t, 0)
	var failed, replaced atomic.Pointer[time.Time]
	r.steer(func(_ *stager, number int64, began time.Time, _ int) {
		switch number {
		case storage.Copies:
			<-t.Context().Done()
		case storage.Copies + 1:
			failed.Store(&began)
			panic(http.ErrAbortHandler)
		case storage.Copies + 2:
			replaced.Store(&began)
		default:
			time.Sleep(time.Until(began.Add(usual)))
		}
	})
	body, hash := randomBundle(1, 60)
	r.copies(must.Get(r.put(Flow{}, body, hash)), body)
	if waited := replaced.Load().Sub(*failed.Load()); waited > 2*usual {
		t.Errorf("the next spare came after %v", waited)
	}
}
