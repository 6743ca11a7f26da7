package kept

import (
	"bytes"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"granary/internal/format/bundle"
	"granary/internal/linux"
	"granary/internal/piece"
)

// Copy is an open copy of a generation. It may have holes, and its reader must check its bytes.
type Copy struct {
	*os.File
	isKept bool                   // and not staged
	whole  struct{ off, end int } // the last stretch that was found to have no hole
}

// Open opens the generation's staged copy if it still has one here, and otherwise its kept copy.
func (s *Shelf) Open(gen uint64) (*Copy, error) {
	f, err := s.store.Open(piece.CopyName(gen, gen))
	isKept := errors.Is(err, piece.ErrNotFound)
	if isKept {
		f, err = os.Open(s.path(gen))
	}
	if err != nil {
		return nil, err
	}
	c := &Copy{File: f, isKept: isKept}
	// Looking for a hole takes the kernel a step for each page, so a file that takes its whole length is not searched.
	if info, err := f.Stat(); err == nil && onDisk(info) >= info.Size() {
		c.whole.end = int(info.Size())
	}
	return c, nil
}

// HoleAfter returns the offset of the first hole at or after off. The end of the file counts as a hole. It may move
// the file's position. It does not see a gap inside a disk block, which only Check finds.
func (c *Copy) HoleAfter(off int) int {
	if off < c.whole.off || off >= c.whole.end {
		hole, err := c.Seek(int64(off), unix.SEEK_HOLE)
		if err != nil {
			return off
		}
		c.whole.off, c.whole.end = off, int(hole)
	}
	return c.whole.end
}

// sectorLen divides the block size of every file system.
const sectorLen = 512

// Check checks the frames of chunks [start, end), as they were read from the copy. It returns ErrMiss if the first wrong one lies
// partly in a gap. Fills start and end inside disk blocks, and the rest of such a block reads as zeros without being a hole.
func (c *Copy) Check(t bundle.Table, start, end int, frames []byte) error {
	for i := start; i < end; i++ {
		frame := frames[t.Offset(i)-t.Offset(start) : t.Offset(i+1)-t.Offset(start)]
		if err := t.Check(i, i+1, frame); err != nil && c.isKept && hasBlankSector(t.Offset(i), frame) {
			return ErrMiss
		} else if err != nil {
			return err
		}
	}
	return nil
}

// hasBlankSector reports whether bytes that lie at off have only zeros in one of the sectors that they touch.
func hasBlankSector(off int, b []byte) bool {
	for _, part := range cutAtMultiples(sectorLen, off, b) {
		if len(bytes.TrimLeft(part, "\x00")) == 0 {
			return true
		}
	}
	return false
}

// Explain takes the failure to read or check bytes [off, end). It returns ErrMiss instead if some of them have been evicted.
// It must look again, since a hole can be made in a copy that is open.
func (c *Copy) Explain(failure error, off, end int) error {
	c.whole.off, c.whole.end = 0, 0
	if c.HoleAfter(off) < end {
		return ErrMiss
	}
	return failure
}

// WillRead has the disk begin to read n bytes from off.
func (c *Copy) WillRead(off, n int) {
	if n > 0 {
		_ = linux.StartReading(int(c.Fd()), int64(off), int64(n)) // it is only a hint
	}
}

// OpenWhole opens the generation's body and table. It returns ErrMiss unless all n bytes of them are here.
func (s *Shelf) OpenWhole(gen uint64, n int64) (*Copy, error) { return s.openRange(gen, 0, int(n)) }

// openRange opens a copy that has the bytes from off to end, or returns ErrMiss.
func (s *Shelf) openRange(gen uint64, off, end int) (*Copy, error) {
	c, err := s.Open(gen)
	if err != nil {
		return nil, ErrMiss
	}
	if c.HoleAfter(off) < end {
		c.Close()
		return nil, ErrMiss
	}
	return c, nil
}

// Table returns the generation's checked chunk table, or nil if no copy here has it.
func (s *Shelf) Table(ref bundle.Ref) bundle.Table {
	c, err := s.openRange(ref.Gen, int(ref.BodyLen), int(ref.Len()))
	if err != nil {
		return nil
	}
	defer c.Close()
	raw := make([]byte, ref.TableLen)
	if _, err := c.ReadAt(raw, int64(ref.BodyLen)); err != nil {
		return nil
	}
	table, _ := bundle.ParseTable(ref, raw) // a table that is wrong is as good as none
	return table
}

// pagesOf returns the pages that are here, among the generation's first n bytes.
func (s *Shelf) pagesOf(gen uint64, n int) (pages Pages) {
	c, err := s.Open(gen)
	if err != nil {
		return pages
	}
	defer c.Close()
	for off := 0; off < min(n, maxPages*PageLen); off += PageLen {
		if end := min(off+PageLen, n); c.HoleAfter(off) >= end {
			pages = pages.With(off, end)
		}
	}
	return pages
}
