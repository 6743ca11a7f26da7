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

// noticedBody calls noticed when its first bytes arrive.
type noticedBody struct {
	io.ReadCloser
	noticed func()
}

func (b noticedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.noticed()
	}
	return n, err
}

func TestBusyStagersAreSentOnlyThreeCopies(t *testing.T) {
	r := newRig(t, 0)
	var sent atomic.Int64
	for _, s := range r.all {
		s.set(func(req *http.Request) {
			if req.Method == http.MethodPut {
				time.Sleep(3 * reserveLate)
				req.Body = noticedBody{req.Body, sync.OnceFunc(func() { sent.Add(1); time.Sleep(2 * time.Second) })}
			}
		})
	}
	body, hash := randomBundle(1, 100)
	r.copies(must.Get(r.put(Flow{}, body, hash)), body)
	if sent.Load() != storage.Copies {
		t.Errorf("%d stagers were sent the bundle", sent.Load())
	}
}
