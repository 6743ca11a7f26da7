package sim

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/dev/sim/disk"
	"granary/internal/must"
)

func TestBandwidthCoversTheCallsThatANodeSends(t *testing.T) {
	f := newFixture(t)
	caller := New("stager-0", Faults{}, nil)
	caller.CapCalls(f.client.RPC)
	// The link may make up for one slice of idle time, so the bytes take at least this long less that.
	const least = 300 * time.Millisecond
	caller.Set(Change{Bandwidth: new(int64(float64(len(content)) / least.Seconds()))})
	for name, call := range map[string]func(){
		"sending": func() { must.Do(f.put(t.Context(), 2)) },
		"reading": func() {
			if !bytes.Equal(must.Get(f.get(t.Context())), content) {
				t.Error("wrong bytes")
			}
		},
	} {
		start := time.Now()
		call()
		if took := time.Since(start); took < least-catchUp {
			t.Errorf("%s took %v, which the cap does not allow", name, took)
		}
	}
}

func TestSentAndServedRequestsShareOneLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, start := New("stager-0", Faults{Bandwidth: 1e6}, nil), time.Now()
		var wg sync.WaitGroup
		wg.Go(func() {
			n.Wrap(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 2e6)) })).
				ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
		})
		must.Get(io.ReadAll(n.capped(t.Context(), io.NopCloser(bytes.NewReader(make([]byte, 3e6))), &n.out)))
		wg.Wait()
		if took := time.Since(start); (took - 5*time.Second).Abs() > 100*time.Millisecond {
			t.Errorf("5 MB left in %v", took)
		}
	})
}

func TestAnAnswerDoesNotQueueBehindBulkCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, start := New("stager-0", Faults{Bandwidth: 1e6}, nil), time.Now()
		var wg sync.WaitGroup
		for range 100 {
			body := n.capped(t.Context(), io.NopCloser(bytes.NewReader(make([]byte, 50e3))), &n.out)
			body.bulk = true
			wg.Go(func() { must.Get(body.WriteTo(io.Discard)) })
		}
		time.Sleep(time.Second)
		n.Wrap(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("stored")) })).
			ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
		waited := time.Since(start) - time.Second
		wg.Wait()
		if took := time.Since(start); waited > 2*slice || (took-5*time.Second).Abs() > 100*time.Millisecond {
			t.Errorf("the answer waited %v, and 5 MB left in %v", waited, took)
		}
	})
}

func TestDiskReadsShareTheCapOnlyWhileItIsSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readTwice := func() time.Duration {
			start := time.Now()
			var wg sync.WaitGroup
			for range 2 {
				wg.Go(func() { disk.Read(t.Context(), 3e6) })
			}
			wg.Wait()
			return time.Since(start).Round(time.Second)
		}
		n := New("stager-0", Faults{}, nil)
		before := readTwice()
		n.Set(Change{DiskBandwidth: new(int64(1e6))})
		during := readTwice()
		n.Reset()
		if after := readTwice(); before != 0 || during != 6*time.Second || after != 0 {
			t.Fatalf("6 MB took %v before, %v during and %v after", before, during, after)
		}
	})
}
