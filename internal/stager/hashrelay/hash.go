package hashrelay

import (
	"context"
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"log/slog"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/dev/sim/disk"
	"granary/internal/dev/sim/flip"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/piece"
	"granary/internal/pool"
	"granary/internal/sha256lanes"
	"granary/internal/stager/kept"
)

const (
	// blockLen is the most bytes that are read, checked, decoded and hashed in one step. The frames and their decoded
	// bytes then both stay in the core's cache.
	blockLen = 256 << 10
	// blocksAhead is how far decoding may be ahead of hashing, if they have a core each. It then rests until it is only
	// wakeAt blocks ahead, because waking it for each block would cost a tenth more.
	blocksAhead, wakeAt = 10, 4
	// diskAhead is how many bytes the disk is asked for before they are needed.
	diskAhead = 4 << 20
)

var (
	blocks       pool.Of[[blockLen]byte]
	storedBlocks pool.Of[[blockLen + xet.MaxFrameLen]byte]
)

var badCopies = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_check_bad_copies_total",
	Help: "Times that a SHA-256 check began on this node's copy of a bundle, and found it corrupt or gone."})

// badCopy says that this node's copy of a bundle did not give the right bytes.
type badCopy struct {
	error
	ref bundle.Ref
}

// blameCopy counts a copy that failed. One that was freed or evicted while its leg waited is no reason for a warning.
func blameCopy(ref bundle.Ref, err error) error {
	if !errors.Is(err, kept.ErrMiss) && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("fetching a bundle, since this node's copy is bad", "generation", ref.Gen, "error", err)
	}
	badCopies.Inc()
	return badCopy{err, ref}
}

// hash returns the state after the stretches' bytes.
func (w *Worker) hash(ctx context.Context, state State, stretches []stretch, awaited bool) (_ State, err error) {
	for len(stretches) > 0 && err == nil {
		framed := 0
		for framed < len(stretches) && stretches[framed].shortcut == nil {
			framed++
		}
		if framed == 0 {
			state, err = w.hashRebuilt(state, stretches[0])
		} else {
			state, err = w.hashFrames(ctx, state, stretches[:framed], awaited)
		}
		stretches = stretches[max(framed, 1):]
	}
	return state, err
}

// hashRebuilt shares a core with other legs if it can, since the bundles of one pack come to be hashed at the same moment.
func (w *Worker) hashRebuilt(from State, s stretch) (State, error) {
	sha, err := sha256lanes.Resume([]byte(from))
	if err != nil {
		return "", err
	}
	start, end := s.table.DecodedOffset(s.start), s.table.DecodedOffset(s.end)
	if !s.shortcut.AddTo(sha, start, end, func(n int) { w.progress.Add(int64(n)) }) {
		return "", errDetour
	}
	readBytes.WithLabelValues("rebuilt").Add(float64(end - start))
	return State(sha.Save()), nil
}

// hashFrames reads, checks and decodes the stretches too. SHA-256 takes most of the time and cannot be split. A second core
// that does the rest saves three tenths of the time, and adds as much to the processor time. So that is only for a leg
// that a client awaits, and while there are cores to spare.
func (w *Worker) hashFrames(ctx context.Context, from State, stretches []stretch, awaited bool) (State, error) {
	sha, err := from.resume()
	if err != nil {
		return "", err
	}
	defer w.hashing.Add(-1)
	if 2*w.hashing.Add(1) <= int64(runtime.GOMAXPROCS(0)) && awaited {
		err = w.hashBesideDecoding(ctx, sha, stretches)
	} else {
		block := blocks.Get()
		defer blocks.Put(block)
		err = w.decode(ctx, stretches, func() []byte { return block[:0] }, func(b []byte) { sha.Write(b) })
	}
	return stateOf(sha), err
}

func (w *Worker) hashBesideDecoding(ctx context.Context, sha hash.Hash, stretches []stretch) (err error) {
	decoded, room := make(chan []byte, blocksAhead), make(chan struct{}, 1)
	go func() {
		defer close(decoded)
		err = w.decode(ctx, stretches, func() []byte { return blocks.Get()[:0] }, func(b []byte) {
			for len(decoded) == cap(decoded) {
				<-room
			}
			decoded <- b
		})
	}()
	for b := range decoded {
		if len(decoded) <= wakeAt {
			select {
			case room <- struct{}{}:
			default:
			}
		}
		sha.Write(b)
		blocks.Put((*[blockLen]byte)(b[:blockLen]))
	}
	return err
}

// decode gives emit the stretches' checked bytes, each time in a block that next has returned.
func (w *Worker) decode(ctx context.Context, stretches []stretch, next func() []byte, emit func([]byte)) error {
	decoder, fate := xet.Decoders.Get(), flip.Draw(flip.Hashed)
	defer xet.Decoders.Put(decoder)
	for _, s := range stretches {
		err := w.read(ctx, s, func(start, end int, frames []byte) (err error) {
			block := next()
			for c := start; c < end && err == nil; c++ {
				n := s.table.Offset(c+1) - s.table.Offset(c)
				block, err = decoder.Append(block, frames[:n])
				frames = frames[n:]
			}
			if err == nil {
				fate.At(flip.Hashed, block)
				w.progress.Add(int64(len(block)))
				emit(block)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// read calls use with the checked frames of chunks [start, end), a block's worth at a time.
func (w *Worker) read(ctx context.Context, s stretch, use func(start, end int, frames []byte) error) error {
	t := s.table
	get := func(off, end int) ([]byte, error) { return s.fetch.data[off-s.fetch.off : end-s.fetch.off], nil }
	check, blame := bundle.Table.Check, func(err error) error { return err }
	if s.fetch == nil {
		c, err := w.shelf.Open(s.ref.Gen)
		if err != nil {
			return blameCopy(s.ref, err)
		}
		defer c.Close()
		buf := storedBlocks.Get()
		defer storedBlocks.Put(buf)
		get, check = readerOf(ctx, c, buf[:], t.Offset(s.start), t.Offset(s.end)), c.Check
		blame = func(err error) error { return blameCopy(s.ref, c.Explain(err, t.Offset(s.start), t.Offset(s.end))) }
	}
	for start := s.start; start < s.end; {
		end := start + 1
		for end < s.end && t.DecodedOffset(end+1)-t.DecodedOffset(start) <= blockLen && t.Offset(end)-t.Offset(start) <= blockLen {
			end++
		}
		frames, err := get(t.Offset(start), t.Offset(end))
		if err == nil {
			err = check(t, start, end, frames)
		}
		if err != nil {
			return blame(fmt.Errorf("generation %d: %w", s.ref.Gen, err))
		}
		piece.ReportProgress(ctx, len(frames))
		if err := use(start, end, frames); err != nil {
			return err
		}
		start = end
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// readerOf returns a function that reads consecutive parts of bytes [first, last) of a copy into buf, and keeps the
// disk ahead of itself.
func readerOf(ctx context.Context, c *kept.Copy, buf []byte, first, last int) func(off, end int) ([]byte, error) {
	asked, counter := first, readBytes.WithLabelValues("kept")
	return func(off, end int) ([]byte, error) {
		for asked < min(end+diskAhead, last) {
			n := min(diskAhead, last-asked)
			c.WillRead(asked, n)
			asked += n
		}
		counter.Add(float64(end - off))
		_, err := c.ReadAt(buf[:end-off], int64(off))
		disk.Read(ctx, end-off)
		return buf[:end-off], err
	}
}
