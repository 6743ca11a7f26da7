package recode

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/format/pack"
	"granary/internal/must"
	"granary/internal/upload"
)

func TestAPatchIsReadOnlyOnceThereIsMemoryForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served atomic.Int64
		end, body := make(chan struct{}), make([]byte, leastForRequests/4)
		handler := newRequests(0).admit(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			served.Add(1)
			<-end
		}))
		for range 10 {
			go handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(body)))
		}
		synctest.Wait()
		atOnce := served.Load()
		close(end)
		synctest.Wait()
		if atOnce != 4 || served.Load() != 10 {
			t.Errorf("%d requests were served at once, and %d in all", atOnce, served.Load())
		}
	})
}

func TestPatchesThatWaitForHostsLeaveRoomForAWarmOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, q, ctx := idleReceiver(), newRequests(0), t.Context()
		src, body := new(bundleread.Reader).Source(ctx), make([]byte, leastForRequests/40)
		var refused atomic.Int64
		for user := range 30 {
			sent, tries := &arrival{Sent: Sent{Flow: upload.Flow{User: 100 + catalog.UserID(user)}}, bodyLen: int64(len(body))}, 0
			go func() {
				if errors.Is(q.warmThenCold(ctx, sent, func(ctx context.Context, owner uint64) error {
					tries++
					if tries == 1 {
						return bundleread.ErrOnlyOnHosts
					}
					return r.taskFor(owner).spreader(ctx, src)(10, 10<<20, func(pack.Source, int) error {
						<-ctx.Done()
						return nil
					})
				}), errTooManyCold) {
					refused.Add(1)
				}
			}()
		}
		synctest.Wait()
		if err := r.taskFor(2).spreader(ctx, src)(8, 10<<20, func(pack.Source, int) error { return nil }); err != nil || refused.Load() != 10 {
			t.Errorf("the warm patch ended with %v, and %d cold ones were refused", err, refused.Load())
		}
	})
}

func TestOffersThatAreKnownToBeColdWaitAndAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newRequests(0)
		var queued, stored atomic.Int64
		for range 100 {
			go func() {
				a := &arrival{bodyLen: leastForRequests / 40}
				end := must.Get(q.expectCold(t.Context(), a, func() { queued.Add(1) }))
				defer end()
				must.Do(q.warmThenCold(t.Context(), a, func(_ context.Context, owner uint64) error {
					if owner != coldOwner {
						return bundleread.ErrOnlyOnHosts
					}
					time.Sleep(time.Second)
					stored.Add(1)
					return nil
				}))
			}()
		}
		time.Sleep(5*time.Second + time.Millisecond)
		if queued.Load() != 80 || stored.Load() != 100 {
			t.Errorf("%d were queued, and %d stored", queued.Load(), stored.Load())
		}
	})
}
