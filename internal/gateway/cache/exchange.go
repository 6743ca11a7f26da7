package cache

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/bundleread"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
)

// This file has the protocol by which gateways fetch pages from each other.
//
// A gateway answers a pagesRequest with a stream of records. Each record starts with three little-endian 32-bit
// words: the length of the bytes that follow, and then the two edges of the page that they belong to. A record of
// length zero is a signal, and its second word says which. For signalWaiting, the third word is how many bytes have
// arrived so far for the fill that is loading the page, so the caller can keep waiting as long as that grows.

const (
	pagesPath = "/v2/cache/pages"
	recordLen = 12
)

// pingMethod asks a gateway that has failed whether it serves pages again.
const pingMethod rpc.Method[struct{}, struct{}] = "/v2/cache/ping"

const (
	signalWaiting = iota // the page is still being loaded; this tells a slow origin from a stalled gateway
	signalGone
	signalUnreadable
	signalNotCached
	signalReferred
)

const (
	waitingEvery = 250 * time.Millisecond
	silenceLimit = 4 * time.Second
)

var errNotCached = errors.New("the gateway has not cached the page")

var signals = map[uint32]error{signalGone: bundleread.ErrGone, signalUnreadable: bundleread.ErrUnreadable, signalNotCached: errNotCached,
	signalReferred: errReferred}

// isSignalled reports whether err is an answer that a sound gateway may give.
func isSignalled(err error) bool {
	for _, meaning := range signals {
		if errors.Is(err, meaning) {
			return true
		}
	}
	return false
}

// span is the pages [First, End) of a bundle. The table's page is always a span by itself.
type span struct {
	Ref        bundle.Ref
	First, End int
}

func (s span) check() error {
	table := s.First == tableIndex && s.End == tableIndex+1
	body := 0 <= s.First && s.First < s.End && s.End <= pagesIn(int(s.Ref.BodyLen))
	frames := firstFrame <= s.First && s.First < s.End
	if !table && !body && !frames || s.Ref.BodyLen > 2*xet.MaxBundleLen || s.Ref.TableLen > bundle.MaxTableLen {
		return errNoPages
	}
	return nil
}

var errNoPages = rpc.Errorf(http.StatusBadRequest, "no such pages")

// readerFor returns a reader of the pages that another gateway has named.
func (c *Cache) readerFor(ctx context.Context, s span) (_ *reader, err error) {
	g := grid{ref: s.Ref}
	if err = s.check(); err == nil && s.First >= firstFrame {
		if g.frames, err = c.Table(ctx, s.Ref); err == nil && s.End > firstFrame+g.frames.Chunks() {
			err = errNoPages
		}
	}
	return c.newReader(g, s.First, s.End), err
}

type pagesRequest struct {
	Span       span
	CachedOnly bool `cbor:"HeldOnly"`   // the gateway must not fetch the pages that it lacks
	MayRefer   bool `cbor:",omitempty"` // it may answer with signalReferred
}

// Register adds the routes that other gateways call.
func (c *Cache) Register(mux *http.ServeMux) {
	mux.HandleFunc("POST "+pagesPath, c.servePages)
	pingMethod.Handle(mux, func(_ context.Context, none struct{}) (struct{}, error) { return none, nil })
	loadMethod.Handle(mux, c.serveLoad)
	kept.CachedPage.Handle(mux, c.serveCachedPage)
	kept.CachedRanges.Handle(mux, c.serveCachedRanges)
}

func (c *Cache) servePages(w http.ResponseWriter, r *http.Request) {
	var req pagesRequest
	body, err := io.ReadAll(io.LimitReader(r.Body, 1<<10))
	if err := errors.Join(err, cbor.Unmarshal(body, &req), req.Span.check()); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s := req.Span
	var awaited atomic.Int64 // the index of the page that is to be sent next
	awaited.Store(int64(s.First))
	out := newRecordWriter(w, func() int64 { return c.arrivedFor(keyOf(s.Ref, int(awaited.Load()))) })
	defer out.close()
	reader, err := c.readerFor(r.Context(), s)
	if req.CachedOnly || c.peers.current().self.cutOff {
		reader.end, reader.cachedOnly = s.First, true
	} else if err == nil && req.MayRefer && c.refers(s) {
		err = errReferred
	}
	for i := s.First; i < s.End && err == nil; i++ {
		awaited.Store(int64(i))
		if err = reader.visit(r.Context(), i, 0, reader.len(i), out.writePart); err == nil {
			c.count(toPeer, reader.len(i))
		}
	}
	for signal, meaning := range signals {
		if errors.Is(err, meaning) {
			_ = out.write(nil, signal, 0) // if this fails, the stream ends early, which tells the caller of a failure too
		}
	}
}

// recordWriter writes records, and a signalWaiting whenever none has been written for waitingEvery.
type recordWriter struct {
	mu     sync.Mutex
	w      http.ResponseWriter
	timer  *time.Timer
	closed bool
}

func newRecordWriter(w http.ResponseWriter, arrived func() int64) *recordWriter {
	out := &recordWriter{w: w}
	out.mu.Lock()
	defer out.mu.Unlock()
	// The error is ignored, because the next page's write will then fail too.
	out.timer = time.AfterFunc(waitingEvery, func() { _ = out.write(nil, signalWaiting, uint32(arrived())) })
	return out
}

func (o *recordWriter) writePart(p part) error {
	return o.write(p.data, p.edges.Start, p.edges.End)
}

func (o *recordWriter) write(data []byte, second, third uint32) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return io.ErrClosedPipe
	}
	le := binary.LittleEndian
	head := le.AppendUint32(le.AppendUint32(le.AppendUint32(nil, uint32(len(data))), second), third)
	control := http.NewResponseController(o.w)
	deadlineErr := control.SetWriteDeadline(time.Now().Add(giveUpAfter))
	_, headErr := o.w.Write(head)
	_, dataErr := o.w.Write(data)
	defer o.timer.Reset(waitingEvery)
	return errors.Join(deadlineErr, headErr, dataErr, control.Flush())
}

func (o *recordWriter) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
	o.timer.Stop()
}

// read fills pages from another gateway. It checks each page in turn, and then calls done with its edges.
func (p *peers) read(ctx context.Context, from lender, mayRefer bool, check pageCheck, pages []*page, done func(bundle.Edges)) (err error) {
	if !p.usable(gateway{Peer: from.Peer}) { // it has failed since this fill joined the queue
		return errNotCached
	}
	defer func() {
		if err != nil && ctx.Err() == nil && !isSignalled(err) {
			p.shun(from.Peer, err)
		}
	}()
	call, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(p.silence, func() { cancel(errors.New("it has gone silent")) })
	defer silence.Stop()

	body, err := cbor.Marshal(pagesRequest{span{check.ref, pages[0].index, pages[0].index + len(pages)}, from.cachedOnly, mayRefer})
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(call, http.MethodPost, from.URL+pagesPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := p.rpc.Do(from.Peer, req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	in := &watched{resp.Body, func() { silence.Reset(p.silence) }}
	var reported uint32
	waiting := func(arrived uint32) {
		if arrived > reported {
			piece.ReportProgress(ctx, int(arrived-reported))
		}
		reported = arrived
	}
	for _, page := range pages {
		edges, err := readPage(in, page.data, waiting)
		if err == nil {
			err = check.run(page, edges)
		}
		if err != nil {
			_, _ = in.Read(make([]byte, 1)) // reading to the end lets net/http reuse the connection
			return fmt.Errorf("%s: generation %d: %w", from.Name, check.ref.Gen, err)
		}
		done(edges)
	}
	_, _ = io.CopyN(io.Discard, in, 64) // read to the end here too
	return nil
}

// watched calls putOff before each read, to restart the timer that detects silence.
type watched struct {
	io.Reader
	putOff func()
}

func (w *watched) Read(b []byte) (int, error) {
	w.putOff()
	return w.Reader.Read(b)
}

// readPage fills dst from a stream of records. For each signalWaiting, it calls waiting with the bytes that have
// arrived at the other gateway.
func readPage(in io.Reader, dst []byte, waiting func(arrived uint32)) (edges bundle.Edges, err error) {
	var head [recordLen]byte
	for rest := dst; len(rest) > 0; {
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return edges, err
		}
		n, word := int64(binary.LittleEndian.Uint32(head[:])), binary.LittleEndian.Uint32(head[4:])
		switch {
		case n == 0 && word == signalWaiting:
			waiting(binary.LittleEndian.Uint32(head[8:]))
			continue
		case n == 0 && signals[word] != nil:
			return edges, signals[word]
		case n == 0 || n > int64(len(rest)):
			return edges, bundle.ErrCorrupt
		}
		if _, err := io.ReadFull(in, rest[:n]); err != nil {
			return edges, err
		}
		rest, edges = rest[n:], bundle.Edges{Start: word, End: binary.LittleEndian.Uint32(head[8:])}
	}
	return edges, nil
}
