package upload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// source is a bundle on its way through the gateway. Three stages overlap on
// one buffer: the socket fills it, a checker follows frame by frame, and the
// copies to stagers follow the checker. A stager keeps nothing until it has the
// table, which exists only once the whole body has matched its hash.
type source struct {
	buf     []byte
	readers sync.WaitGroup // goroutines that may still read buf after the upload is answered

	mu      sync.Mutex
	checked int
	moved   chan struct{} // closed when checked or table changes
	table   bundle.Table
	whole   chan struct{} // closed once table is set
}

// step is how many bytes pass from one stage to the next at a time.
const step = 1 << 20

var footer = []byte("XETBLOB")

func newSource(buf []byte) *source {
	return &source{buf: buf, moved: make(chan struct{}), whole: make(chan struct{})}
}

func checkedSource(body []byte, table bundle.Table) *source {
	s := newSource(body)
	s.advance(len(body), table)
	return s
}

func (s *source) advance(checked int, table bundle.Table) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checked, s.table = checked, table
	close(s.moved)
	s.moved = make(chan struct{})
	if table != nil {
		close(s.whole)
	}
}

// body returns the checked bytes. It and s.table may be used once whole is closed.
func (s *source) body() []byte { return s.buf[:s.checked] }

// await waits until the body is whole. A body that is whole counts even if ctx has ended.
func (s *source) await(ctx context.Context) error {
	select {
	case <-s.whole:
	case <-ctx.Done():
	}
	select {
	case <-s.whole:
		return nil
	default:
		return context.Cause(ctx)
	}
}

// matches reports whether the body is byte for byte that of a generation, which it is not
// if the client compressed it differently. Unless the length rules that out, it waits for the body.
func (s *source) matches(ctx context.Context, ref bundle.Ref) bool {
	return int(ref.BodyLen) <= len(s.buf) && s.await(ctx) == nil && s.table.Ref(ref.Gen, ref.Hash) == ref
}

// storedLen is the most that the body and its table can take.
func (s *source) storedLen() int64 {
	return int64(len(s.buf) + bundle.TableLen(min(len(s.buf)/(xet.FrameHeaderLen+1), xet.MaxBundleChunks)))
}

// receive reads the body and checks it against hash.
func (s *source) receive(body io.Reader, hash xet.Hash) error {
	filled, verdict := make(chan int, len(s.buf)/step+1), make(chan error, 1)
	go func() { verdict <- s.check(filled, hash) }()
	var err error
	for at := 0; at < len(s.buf) && err == nil; {
		end := min(at+step, len(s.buf))
		if _, err = io.ReadFull(body, s.buf[at:end]); err == nil {
			at = end
			filled <- at
		}
	}
	close(filled)
	if bad := <-verdict; err == nil {
		return bad
	}
	return fmt.Errorf("reading the bundle: %w", err)
}

func (s *source) check(filled <-chan int, want xet.Hash) error {
	decoder := xet.Decoders.Get()
	defer xet.Decoders.Put(decoder)
	var tree xet.Tree
	var table bundle.Table
	at, end := 0, 0
	for end = range filled {
		for end-at >= xet.FrameHeaderLen && !bytes.HasPrefix(s.buf[at:end], footer) {
			h, err := xet.ParseFrameHeader(s.buf[at:end])
			if err != nil {
				return err
			}
			if h.Len > end-at {
				break
			}
			if n := table.Chunks(); n == xet.MaxBundleChunks || table.DecodedOffset(n)+h.Size > xet.MaxBundleDecoded {
				return fmt.Errorf("%w: a bundle may hold %d chunks and %d bytes", xet.ErrMalformed, xet.MaxBundleChunks, xet.MaxBundleDecoded)
			}
			frame := s.buf[at : at+h.Len]
			chunk, err := decoder.Decode(frame)
			if err != nil {
				return err
			}
			hash := xet.ChunkHash(chunk)
			tree.Add(hash, len(chunk))
			table = table.Append(hash, frame, chunk)
			at += h.Len
		}
		s.advance(at, nil)
	}
	if at == 0 || end < len(s.buf) || at < end && !bytes.HasPrefix(s.buf[at:], footer) {
		return fmt.Errorf("%w: the bundle ends inside a chunk", xet.ErrMalformed)
	}
	if got := tree.BundleHash(); got != want {
		return fmt.Errorf("%w: the chunks of bundle %s hash to %s", xet.ErrMalformed, want, got)
	}
	s.advance(at, table)
	return nil
}

// copyTo writes the body as it is checked, then the table.
func (s *source) copyTo(ctx context.Context, w io.Writer) error {
	for sent := 0; ; {
		s.mu.Lock()
		checked, table, moved := s.checked, s.table, s.moved
		s.mu.Unlock()
		if sent < checked {
			if _, err := w.Write(s.buf[sent:checked]); err != nil {
				return err
			}
			sent = checked
		}
		if table != nil {
			_, err := w.Write(table)
			return err
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
