package hashrelay

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog/files"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/must"
	"granary/internal/piece"
)

// beatTimer notes the longest time between two beats.
type beatTimer struct {
	http.ResponseWriter
	last    time.Time
	longest time.Duration
}

func (b *beatTimer) Flush() { b.last, b.longest = time.Now(), max(b.longest, time.Since(b.last)) }

// longestSilence serves the leg until ctx ends.
func longestSilence(ctx context.Context, w *Worker, o order) time.Duration {
	body := append(must.Get(cbor.Marshal(o)), must.Get(cbor.Marshal(Start))...)
	beats := &beatTimer{ResponseWriter: httptest.NewRecorder(), last: time.Now()}
	w.serveLeg(beats, httptest.NewRequestWithContext(ctx, http.MethodPost, legPath, bytes.NewReader(body)))
	beats.Flush()
	return beats.longest
}

func TestABusyWorkerGetsASpareOnlyForLegsThatAwaitStalledReads(t *testing.T) {
	type reader int
	const (
		nobody reader = iota
		itself
		sameRepo
		otherRepo
	)
	for name, c := range map[string]struct {
		stalled, slow reader
		loaded, spare bool
	}{
		"its read has stalled":               {stalled: itself, spare: true},
		"it has stalled, and others move":    {stalled: itself, slow: sameRepo, spare: true},
		"it queues behind a stalled read":    {stalled: sameRepo, spare: true},
		"it queues for memory":               {},
		"it queues behind a slow read":       {slow: sameRepo},
		"its read is slow":                   {slow: itself, stalled: sameRepo},
		"it has its bytes and awaits a turn": {stalled: sameRepo, loaded: true},
		"another repository's read stalls":   {stalled: otherRepo},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 4*giveUpAfter)
				defer cancel()
				w := NewWorker(nil, nil, nil, 0)
				o := order{Leg: Leg{Repo: 1, End: Mark{1}, Refs: make([]bundle.Ref, 1), Terms: []files.Term{{Size: 1}}}}
				j := &job{order: o, cancel: cancel, from: newBaton()}
				j.loaded.Store(c.loaded)
				w.jobs[jobID{o.End, o.Size(), false}] = j
				jobs := map[reader]*job{itself: j, sameRepo: {order: o}, otherRepo: {}}

				_, end := w.reads.watch(ctx, j)
				end() // a read that has ended holds nothing up
				if c.stalled != nobody {
					w.reads.watch(ctx, jobs[c.stalled])
				}
				slow := ctx
				if c.slow != nobody {
					slow, _ = w.reads.watch(ctx, jobs[c.slow])
				}
				go func() {
					for i := 1; ctx.Err() == nil; i++ {
						w.progress.Add(beatBytes)
						if i%10 == 0 {
							piece.ReportProgress(slow, 1)
						}
						select {
						case <-time.After(beatEvery):
						case <-ctx.Done():
						}
					}
				}()

				longest := longestSilence(ctx, w, o)
				if ctx.Err() != context.DeadlineExceeded {
					t.Fatal("the leg was not served to the end")
				}
				if (longest > silentFor) != c.spare || longest > giveUpAfter/2 {
					t.Errorf("the longest time with no beat was %v", longest)
				}
			})
		})
	}
}

func TestATinyLegGetsASpareOnlyIfItsWorkerIsTooSlowForItsSize(t *testing.T) {
	for _, c := range []struct {
		size, perBeat uint32
		spare         bool
	}{{512 << 10, 512 << 10, false}, {512 << 10, 10 << 10, true}, {0, 0, true}, {tinyLeg + 1, tinyLeg + 1, true}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), giveUpAfter)
			defer cancel()
			w := NewWorker(nil, nil, nil, 0)
			o := order{Leg: Leg{End: Mark{1}, Refs: make([]bundle.Ref, 1), Terms: []files.Term{{Size: c.size}}}}
			j := &job{order: o, cancel: cancel, from: newBaton()}
			j.loaded.Store(true)
			w.jobs[jobID{o.End, o.Size(), false}] = j
			go func() {
				for clock.Sleep(ctx, beatEvery) == nil {
					w.progress.Add(int64(c.perBeat))
				}
			}()
			if longest := longestSilence(ctx, w, o); (longest > silentFor) != c.spare {
				t.Errorf("%+v: the longest time with no beat was %v", c, longest)
			}
		})
	}
}
