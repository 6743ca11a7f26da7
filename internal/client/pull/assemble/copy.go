package assemble

import (
	"cmp"
	"errors"
	"io"
	"os"
	"syscall"
)

// eachSource calls do for each copy, with its source open.
func eachSource(copies []localCopy, do func(*os.File, localCopy) error) (err error) {
	var src *os.File
	defer func() { src.Close() }()
	for i, c := range copies {
		if i == 0 || c.path != copies[i-1].path {
			src.Close()
			if src, err = os.Open(c.path); err != nil {
				return err
			}
		}
		if err := do(src, c); err != nil {
			return err
		}
	}
	return nil
}

// readCopies reads the copies from their local files into the part's data, and returns how many bytes that was.
func (p *part) readCopies(data []byte, copies []localCopy) (n int, err error) {
	err = eachSource(copies, func(src *os.File, c localCopy) error {
		n += c.Len()
		_, err := src.ReadAt(p.within(data, c.Run), c.offset)
		return err
	})
	return n, err
}

// copyLocal writes the part to the draft, if local files have all of it. It checks nothing, and counts the part
// as present even if a local file has gone, because the finished file's SHA-256 will reveal any such fault.
func (p *part) copyLocal() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.present.Load() || len(p.lacks) > 0 {
		return nil
	}
	p.file.writing.Lock()
	defer p.file.writing.Unlock()
	dst, err := p.file.Root.OpenFile(p.file.Draft, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	err = eachSource(p.copies, func(src *os.File, c localCopy) error {
		if s := p.file.Spare; s.Memory(c.target, c.target+int64(c.Len())) != nil && s.Path == c.path && c.offset == c.target &&
			s.Holds(c.target, c.target+int64(c.Len())) != "" {
			return nil // The spare has these bytes already.
		}
		return copyRange(dst, src, c)
	})
	if !DiskFull(err) {
		err = nil
	}
	if err = cmp.Or(err, dst.Close()); err == nil {
		p.setPresent(nil, p.fileBytes())
	}
	return err
}

// Block is the size of the blocks that a copy is arranged to share with its source.
const Block = 4 << 10

// wholeBlocks returns the stretch of a copy that is whole blocks in both files, as its distance from the copy's start
// and its length. There is none if the bytes have moved by anything but whole blocks.
func (c localCopy) wholeBlocks() (head, n int64) {
	head = -c.target & (Block - 1)
	if (c.target-c.offset)%Block != 0 || int64(c.Len()) < head {
		return 0, 0
	}
	return head, (int64(c.Len()) - head) &^ (Block - 1)
}

// copyRange copies within the kernel. A file system that can share blocks between files does so
// only for whole blocks, so those go in a call of their own.
func copyRange(dst, src *os.File, c localCopy) error {
	head, blocks := c.wholeBlocks()
	steps := []int64{head, blocks, int64(c.Len()) - head - blocks}
	_, errDst := dst.Seek(c.target, io.SeekStart)
	_, errSrc := src.Seek(c.offset, io.SeekStart)
	err := cmp.Or(errDst, errSrc)
	for i := 0; i < len(steps) && err == nil; i++ {
		_, err = io.CopyN(dst, src, steps[i])
	}
	return err
}

// DiskFull reports whether err means that a disk, a quota or a limit on file size left no room.
func DiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
