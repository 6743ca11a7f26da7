package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// File is one safetensors file. Versions in which it is unchanged share the pointer.
type File struct {
	Name string

	header  []byte
	tensors []*tensor
	ends    []int64 // where each tensor ends, counted from the header's end
}

func newFile(name, metadata string, tensors []*tensor) *File {
	f := &File{Name: name, tensors: tensors}
	h := fmt.Appendf(make([]byte, 8), `{"__metadata__":{%s}`, metadata)
	var at int64
	for _, t := range tensors {
		h = fmt.Appendf(h, `,%q:{"dtype":%q,"shape":[%d,%d],"data_offsets":[%d,%d]}`, t.name, t.dtype, t.rows, t.rowLen/widths[t.dtype], at, at+t.size())
		at += t.size()
		f.ends = append(f.ends, at)
	}
	for h = append(h, '}'); len(h)%8 != 0; {
		h = append(h, ' ')
	}
	binary.LittleEndian.PutUint64(h, uint64(len(h)-8))
	f.header = h
	return f
}

// Size is the file's length.
func (f *File) Size() int64 { return int64(len(f.header)) + f.ends[len(f.ends)-1] }

// Reader reads the file from its start.
func (f *File) Reader() *io.SectionReader { return io.NewSectionReader(f, 0, f.Size()) }

// SHA256 computes the file's digest, in hex.
func (f *File) SHA256() string {
	h := sha256.New()
	_, _ = io.Copy(h, f.Reader()) // neither end can fail
	return hex.EncodeToString(h.Sum(nil))
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, off int64) (n int, err error) {
	if off < int64(len(f.header)) {
		n = copy(p, f.header[off:])
	}
	for n < len(p) {
		at := off + int64(n) - int64(len(f.header))
		i, _ := slices.BinarySearch(f.ends, at+1)
		if i == len(f.ends) {
			return n, io.EOF
		}
		t := f.tensors[i]
		at -= f.ends[i] - t.size()
		key, edited := t.edits[at/t.rowLen]
		if !edited {
			key = t.key
		}
		m := min(len(p)-n, int(t.rowLen-at%t.rowLen))
		fillAs(t.dtype, p[n:n+m], key, t.walk.legs, at)
		n += m
	}
	return n, nil
}

// Write puts the checkpoint into dir. If dir holds version old, only the files that differ are written.
func (c *Checkpoint) Write(dir string, old *Checkpoint) error {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i, f := range c.Files {
		if old != nil && i < len(old.Files) && old.Files[i] == f {
			continue
		}
		path := filepath.Join(dir, f.Name)
		if err := os.WriteFile(path, nil, 0o666); err != nil {
			return errors.Join(err, g.Wait())
		}
		const part = 256 << 20 // so that a few large files keep all cores busy
		for at := int64(0); at < f.Size(); at += part {
			g.Go(func() error {
				out, err := os.OpenFile(path, os.O_WRONLY, 0)
				if err != nil {
					return err
				}
				_, err = io.Copy(io.NewOffsetWriter(out, at), io.NewSectionReader(f, at, part))
				return errors.Join(err, out.Close())
			})
		}
	}
	return g.Wait()
}

// Check fails unless dir holds each of the checkpoint's files, byte for byte.
func (c *Checkpoint) Check(dir string) error {
	for _, f := range c.Files {
		in, err := os.Open(filepath.Join(dir, f.Name))
		if err != nil {
			return err
		}
		sum := sha256.New()
		_, err = io.Copy(sum, in)
		if err := errors.Join(err, in.Close()); err != nil {
			return err
		}
		if got, want := hex.EncodeToString(sum.Sum(nil)), f.SHA256(); got != want {
			return fmt.Errorf("%s has SHA-256 %s, want %s", in.Name(), got, want)
		}
	}
	return nil
}
