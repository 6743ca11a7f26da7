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
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/bundle"
	"granary/internal/origin"
	"granary/internal/rpc"
	"granary/internal/xet"
)

// A gateway answers a pagesRequest with a stream of records. Each starts with
// two little-endian words: the length of the bytes that follow, and the checksum
// of the page they belong to. With a length of zero, the second word is a signal.
const (
	pagesPath = "/v1/cache/pages"
	recordLen = 8
)

const (
	signalWaiting = iota // tells a slow origin from a stalled gateway
	signalGone
	signalUnreadable
	signalNotHeld
)

const (
	waitingEvery = 250 * time.Millisecond
	silenceLimit = 4 * time.Second
)

var errNotHeld = errors.New("the gateway does not hold the page")

var signals = map[uint32]error{signalGone: origin.ErrGone, signalUnreadable: origin.ErrUnreadable, signalNotHeld: errNotHeld}

// span is the pages [First, End) of a bundle. The table comes in a span of its own.
type span struct {
	Ref        bundle.Ref
	First, End int
}

func (s span) check() error {
	table := s.First == tableIndex && s.End == tableIndex+1
	body := 0 <= s.First && s.First < s.End && s.End <= pagesIn(int(s.Ref.BodyLen))
	if !table && !body || s.Ref.BodyLen > 2*xet.MaxBundleLen || s.Ref.TableLen > bundle.MaxTableLen {
		return rpc.Errorf(http.StatusBadRequest, "no such pages")
	}
	return nil
}

type pagesRequest struct {
	Span     span
	HeldOnly bool
}

// Register adds the routes that other gateways call.
func (c *Cache) Register(mux *http.ServeMux) {
	mux.HandleFunc("POST "+pagesPath, c.servePages)
	loadMethod.Handle(mux, c.serveLoad)
}

func (c *Cache) servePages(w http.ResponseWriter, r *http.Request) {
	var req pagesRequest
	body, err := io.ReadAll(io.LimitReader(r.Body, 1<<10))
	if err := errors.Join(err, cbor.Unmarshal(body, &req), req.Span.check()); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	out := newRecordWriter(w)
	defer out.close()
	s := req.Span
	reader := c.newReader(s.Ref, s.First, s.End)
	if req.HeldOnly {
		reader.end, reader.heldOnly = s.First, true
	}
	for i := s.First; i < s.End && err == nil; i++ {
		if err = reader.visit(r.Context(), i, 0, pageLen(s.Ref, i), func(p part) error { return out.write(p.data, p.sum) }); err == nil {
			c.count(toPeer, pageLen(s.Ref, i))
		}
	}
	for signal, meaning := range signals {
		if errors.Is(err, meaning) {
			_ = out.write(nil, signal) // the caller takes a cut stream for a failure too
		}
	}
}

// recordWriter writes records, and signalWaiting whenever there are none.
type recordWriter struct {
	mu     sync.Mutex
	w      http.ResponseWriter
	timer  *time.Timer
	closed bool
}

func newRecordWriter(w http.ResponseWriter) *recordWriter {
	out := &recordWriter{w: w}
	out.mu.Lock()
	defer out.mu.Unlock()
	out.timer = time.AfterFunc(waitingEvery, func() { _ = out.write(nil, signalWaiting) }) // the next page's write fails too
	return out
}

func (o *recordWriter) write(data []byte, word uint32) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return io.ErrClosedPipe
	}
	var head [recordLen]byte
	binary.LittleEndian.PutUint32(head[:], uint32(len(data)))
	binary.LittleEndian.PutUint32(head[4:], word)
	control := http.NewResponseController(o.w)
	deadlineErr := control.SetWriteDeadline(time.Now().Add(giveUpAfter))
	_, headErr := o.w.Write(head[:])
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

// read fills pages from another gateway, and calls done with the checksum of each.
func (p *peers) read(ctx context.Context, from peerSource, ref bundle.Ref, pages []*page, done func(uint32)) (err error) {
	if !p.usable(gateway{Peer: from.Peer}) { // since this fill began to queue
		return errNotHeld
	}
	defer func() {
		if err != nil && ctx.Err() == nil && !errors.Is(err, errNotHeld) && !errors.Is(err, origin.ErrGone) && !errors.Is(err, origin.ErrUnreadable) {
			p.shun(from.Peer, err)
		}
	}()
	call, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(p.silence, func() { cancel(errors.New("it has gone silent")) })
	defer silence.Stop()

	body, err := cbor.Marshal(pagesRequest{span{ref, pages[0].index, pages[0].index + len(pages)}, from.heldOnly})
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
	for _, page := range pages {
		sum, err := readPage(in, page.data)
		if err != nil {
			_, _ = in.Read(make([]byte, 1)) // after a signal, meeting the end keeps the connection
			return fmt.Errorf("%s: generation %d: %w", from.Name, ref.Gen, err)
		}
		done(sum)
	}
	_, _ = io.CopyN(io.Discard, in, 64) // likewise
	return nil
}

// watched puts off a timer for as long as bytes arrive.
type watched struct {
	io.Reader
	putOff func()
}

func (w *watched) Read(b []byte) (int, error) {
	w.putOff()
	return w.Reader.Read(b)
}

func readPage(in io.Reader, dst []byte) (sum uint32, err error) {
	var head [recordLen]byte
	for rest := dst; len(rest) > 0; {
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return 0, err
		}
		n, word := int64(binary.LittleEndian.Uint32(head[:])), binary.LittleEndian.Uint32(head[4:])
		switch {
		case n == 0 && word == signalWaiting:
			continue
		case n == 0 && signals[word] != nil:
			return 0, signals[word]
		case n == 0 || n > int64(len(rest)):
			return 0, bundle.ErrCorrupt
		}
		if _, err := io.ReadFull(in, rest[:n]); err != nil {
			return 0, err
		}
		rest, sum = rest[n:], word
	}
	if checksum(dst) != sum {
		return 0, bundle.ErrCorrupt
	}
	return sum, nil
}
