package upload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/parallel"
)

// incoming is a bundle on its way through the gateway. Three steps work on one buffer at the same time, each behind
// the one before: the socket fills it, a checker verifies it frame by frame, and the copies send the verified bytes
// to the stagers.
//
// It is safe to send bytes before the whole bundle has been verified. A copy ends with the chunk table, which
// exists only once the body has matched its hash, and a stager discards a copy that is cut off.
type incoming struct {
	buf         []byte
	isPack      bool
	allowPlanes func() error      // if set, it is asked before a frame of xet.BytePlanes is taken
	stagedAs    uint64            // the last new generation for which copies were written
	isBulk      atomic.Bool       // it is large, and is being staged plain
	noChain     bool              // a copy was altered as it was passed on
	yield       func()            // if set, it may hold up a bulk upload between two reads
	readers     sync.WaitGroup    // the goroutines that may still read buf after the upload has been answered
	openings    []uint64          // complete once whole is closed
	parts       []bundle.Table    // set if the check has ended with errSplit
	start       chan bundle.Table // gets the table of the first startLen bytes, or of a shorter body

	mu      sync.Mutex
	checked int
	moved   chan struct{} // closed when checked or table changes
	table   bundle.Table
	wholeAt time.Time
	whole   chan struct{} // closed once table and wholeAt are set
}

// step is how many bytes are read from the socket before the checker is told.
const step = 1 << 20

// startLen is how much of a body shows whether it is likely to become a patch.
const startLen = 2 << 20

// footer starts the metadata that some clients append to a bundle. It is not stored.
var footer = []byte("XETBLOB")

func newIncoming(buf []byte) *incoming {
	return &incoming{buf: buf, moved: make(chan struct{}), whole: make(chan struct{}), start: make(chan bundle.Table, 1)}
}

func alreadyChecked(body []byte, table bundle.Table) *incoming {
	in := newIncoming(body)
	in.advance(len(body), table)
	return in
}

func (in *incoming) advance(checked int, table bundle.Table) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.checked, in.table = checked, table
	close(in.moved)
	in.moved = make(chan struct{})
	if table != nil {
		in.wholeAt = time.Now()
		close(in.whole)
	}
}

// body returns the verified bytes. It and in.table may be used only once in.whole is closed.
func (in *incoming) body() []byte { return in.buf[:in.checked] }

// await waits until the whole body has been verified. If that has happened, it succeeds even though ctx has ended.
func (in *incoming) await(ctx context.Context) error {
	select {
	case <-in.whole:
	case <-ctx.Done():
	}
	select {
	case <-in.whole:
		return nil
	default:
		return context.Cause(ctx)
	}
}

// matches reports whether the body is, byte for byte, that of a stored generation. The same chunks do not match if
// the client compressed them differently. It waits for the whole body, unless the length already rules out a match.
func (in *incoming) matches(ctx context.Context, ref bundle.Ref) bool {
	return int(ref.BodyLen) <= len(in.buf) && in.await(ctx) == nil && in.table.Ref(ref.Gen, ref.Hash) == ref
}

// storedLen is the most that the body and its table can take.
func (in *incoming) storedLen() int64 {
	return int64(len(in.buf) + bundle.TableLen(min(len(in.buf)/(xet.FrameHeaderLen+1), xet.MaxBundleChunks)))
}

// exactLen is the length of the body and its table. It may be used only once in.whole is closed.
func (in *incoming) exactLen() int64 { return int64(in.checked + len(in.table)) }

// receive reads the body and checks it against hash.
func (in *incoming) receive(body io.Reader, hash xet.Hash) error {
	filled, verdict := make(chan int, len(in.buf)/step+1), make(chan error, 1)
	go func() { verdict <- in.check(filled, hash) }()
	var err error
	for at := 0; at < len(in.buf) && err == nil; {
		if in.isBulk.Load() && in.yield != nil {
			in.yield()
		}
		end := min(at+step, len(in.buf))
		if _, err = io.ReadFull(body, in.buf[at:end]); err == nil {
			at = end
			filled <- at
		}
	}
	close(filled)
	bad := <-verdict
	if err == nil {
		return bad
	}
	return fmt.Errorf("reading the bundle: %w", err)
}

// check verifies the frames as they arrive, and builds the chunk table. filled delivers how many bytes the buffer has.
func (in *incoming) check(filled <-chan int, want xet.Hash) error {
	decoder := xet.Decoders.Get()
	defer xet.Decoders.Put(decoder)
	var tree xet.Tree
	var table bundle.Table
	at, end, started := 0, 0, false
	for end = range filled {
		for end-at >= xet.FrameHeaderLen && !bytes.HasPrefix(in.buf[at:end], footer) {
			h, err := xet.ParseFrameHeader(in.buf[at:end])
			if err != nil {
				return err
			}
			if h.Len > end-at {
				break
			}
			if h.Scheme == xet.BytePlanes && in.allowPlanes != nil {
				if err := in.allowPlanes(); err != nil {
					return err
				}
			}
			if len(in.openings) == xet.MaxBundleChunks {
				return fmt.Errorf("%w: a bundle may hold %d chunks", xet.ErrMalformed, xet.MaxBundleChunks)
			} else if xet.StartsPart(table.DecodedOffset(table.Chunks()), h.Size) {
				in.parts, table = append(in.parts, table), nil
			}
			frame := in.buf[at : at+h.Len]
			chunk, err := decoder.Decode(frame)
			if err != nil {
				return err
			}
			hash := xet.ChunkHash(chunk)
			tree.Add(hash, len(chunk))
			table, in.openings = table.Append(hash, frame, chunk), append(in.openings, Opening(chunk))
			at += h.Len
		}
		if in.parts != nil {
			continue
		}
		in.advance(at, nil)
		if !started && end >= min(startLen, len(in.buf)) {
			in.start <- table
			started = true
		}
	}
	if at == 0 || end < len(in.buf) || at < end && !bytes.HasPrefix(in.buf[at:], footer) {
		return fmt.Errorf("%w: the bundle ends inside a chunk", xet.ErrMalformed)
	}
	if got := tree.BundleHash(); got != want {
		return fmt.Errorf("%w: the chunks of bundle %s hash to %s", xet.ErrMalformed, want, got)
	}
	if in.parts != nil {
		in.parts = append(in.parts, table)
		return errSplit
	}
	in.advance(at, table)
	return nil
}

// checkAgain compares the whole body with its table once more, to catch bits that have flipped in memory. The
// client is waiting, so a few cores share the work.
func (in *incoming) checkAgain() error {
	const shares = 4
	return parallel.For(context.Background(), shares, shares, func(_ context.Context, i int) error {
		from, to := in.table.Chunks()*i/shares, in.table.Chunks()*(i+1)/shares
		return in.table.Check(from, to, in.body()[in.table.Offset(from):in.table.Offset(to)])
	})
}

// copyTo writes the body as it is checked, then the table. It leaves out the first sent bytes of them.
func (in *incoming) copyTo(ctx context.Context, w io.Writer, sent int) error {
	for {
		in.mu.Lock()
		checked, table, moved := in.checked, in.table, in.moved
		in.mu.Unlock()
		if sent < checked {
			if _, err := w.Write(in.buf[sent:checked]); err != nil {
				return err
			}
			sent = checked
		}
		if table != nil {
			_, err := w.Write(table[min(sent-checked, len(table)):])
			return err
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
