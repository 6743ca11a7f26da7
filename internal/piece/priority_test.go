package piece

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/must"
)

// slowLink is one request's end of a link of 16 KiB a second, which all requests share in turns.
type slowLink struct {
	*httptest.ResponseRecorder
	turn chan struct{}
}

func (l slowLink) Write(p []byte) (int, error) {
	const packet, bytesPerSecond = 256, 16 << 10
	for rest := len(p); rest > 0; rest -= packet {
		l.turn <- struct{}{}
		time.Sleep(time.Duration(min(rest, packet)) * time.Second / bytesPerSecond)
		<-l.turn
	}
	return l.ResponseRecorder.Write(p)
}

// timeReads has each caller read one shard over a slow link, all at once, and returns the simulated time that each took.
func timeReads(t *testing.T, sizes map[string]int) map[string]time.Duration {
	took := map[string]time.Duration{}
	synctest.Test(t, func(t *testing.T) {
		s, mux, name, data := must.Get(Open(t.TempDir(), 0)), http.NewServeMux(), Name{1, 2, 3}, bytes.Repeat([]byte("0123456789"), 200_000)
		s.Register(mux)
		must.Get(s.Put(Put{Name: name, Len: int64(len(data))}, bytes.NewReader(data)))
		var mu sync.Mutex
		var reads sync.WaitGroup
		turn, began := make(chan struct{}, 1), time.Now()
		for caller, size := range sizes {
			reads.Go(func() {
				req := httptest.NewRequestWithContext(t.Context(), http.MethodGet, PiecePath+name.String(), nil)
				req.Header.Set("Range", fmt.Sprintf("bytes=0-%d", size-1))
				req.Header.Set("Granary-Caller", caller)
				w := slowLink{httptest.NewRecorder(), turn}
				mux.ServeHTTP(w, req)
				if !bytes.Equal(w.Body.Bytes(), data[:size]) {
					t.Errorf("%s got %d bytes, which are not its %d", caller, w.Body.Len(), size)
				}
				mu.Lock()
				defer mu.Unlock()
				took[caller] = time.Since(began)
			})
		}
		reads.Wait()
	})
	return took
}

func TestUsersReadBeforeBackgroundWork(t *testing.T) {
	const size = 1 << 20
	alone := timeReads(t, map[string]int{"gateway-0": size})["gateway-0"]
	crowded := timeReads(t, map[string]int{"gateway-0": size, "stager-0": size, "stager-1": size, "stager-2": size, "control-0": size})
	if crowded["gateway-0"] > alone*3/2 {
		t.Errorf("a user's read takes %v alone, and %v beside four others", alone, crowded["gateway-0"])
	}
	audits := map[string]int{"gateway-0": 64 << 10}
	for i := range 4 {
		audits[fmt.Sprint("stager-", i)] = 64 << 10
	}
	if took := timeReads(t, audits)["gateway-0"]; took > alone/16*3/2 {
		t.Errorf("a user's read of one block takes %v beside four others", took)
	}
	if took := timeReads(t, map[string]int{"stager-0": size})["stager-0"]; took != alone {
		t.Errorf("with no user about, a background read takes %v and not %v", took, alone)
	}
}

func TestBackgroundWorkIsNotStarved(t *testing.T) {
	took := timeReads(t, map[string]int{"gateway-0": 2_000_000, "stager-0": 128 << 10, "stager-1": 5 << 10})
	if took["stager-0"] >= took["gateway-0"] {
		t.Errorf("repair waited until the user had finished: %v", took)
	}
	if took["stager-1"] > time.Second {
		t.Errorf("reading back the last block of a shard waited: %v", took)
	}
}
