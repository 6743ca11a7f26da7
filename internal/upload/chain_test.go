package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/must"
	"granary/internal/piece"
)

// chainRig has a bundle that is large enough to be passed on.
type chainRig struct {
	*rig
	size int
	send func() []*stager
}

func newChainRig(t *testing.T, stagers int) chainRig {
	r := newRigOf(t, 0, stagers)
	r.stagers.rate = 1e5 // so that no chain is late, however busy the machine
	body, hash := randomBundle(1, 400)
	return chainRig{r, len(body), func() []*stager { return r.copies(must.Get(r.put(Flow{}, body, hash)), body) }}
}

// countSent counts the bytes that the stagers read from the gateway.
func (r chainRig) countSent() (copies func() float64) {
	var sent atomic.Int64
	for _, s := range r.all {
		s.set(func(req *http.Request) {
			last := 0
			req.Body = &steeredBody{ReadCloser: req.Body, step: func(read int) { sent.Add(int64(read - last)); last = read }}
		})
	}
	return func() float64 { return float64(sent.Load()) / float64(r.size) }
}

// wrapFetches puts wrap round all that stagers read from each other.
func (r chainRig) wrapFetches(wrap func(ctx context.Context, s *stager, body io.ReadCloser) io.ReadCloser) {
	for _, s := range r.all {
		fetch := s.Fetch
		s.Fetch = func(ctx context.Context, from catalog.NodeID, n piece.Name) (io.ReadCloser, error) {
			body, err := fetch(ctx, from, n)
			if err != nil {
				return nil, err
			}
			return wrap(ctx, s, body), nil
		}
	}
}

func TestGatewaySendsALargeBundleOnceToStagersThatPassItOn(t *testing.T) {
	for old, want := range []float64{1, 2, 3, 3} {
		r := newChainRig(t, storage.Copies)
		for _, s := range r.all[:old] {
			s.Fetch = nil // it then answers as an earlier release does
		}
		copies := r.countSent()
		r.send()
		if copies() < want || copies() > want*1.01 {
			t.Errorf("with %d old stagers the gateway sent %.3f copies, want %v", old, copies(), want)
		}
	}
}

func TestACopyIsPassedOnBeforeItHasArrived(t *testing.T) {
	r := newChainRig(t, storage.Copies)
	body, hash := randomBundle(1, 400)
	var reached sync.WaitGroup
	reached.Add(storage.Copies - 1)
	r.wrapFetches(func(_ context.Context, _ *stager, body io.ReadCloser) io.ReadCloser {
		reach := sync.OnceFunc(reached.Done)
		return &steeredBody{ReadCloser: body, step: func(int) { reach() }}
	})
	from, client := io.Pipe()
	go func() {
		must.Get(client.Write(body[:len(body)/2]))
		reached.Wait()
		must.Get(client.Write(body[len(body)/2:]))
	}()
	r.copies(must.Get(r.Put(t.Context(), Upload{Hash: hash, Len: int64(len(body)), Body: from})), body)
}

// The place in the chain is the order in which stagers get their first bytes.
func TestGatewayGoesRoundAnyStagerOfAChain(t *testing.T) {
	for place := range int64(storage.Copies) {
		for _, fault := range []string{"frozen", "slow", "dead"} {
			t.Run(fmt.Sprint(fault, place), func(t *testing.T) {
				t.Parallel()
				r := newChainRig(t, 5)
				r.stagers.rate = firstRate
				var places atomic.Int64
				var victim atomic.Pointer[stager]
				spoil := func(s *stager, body io.ReadCloser, hasBytes int) io.ReadCloser {
					mine := sync.OnceValue(func() int64 { return places.Add(1) - 1 })
					return &failingBody{body, 0, func(read int) error {
						if read > hasBytes && mine() == place {
							victim.CompareAndSwap(nil, s)
						}
						if victim.Load() != s || read <= hasBytes {
							return nil
						}
						switch fault {
						case "frozen":
							<-t.Context().Done()
						case "slow":
							time.Sleep(time.Second)
							return nil
						}
						return errors.New("the stager has died")
					}}
				}
				r.wrapFetches(func(_ context.Context, s *stager, body io.ReadCloser) io.ReadCloser { return spoil(s, body, 0) })
				for _, s := range r.all {
					s.set(func(req *http.Request) { req.Body = spoil(s, req.Body, 100) }) // orders are shorter
				}
				for _, s := range r.send() {
					if s == victim.Load() {
						t.Error("the upload waited for the faulty stager")
					}
				}
				if victim.Load() == nil {
					t.Error("no stager was faulty")
				}
			})
		}
	}
}

func TestOnlyAChainThatIsBehindTheOthersLosesItsExcuse(t *testing.T) {
	s := newStagers(nil)
	head := func(stager catalog.NodeID, received int64) *stagerCopy {
		c := &stagerCopy{race: &race{in: alreadyChecked(nil, bundle.Table{})}}
		c.to.ID = stager
		c.received.Store(received)
		s.heads[c] = time.Now().Add(-time.Hour)
		return c
	}
	slow, beside := head(1, 100), head(1, 100)
	if s.keepsPace(slow) {
		t.Error("a stager is excused by its own other chain")
	}
	head(2, 150)
	if !s.keepsPace(beside) {
		t.Error("a chain that is about as slow as the others is not excused")
	}
	quick := head(3, 900)
	if s.keepsPace(slow) || !s.keepsPace(quick) {
		t.Error("the excuse has not passed to the quick chain alone")
	}
}

func TestSlowClientsGiveASlowHeadNeitherTimeNorAnExcuse(t *testing.T) {
	s := newStagers(nil)
	head := func(stager catalog.NodeID, in *incoming) *stagerCopy {
		c := &stagerCopy{race: &race{put: piece.Put{Len: 64 << 20}, in: in}}
		c.to.ID = stager
		c.received.Store(step)
		s.heads[c] = time.Now().Add(-time.Minute)
		return c
	}
	slow := head(1, alreadyChecked(nil, bundle.Table{}))
	alone := s.usualTime()
	for range 30 {
		trickling := newIncoming(nil)
		trickling.advance(step, nil)
		head(2, trickling)
	}
	if s.usualTime() != alone || s.keepsPace(slow) {
		t.Errorf("beside slow clients a head has %v in place of %v, and is excused: %t", s.usualTime(), alone, s.keepsPace(slow))
	}
	s.noteTime(time.Minute, time.Second/10)
	if s.usualTime() != alone {
		t.Errorf("after a slow client a head has %v in place of %v", s.usualTime(), alone)
	}
	s.noteTime(time.Minute, time.Minute/2)
	if s.usualTime() <= alone {
		t.Error("slow stagers get no more time")
	}
}

// failingBody reads a little at a time, and fails when step does.
type failingBody struct {
	io.ReadCloser
	read int
	step func(read int) error
}

func (b *failingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 16<<10)])
	b.read += n
	if failure := b.step(b.read); failure != nil {
		return 0, failure
	}
	return n, err
}

func TestThreeStagersThatLoseEachOtherGetTheRestFromTheGateway(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		r := newChainRig(t, storage.Copies)
		r.wrapFetches(func(ctx context.Context, _ *stager, body io.ReadCloser) io.ReadCloser {
			return &failingBody{body, 0, func(read int) error {
				if read < r.size/2 {
					return nil
				} else if isSilent {
					<-ctx.Done()
				}
				return errors.New("the route is lost")
			}}
		})
		copies := r.countSent()
		r.send()
		if !isSilent && copies() > 2.6 { // the second stager has half of the bundle
			t.Errorf("the gateway sent %.2f copies", copies())
		}
	}
}

type flippedBody struct{ io.ReadCloser }

func (b flippedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		p[0]++
	}
	return n, err
}

func TestACopyThatChangesAsItIsPassedOnIsNeverRecorded(t *testing.T) {
	r := newChainRig(t, storage.Copies)
	r.wrapFetches(func(_ context.Context, _ *stager, body io.ReadCloser) io.ReadCloser { return flippedBody{body} })
	copies := r.countSent()
	r.send()
	if copies() < 1+storage.Copies {
		t.Errorf("the gateway sent %.2f copies, so it did not start again", copies())
	}
}
