package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"granary/internal/piece"
	"granary/internal/rpc"
)

// hangLimit is how long a request may hang before its connection is broken. A server cannot notice that the caller has
// left while the body is unread, so hung requests would otherwise pile up for ever.
const hangLimit = time.Minute

var errInjected = errors.New("simulated failure")

// request is one request on its way through the faults. It draws its random numbers once, and at every step compares
// them with the current Faults. So a change of the Faults both starts and ends trouble for requests that are already in
// flight.
type request struct {
	node   *Node
	ctx    context.Context
	caller string
	piece  bool
	broken atomic.Bool

	stallDraw, errorDraw, corruptDraw float64
	faultPosition                     float64 // how far into the body a stall or flip comes
}

func (n *Node) serve(next http.Handler, w http.ResponseWriter, r *http.Request) {
	q := &request{node: n, ctx: r.Context(), caller: rpc.Caller(r), piece: strings.HasPrefix(r.URL.Path, piece.PiecePath),
		stallDraw: rand.Float64(), errorDraw: rand.Float64(), corruptDraw: rand.Float64(), faultPosition: rand.Float64()}
	reply := &replyWriter{ResponseWriter: w, request: q, counted: q.piece && r.Method == http.MethodGet}
	if reply.counted {
		n.gets.Add(1)
	} else if q.piece {
		n.puts.Add(1)
	}
	if q.awaitLatency() == nil && q.gate(q.requestLost) == nil {
		body := &requestBody{ReadCloser: r.Body, request: q}
		length, _ := strconv.ParseInt(r.URL.Query().Get("len"), 10, 64)
		body.stallAt = int64(q.faultPosition * float64(length))
		// The handler gets a copy of the request, because net/http still uses the original's Body.
		inner := *r
		inner.Body = body
		var w http.ResponseWriter = reply
		if q.piece && r.Method == http.MethodPut && rand.Float64() < n.current.Load().DropWrites {
			w = dropping(w, r, next)
		}
		next.ServeHTTP(w, &inner)
		_ = reply.awaitReply(true)
	}
	if q.broken.Load() {
		panic(http.ErrAbortHandler) // net/http's way to drop a connection
	}
}

func (q *request) requestLost(c *conditions) bool { return slices.Contains(c.cut.Requests, q.caller) }
func (q *request) replyLost(c *conditions) bool   { return slices.Contains(c.cut.Replies, q.caller) }

// awaitLatency delays the request by the node's latency.
func (q *request) awaitLatency() error {
	for start := time.Now(); ; {
		c := q.node.current.Load()
		if replaced, err := q.sleep(c, start.Add(c.Latency)); !replaced {
			return err
		}
	}
}

// gate hangs while the conditions block the request, and fails if the request was drawn to fail.
func (q *request) gate(blocked func(*conditions) bool) error {
	for limit := time.Now().Add(hangLimit); !q.broken.Load(); {
		c := q.node.current.Load()
		if q.errorDraw < c.Error {
			break
		}
		if !blocked(c) {
			return nil
		}
		if replaced, _ := q.sleep(c, limit); !replaced {
			break
		}
	}
	q.broken.Store(true)
	return errInjected
}

// pace waits until l has carried n bytes.
func (q *request) pace(l *link, n int64) error {
	for c := q.node.current.Load(); c.Bandwidth > 0; c = q.node.current.Load() {
		if replaced, err := q.sleep(c, l.book(n, c.Bandwidth)); !replaced {
			return err
		}
	}
	return nil
}

// sleep returns at the given time, or sooner if c is replaced or the caller leaves.
func (q *request) sleep(c *conditions, until time.Time) (replaced bool, err error) {
	wait := time.Until(until)
	if wait <= 0 {
		return false, nil
	}
	select {
	case <-time.After(wait):
		return false, nil
	case <-c.replaced:
		return true, nil
	case <-q.ctx.Done():
		q.broken.Store(true)
		return false, q.ctx.Err()
	}
}

type requestBody struct {
	io.ReadCloser
	*request
	read, stallAt int64
	// unpaced is the bytes that were read since the last call of pace. That is called once for each step and not for
	// each read, so that a request with small reads gets its full share of the link.
	unpaced int64
}

func (b *requestBody) Read(p []byte) (int, error) {
	step := b.node.current.Load().step()
	n, readErr := b.ReadCloser.Read(p[:min(int64(len(p)), max(step-b.unpaced, 1))])
	b.read += int64(n)
	b.unpaced += int64(n)
	err := b.gate(func(c *conditions) bool {
		return b.requestLost(c) || b.piece && b.read > b.stallAt && b.stallDraw < c.Stall
	})
	if err == nil && (b.unpaced >= step || readErr != nil) {
		err = b.pace(&b.node.in, b.unpaced)
		b.unpaced = 0
	}
	if err != nil {
		return 0, err
	}
	if b.piece {
		b.node.bytesIn.Add(int64(n))
	}
	return n, readErr
}

type replyWriter struct {
	http.ResponseWriter
	*request
	counted bool // the reply is a piece, so it counts in Stats
	written int64
	faultAt int64 // the offset in the body at which a stall or a flipped byte comes
	flipped bool
}

func (w *replyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *replyWriter) WriteHeader(status int) {
	if status < http.StatusOK && w.replyLost(w.node.current.Load()) {
		return
	}
	w.counted = w.counted && status < http.StatusMultipleChoices
	length, _ := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64)
	w.faultAt = int64(w.faultPosition * float64(length))
	w.ResponseWriter.WriteHeader(status)
}

// awaitReply blocks while the reply is cut off or stalled.
func (w *replyWriter) awaitReply(mayStall bool) error {
	return w.gate(func(c *conditions) bool { return w.replyLost(c) || mayStall && w.stallDraw < c.Stall })
}

// next waits until the reply may send more, and returns how many of the n remaining bytes to send now. flip is the
// index of the byte among them to corrupt, or -1.
func (w *replyWriter) next(n int64) (step, flip int64, err error) {
	step, flip = min(n, w.node.current.Load().step()), -1
	reached := w.written+step > w.faultAt
	if err := errors.Join(w.pace(&w.node.out, step), w.awaitReply(reached)); err != nil {
		return 0, 0, err
	}
	if w.counted {
		w.node.bytesOut.Add(step)
		if reached && !w.flipped && w.corruptDraw < w.node.current.Load().Corrupt {
			flip = max(w.faultAt-w.written, 0)
			w.flipped = true
		}
	}
	w.written += step
	return step, flip, nil
}

func (w *replyWriter) Write(p []byte) (sent int, err error) {
	for sent < len(p) {
		step, flip, err := w.next(int64(len(p) - sent))
		if err != nil {
			return sent, err
		}
		part := p[sent:][:step]
		if flip >= 0 {
			part = bytes.Clone(part)
			part[flip] ^= 0xff
		}
		n, err := w.ResponseWriter.Write(part)
		sent += n
		if err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// ReadFrom keeps sendfile in use, so that a simulated host costs what a real one does.
func (w *replyWriter) ReadFrom(r io.Reader) (sent int64, err error) {
	file, ok := r.(*io.LimitedReader)
	if !ok || !w.counted {
		return io.Copy(struct{ io.Writer }{w}, r)
	}
	for file.N > 0 {
		step, flip, err := w.next(file.N)
		if err != nil {
			return sent, err
		}
		src := file.R
		if flip >= 0 {
			part := make([]byte, step)
			if _, err := io.ReadFull(src, part); err != nil {
				return sent, err
			}
			part[flip] ^= 0xff
			src = bytes.NewReader(part)
		}
		n, err := io.CopyN(w.ResponseWriter, src, step)
		sent += n
		file.N -= n
		if err != nil {
			return sent, err
		}
	}
	return sent, nil
}

func (w *replyWriter) Flush() { _ = w.FlushError() }

func (w *replyWriter) FlushError() error {
	if err := w.awaitReply(false); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}
