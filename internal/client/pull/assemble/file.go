package assemble

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"granary/internal/client/hubcall"
	"granary/internal/format/recipe"
	"granary/internal/linux"
	"granary/internal/parallel"
	"granary/internal/pool"
)

// File is one file to end up with.
type File struct {
	Name   string // for messages
	SHA256 string
	Size   int64
	// Final is where the caller will put it. Nothing is written there.
	Final string
	// Staged is where it is put together. What an earlier pull left there is used.
	Staged string
	// InPlace says that Final may hold the file already. It is cleared if that turns out to be wrong.
	InPlace atomic.Bool
}

// open opens the file wherever it is now.
func (f *File) open() (*os.File, error) {
	if !f.InPlace.Load() {
		if staged, err := os.Open(f.Staged); !errors.Is(err, fs.ErrNotExist) {
			return staged, err
		}
	}
	return os.Open(f.Final)
}

var hashBuffers pool.Of[[256 << 10]byte]

// syncFile is a variable so that a test can be a disk that fails.
var syncFile = (*os.File).Sync

// verify reports whether the file has its SHA-256, and if so makes it durable. It calls await, if
// that is not nil, to learn how much further it may read.
func (f *File) verify(ctx context.Context, await func() (end int64, _ error)) (bool, error) {
	src, err := f.open()
	if err != nil {
		return false, f.unlessInPlace(err)
	}
	defer src.Close()
	const writeEvery = 16 << 20
	sum, buf := sha256.New(), hashBuffers.Get()
	defer hashBuffers.Put(buf)
	for at, written := int64(0), int64(0); at < f.Size; {
		end := min(at+writeEvery, f.Size)
		if await != nil {
			end, err = await()
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
		if _, err := io.CopyBuffer(sum, io.NewSectionReader(src, at, end-at), buf[:]); err != nil {
			return false, f.unlessInPlace(err)
		}
		if at = end; at-written >= writeEvery {
			_ = linux.StartWriting(int(src.Fd()), written, at-written) // only to shorten the sync
			written = at
		}
	}
	if info, err := src.Stat(); err != nil || info.Size() != f.Size || hex.EncodeToString(sum.Sum(nil)) != f.SHA256 {
		return false, f.unlessInPlace(err)
	}
	// A file system that can never be written, such as SquashFS, may refuse to sync.
	if err := syncFile(src); err != nil && !errors.Is(err, syscall.EINVAL) {
		// Only one sync reports a failed write. A later one would succeed without the bytes, which can still be read.
		// So they must be written again, and a file that is in place counts as wrong.
		if f.InPlace.Load() {
			return false, nil
		}
		return false, errors.Join(err, os.Truncate(f.Staged, 0))
	}
	return true, nil
}

// unlessInPlace drops an error about a file that was there before, since that can be replaced.
func (f *File) unlessInPlace(err error) error {
	if f.InPlace.Load() {
		return nil
	}
	return err
}

func (f *File) wrong() error {
	return fmt.Errorf("%q does not have the SHA-256 that the hub lists for it", f.Name)
}

// Whole makes sure of a file without a recipe. It takes what is in place or staged if that is
// right, and otherwise what source gives. It reports whether it needed source.
func (f *File) Whole(ctx context.Context, source func() (io.ReadCloser, error)) (needed bool, _ error) {
	if _, err := os.Stat(f.Staged); err == nil || f.InPlace.Load() {
		if ok, err := f.verify(ctx, nil); ok || err != nil {
			return false, err
		}
	}
	f.InPlace.Store(false)
	src, err := source()
	if err != nil {
		return true, fmt.Errorf("%q: %w", f.Name, err)
	}
	defer src.Close()
	if err := f.stageFrom(src); err != nil {
		return true, err
	}
	if ok, err := f.verify(ctx, nil); ok || err != nil {
		return true, err
	}
	return true, f.wrong()
}

// Open reads a file that has been made sure of.
func (f *File) Open() (io.ReadCloser, error) { return f.open() }

func (f *File) stageFrom(src io.Reader) error {
	dst, err := os.Create(f.Staged)
	if err != nil {
		return err
	}
	_, err = io.Copy(dst, src)
	return cmp.Or(err, dst.Close())
}

// file is a File with its parts.
type file struct {
	*File
	set    *Set
	parts  []*part
	places []recipe.Place
	// writing makes writers sleep while they wait their turn. In the kernel they would spin.
	writing sync.Mutex
}

func newFile(s *Set, target *File, r recipe.Recipe) (*file, error) {
	places, err := r.Places()
	if err != nil || r.Size() != target.Size {
		return nil, fmt.Errorf("%q: %w", target.Name, cmp.Or(err, recipe.ErrMalformed))
	}
	f := &file{File: target, set: s, places: places}
	for _, p := range r.Parts {
		f.parts = append(f.parts, &part{Part: p, file: f, arrived: make(chan struct{}),
			span: hubcall.Span{File: f.SHA256, Bundle: r.Bundles[p.Bundle]}})
	}
	for _, place := range places {
		p := f.parts[place.Part]
		p.places, p.lacks = append(p.places, place), append(p.lacks, place.Run)
	}
	for _, p := range f.parts {
		p.lacks = recipe.Merge(p.lacks)
		p.span.Runs = p.lacks
		if len(p.lacks) == 0 || len(p.lacks) > recipe.MaxRuns || p.lacks.Len() > recipe.MaxPartLen {
			return nil, fmt.Errorf("%q: %w: a part is empty or too large", f.Name, recipe.ErrMalformed)
		}
	}
	return f, nil
}

// begin takes the file that is in place on trust, for now. Otherwise it opens the staged file, and
// keeps the parts that an earlier pull left in it. Those are found by their hashes, so it does not
// matter which writes a kill or a power cut let through.
func (f *file) begin(ctx context.Context) error {
	if f.InPlace.Load() {
		for _, p := range f.parts {
			p.arrive(nil, p.fileBytes())
		}
		return nil
	}
	earlier, err := f.stage()
	if err != nil || !earlier {
		return err
	}
	return f.examine(ctx)
}

// stage makes a staged file of the right size, and reports whether there was one already.
func (f *file) stage() (earlier bool, _ error) {
	staged, err := os.OpenFile(f.Staged, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return false, err
	}
	held, err := staged.Seek(0, io.SeekEnd)
	return held > 0, cmp.Or(err, staged.Truncate(f.Size), staged.Close())
}

// examine checks every part of the staged file, and wants those that are wrong.
func (f *file) examine(ctx context.Context) error {
	return parallel.For(ctx, len(f.parts), 2, func(_ context.Context, i int) error {
		ok, err := f.parts[i].examine()
		if !ok {
			f.parts[i].lose()
		}
		return err
	})
}

// follow is verify for a file whose parts are still arriving.
func (f *file) follow(ctx context.Context) (bool, error) {
	places := f.places
	return f.verify(ctx, func() (int64, error) {
		place := places[0]
		places = places[1:]
		return place.Offset + int64(place.Len()), f.parts[place.Part].await(ctx)
	})
}

// mend keeps the right parts of a file whose SHA-256 was wrong.
func (f *file) mend(ctx context.Context) error {
	if f.InPlace.Load() {
		if old, err := os.Open(f.Final); err == nil {
			err = f.stageFrom(old)
			old.Close()
			if DiskFull(err) {
				f.InPlace.Store(false) // so that the next pull knows to find room for it
				return err
			}
		}
		f.InPlace.Store(false)
	}
	if _, err := f.stage(); err != nil {
		return err
	}
	return f.examine(ctx)
}
