package assemble

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"granary/internal/client/pull/spare"
)

// File is a file that the pull must produce.
type File struct {
	Name   string // for messages
	SHA256 string
	Size   int64
	// Final is the path at which the caller will publish it. This package only reads from there.
	Final string
	// Draft is the path under Root at which it is put together. Correct parts that an earlier pull left there are
	// reused. Root is an open folder, so the draft stays the same file if that folder is renamed.
	Root  Root
	Draft string
	// InPlace says that Final may hold the file already. It is cleared if that turns out to be wrong.
	InPlace atomic.Bool
	// Hashed, if set, is told of the file once it is checked, and may spare hashing one that is in place.
	Hashed *Hashed
	// Spare, if set, has just been made the draft. Its bytes are patched and hashed where they lie.
	Spare *spare.File
	// Reused, if set, is the draft, which must be changed only through it.
	Reused Reused

	adopted []*Stretch   // see Adopt
	checked bool         // see IsChecked
	patched atomic.Int64 // the bytes that NewPatching has counted as done
}

// IsChecked reports whether a Patching or CheckInPlace has found the file to have its SHA-256, and has synced it.
func (f *File) IsChecked() bool { return f.checked }

// CheckInPlace checks the file at Final, if InPlace is set. If that is wrong, a Set can mend it.
func (f *File) CheckInPlace(ctx context.Context) (err error) {
	if f.InPlace.Load() {
		f.checked, err = f.verify(ctx, f.hashWhole)
	}
	return err
}

// HasEarlierDraft reports whether an earlier pull has left a draft, which only a Set can tell the right parts of.
func (f *File) HasEarlierDraft() bool {
	info, err := f.Root.Stat(f.Draft)
	return err == nil && info.Size() > 0
}

// ForgetPatches readies a file that NewPatching has failed to give for a Set, which will take its draft for an earlier pull's.
func (f *File) ForgetPatches(done *atomic.Int64) {
	f.Spare = nil
	done.Add(-f.patched.Swap(0))
}

// createDraft makes a draft of the right size, and reports whether there was one already.
func (f *File) createDraft() (earlier bool, _ error) {
	if f.Reused != nil {
		return true, nil
	}
	draft, err := f.Root.OpenFile(f.Draft, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return false, err
	}
	size, err := draft.Seek(0, io.SeekEnd)
	return size > 0, cmp.Or(err, draft.Truncate(f.Size), draft.Close())
}

// DraftPath returns where the draft was when the pull began. Nothing may be written there, since the folder can move.
func (f *File) DraftPath() string { return filepath.Join(f.Root.Name(), f.Draft) }

// open opens the file wherever it is now. Peers are still served after the pull has closed Root.
func (f *File) open() (*os.File, error) {
	if !f.InPlace.Load() {
		draft, err := f.Root.Open(f.Draft)
		if errors.Is(err, fs.ErrClosed) { // It is still a draft if it was only prepared.
			draft, err = os.Open(f.DraftPath())
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return draft, err
		}
	}
	return os.Open(f.Final)
}

// syncFile is a variable so that a test can be a disk that fails.
var syncFile = (*os.File).Sync

// verify reports whether the file has its SHA-256, and if so syncs it. hash must give the digest all of the file.
func (f *File) verify(ctx context.Context, hash func(context.Context, *digest) error) (bool, error) {
	src, err := f.open()
	if err != nil {
		return false, f.ignoreIfInPlace(err)
	}
	defer src.Close()
	if !f.InPlace.Load() || !f.Hashed.Unchanged(src, f.SHA256) {
		d := newDigest(src, f.Spare)
		err := hash(ctx, d)
		sum, crc := d.finish()
		info, errStat := src.Stat()
		if err := cmp.Or(err, errStat); err != nil || info.Size() != f.Size || sum != f.SHA256 {
			return false, cmp.Or(context.Cause(ctx), f.ignoreIfInPlace(err))
		}
		f.Hashed.note(keyOf(sum, info), crc)
	}
	// A file system that can never be written, such as SquashFS, may refuse to sync.
	if err := syncFile(src); err != nil && !errors.Is(err, syscall.EINVAL) {
		// The kernel reports a failed write to one sync only. A later sync would succeed, and the bytes could still be
		// read from memory, although they are not on the disk. So they must be written again: a draft is emptied,
		// and a file that is in place counts as wrong.
		if f.InPlace.Load() {
			return false, nil
		}
		return false, errors.Join(err, f.Root.WriteFile(f.Draft, nil, 0o666))
	}
	return true, nil
}

// hashWhole hashes a file that is not being written.
func (f *File) hashWhole(ctx context.Context, d *digest) error { return d.readTo(ctx, f.Size) }

// ignoreIfInPlace returns nil for an error about the file that was at Final before the pull. If that cannot be read, it
// is simply replaced.
func (f *File) ignoreIfInPlace(err error) error {
	if f.InPlace.Load() {
		return nil
	}
	return err
}

func (f *File) wrong() error {
	return fmt.Errorf("%q does not have the SHA-256 that the hub lists for it", f.Name)
}

// EnsureWhole produces a file that has no recipe. It uses the file at Final or Draft if that has the right SHA-256,
// and otherwise writes what source gives to the draft. It reports whether it needed source.
func (f *File) EnsureWhole(ctx context.Context, source func() (io.ReadCloser, error)) (needed bool, _ error) {
	if _, err := f.Root.Stat(f.Draft); err == nil || f.InPlace.Load() {
		if ok, err := f.verify(ctx, f.hashWhole); ok || err != nil {
			return false, err
		}
	}
	f.InPlace.Store(false)
	src, err := source()
	if err != nil {
		return true, fmt.Errorf("%q: %w", f.Name, err)
	}
	defer src.Close()
	if err := f.copyToDraft(src); err != nil {
		return true, err
	}
	if ok, err := f.verify(ctx, f.hashWhole); ok || err != nil {
		return true, err
	}
	return true, f.wrong()
}

// Open opens a file that EnsureWhole or Set.Fill has completed.
func (f *File) Open() (*os.File, error) { return f.open() }

func (f *File) copyToDraft(src io.Reader) error {
	dst, err := f.Root.Create(f.Draft)
	if err != nil {
		return err
	}
	_, err = io.Copy(dst, src)
	return cmp.Or(err, dst.Close())
}
