package pushed

import (
	"bytes"
	"io"
	"slices"

	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// BaseReader fills into from an offset of a base.
type BaseReader func(base string, into []byte, offset int64) error

// Fill reads what a request compares with, which is zeros wherever it has no base.
func (read BaseReader) Fill(into []byte, r patch.Request) error {
	for _, s := range r {
		if s.Base == "" {
			clear(into[:s.Len])
		} else if err := read(s.Base, into[:s.Len], s.BaseOffset); err != nil {
			return err
		}
		into = into[s.Len:]
	}
	return nil
}

// Frames returns the bundle as uncompressed frames, and their length. It rebuilds one block at a time, as it is read.
// The caller must check the chunks' hashes, since a wrong base gives wrong bytes.
func (b Bundle) Frames(read BaseReader) (_ io.Reader, length int64) {
	for _, block := range b {
		length += int64(block.Request.Len() + len(block.Chunks)*xet.FrameHeaderLen)
	}
	return &frames{left: b, read: read}, length
}

// FramesMemory is what reading Frames takes.
func (b Bundle) FramesMemory() int64 {
	longest := patch.BlockLen
	for _, block := range b {
		longest = max(longest, block.Request.Len())
	}
	return int64(longest + patch.WorkMemory(longest))
}

type frames struct {
	left Bundle
	read BaseReader
	// These are of the last block that was rebuilt: its bytes, and the chunks that are not frames yet, with theirs.
	data, rest []byte
	chunks     []xet.Chunk
	frame      bytes.Buffer
}

func (f *frames) Read(into []byte) (int, error) {
	if f.frame.Len() > 0 {
		return f.frame.Read(into)
	}
	if len(f.chunks) == 0 {
		if err := f.rebuild(); err != nil {
			return 0, err
		}
	}
	chunk := f.rest[:f.chunks[0].Size]
	f.chunks, f.rest = f.chunks[1:], f.rest[len(chunk):]
	if len(into) >= xet.FrameHeaderLen+len(chunk) {
		return len(xet.AppendUncompressed(into[:0], chunk)), nil
	}
	f.frame.Reset()
	f.frame.Write(xet.AppendUncompressed(f.frame.AvailableBuffer(), chunk))
	return f.frame.Read(into)
}

func (f *frames) rebuild() error {
	if len(f.left) == 0 {
		return io.EOF
	}
	block := f.left[0]
	f.data = slices.Grow(f.data[:0], max(block.Request.Len(), patch.BlockLen))[:block.Request.Len()]
	if err := f.read.Fill(f.data, block.Request); err != nil {
		return err
	}
	if err := patch.Decode(f.data, f.data, block.Coded); err != nil {
		return err
	}
	f.left, f.chunks, f.rest = f.left[1:], block.Chunks, f.data
	return nil
}
