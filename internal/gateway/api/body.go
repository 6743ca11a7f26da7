package api

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// A body holds a connection and memory while it is read, so it must keep moving:
// each stretch of this many bytes has a fixed time to arrive. Time that the handler
// spends between reads, as when it holds an upload on purpose, is not counted.
const bodyStretch = 256 << 10

// patience is how long a caller has to send one stretch, and how long to finish a
// body that the handler has answered without reading.
type patience struct{ stretch, unread time.Duration }

var (
	withToken    = patience{time.Minute, 10 * time.Second}
	withoutToken = patience{3 * time.Second, 250 * time.Millisecond}
)

// Body is r.Body, failing if the client all but stops sending. Behind Limit, r.Body does so itself.
func Body(w http.ResponseWriter, r *http.Request) io.Reader {
	if r.Context().Value(bodyKey{}) != nil {
		return r.Body
	}
	b := newMovingBody(w, r)
	b.hasToken.Store(true)
	return b
}

type bodyKey struct{}

type movingBody struct {
	io.ReadCloser
	control  *http.ResponseController
	hasToken atomic.Bool

	read   int           // of this stretch
	waited time.Duration // for it

	mu    sync.Mutex
	ended bool // there is nothing more to wait for
}

func newMovingBody(w http.ResponseWriter, r *http.Request) *movingBody {
	return &movingBody{ReadCloser: r.Body, control: http.NewResponseController(w), ended: r.ContentLength == 0}
}

func (b *movingBody) patience() patience {
	if b.hasToken.Load() {
		return withToken
	}
	return withoutToken
}

func (b *movingBody) Read(p []byte) (int, error) {
	start := time.Now()
	b.setDeadline(start.Add(b.patience().stretch-b.waited), false)
	n, err := b.ReadCloser.Read(p)
	switch err {
	case nil:
	case io.EOF:
		// After the body the server reads on, to notice a client that leaves. That read must not time out.
		b.setDeadline(time.Time{}, true)
	default:
		b.setDeadline(start, true)
	}
	if b.read, b.waited = b.read+n, b.waited+time.Since(start); b.read >= bodyStretch {
		b.read, b.waited = 0, 0
	}
	return n, err
}

// answering bounds the wait for what is unread of the body. The server reads that
// before it sends an answer, and closes the connection afterwards if it cannot.
func (b *movingBody) answering() { b.setDeadline(time.Now().Add(b.patience().unread), false) }

func (b *movingBody) setDeadline(deadline time.Time, last bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.ended {
		_ = b.control.SetReadDeadline(deadline) // fails only where there is no socket
		b.ended = last
	}
}
