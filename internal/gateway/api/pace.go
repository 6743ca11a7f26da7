package api

import (
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/gateway/memory"
)

// A request's body ties up a connection and memory while it is read, so it must keep moving: each stretch of this many
// bytes has a fixed time to arrive. Time that the handler spends between reads, as when it slows an upload on purpose,
// is not counted.
const bodyStretch = 256 << 10

// patience is how long a caller has to send one stretch, and how long it has to send the rest of a
// body that the route answered without reading.
type patience struct{ stretch, unread time.Duration }

var (
	withToken    = patience{time.Minute, 10 * time.Second}
	withoutToken = patience{3 * time.Second, 250 * time.Millisecond}
)

// movingBody is a request's body that fails if the client all but stops sending.
type movingBody struct {
	io.ReadCloser
	control  *http.ResponseController
	hasToken atomic.Bool

	read   int           // bytes of the current stretch
	waited time.Duration // time spent waiting for them

	mu    sync.Mutex
	ended bool // the body has ended or failed, so no deadline is set again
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
	b.read, b.waited = b.read+n, b.waited+time.Since(start)
	if b.read >= bodyStretch {
		b.read, b.waited = 0, 0
	}
	return n, err
}

// answering is called when the answer begins, and limits the wait for any part of the body that the route has not read.
// net/http reads that part before it sends the answer. If it cannot, it closes the connection afterwards.
func (b *movingBody) answering() { b.setDeadline(time.Now().Add(b.patience().unread), false) }

func (b *movingBody) setDeadline(deadline time.Time, last bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.ended {
		_ = b.control.SetReadDeadline(deadline) // fails only where there is no socket
		b.ended = last
	}
}

// pacedWriter cuts off a client that stops taking an answer for which memory is reserved.
type pacedWriter struct {
	http.ResponseWriter
	body    *movingBody
	account *memory.Account
	prefix  string // see prefix.go

	started bool
	paced   bool // memory is reserved for the answer, so it must keep moving as a body must
}

// start runs before the first byte of the answer.
func (w *pacedWriter) start() {
	if w.started {
		return
	}
	w.started = true
	w.body.answering()
	if w.prefix != "" {
		addPrefix(w.Header(), w.prefix)
	}
	// An answer of known length is already in memory, perhaps in a buffer of twice its size. The rest can be given back.
	if n, err := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64); err == nil {
		w.account.Answering(2 * n)
	}
	w.paced = w.account.HasReservation()
}

func (w *pacedWriter) WriteHeader(status int) {
	if status != http.StatusProcessing { // which is no answer yet
		w.start()
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *pacedWriter) Write(p []byte) (written int, _ error) {
	w.start()
	if !w.paced {
		return w.ResponseWriter.Write(p)
	}
	for stretch := range slices.Chunk(p, bodyStretch) {
		_ = w.body.control.SetWriteDeadline(time.Now().Add(stallLimit)) // fails only where there is no socket
		n, err := w.ResponseWriter.Write(stretch)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// Unwrap serves http.ResponseController.
func (w *pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
