package piece

import (
	"cmp"
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"granary/internal/linux"
	"granary/internal/pool"
)

// A piece goes to its file in whole blocks, however it arrives. The kernel then caches it in large pages, at half the
// cost of writes that end anywhere.
//
// An upload waits for its staged copies, so a copy gets two large blocks, and one fills while the other is written.
// Shards, copies that another stager waits to read, and copies that find all the large blocks taken, get one small block.
const (
	smallBlock = 256 << 10
	largeBlock = 2 << 20
	// largeSpools is how many pieces may have large blocks at once.
	largeSpools = 32
)

var smallBlocks pool.Of[[smallBlock]byte]

// spool writes body to a file, and returns its length. It does not sync the file.
//
// A copy that is neither the keeper's nor passed on is seldom read, so it bypasses the page
// cache. That halves the processor time, and leaves the cache to copies that the next push will read.
func (s *Store) spool(w *blockWriter, p Put, body io.Reader) (int64, error) {
	if p.Name.Index != Copy || p.PassesOn || !s.spools.TryAcquire(1) {
		block := smallBlocks.Get()
		defer smallBlocks.Put(block)
		return io.CopyBuffer(w, wholeBlocks{body}, block[:])
	}
	defer s.spools.Release(1)
	blocks, release := pool.Bytes(2 * largeBlock)
	defer release()
	w.direct = !s.tenant.Wants(p.Name) && linux.BypassCache(int(w.file.Fd()), true) == nil // not every file system can
	err := copyOverlapped(w, wholeBlocks{body}, blocks[:largeBlock], blocks[largeBlock:])
	return w.written, err
}

// copyOverlapped copies r to w, reading into one block while the other is being written.
func copyOverlapped(w io.Writer, r io.Reader, block, other []byte) error {
	var writing errgroup.Group
	for ; ; block, other = other, block {
		n, err := r.Read(block)
		ended := err == io.EOF // only a bare EOF is a clean end
		if ended {
			err = nil
		}
		if err := cmp.Or(writing.Wait(), err); err != nil {
			return err
		}
		filled := block[:n]
		if ended {
			_, err := w.Write(filled)
			return err
		}
		writing.Go(func() error { _, err := w.Write(filled); return err })
	}
}

// wholeBlocks fills the buffer at each Read, unless it also returns an error. Unlike io.ReadFull, it leaves a body that
// has ended distinct from one that was cut off.
type wholeBlocks struct{ io.Reader }

func (r wholeBlocks) Read(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		var more int
		more, err = r.Reader.Read(p[n:])
		n += more
	}
	return n, err
}

// blockWriter writes a file from its start. It makes the disk begin while the rest of the piece is still arriving, so
// that the final sync has little left to do.
type blockWriter struct {
	file    vfs.File
	arrival *arrival // it may be nil
	direct  bool     // the file bypasses the page cache
	written int64
	started int64 // the disk has been given the bytes before this offset
}

func (w *blockWriter) Write(p []byte) (n int, err error) {
	defer func() { w.arrival.advance(n, nil) }()
	if w.direct && len(p) == largeBlock { // direct I/O cannot write the piece's end, which may have any length
		n, err = w.file.Write(p)
		w.written += int64(n)
		w.started = w.written
		if !errors.Is(err, syscall.EINVAL) { // a file system may accept the flag and refuse the write
			return n, err
		}
	}
	more, err := w.writeCached(p[n:])
	return n + more, err
}

func (w *blockWriter) writeCached(p []byte) (int, error) {
	if w.direct {
		if err := linux.BypassCache(int(w.file.Fd()), false); err != nil {
			return 0, err
		}
		w.direct = false
	}
	n, err := w.file.Write(p)
	w.written += int64(n)
	if w.written-w.started >= largeBlock {
		_ = linux.StartWriting(int(w.file.Fd()), w.started, largeBlock) // the sync reports any failure
		w.started += largeBlock
	}
	return n, err
}
