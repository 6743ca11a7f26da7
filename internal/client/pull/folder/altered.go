package folder

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync/atomic"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/clock"
	"granary/internal/parallel"
)

func (w *workspace) alteredDir() string { return path.Join(w.work, "altered") }

// setAside preserves files that the pull is about to replace or remove, and tells the user. files gives the present path
// of each, by the name under which it is kept.
//
// A file gets a hard link in the work folder. That takes no room, and leaves the file where it is if the pull goes no
// further. Where links cannot be made, the file is moved.
func (w *workspace) setAside(ctx context.Context, files map[string]string) error {
	if len(files) == 0 {
		return nil
	}
	dir := path.Join(w.alteredDir(), clock.Now().UTC().Format("2006-01-02T15-04-05.000000"))
	names := slices.Sorted(maps.Keys(files))
	w.say(fmt.Sprintf("Setting aside %s in %q. What was there had been changed here, or is not known to be an older version of this revision.",
		quoteSome(names), w.fullPath(dir)))
	var kept []string
	for _, name := range names {
		to := path.Join(dir, name)
		err := w.root.MkdirAll(path.Dir(to), 0o777)
		if err == nil {
			if err = linkFile(w.root, files[name], to); cannotLink(err) {
				err = w.root.Rename(files[name], to)
			}
		}
		if err != nil && !errors.Is(err, fs.ErrExist) { // Two of the names may be one to a file system that ignores case.
			return fmt.Errorf("move or delete %q: it is not this pull's to destroy, and cannot be set aside: %w", w.fullPath(files[name]), err)
		}
		kept = append(kept, to)
	}
	return w.syncAbove(ctx, kept...)
}

// isKept reports whether an earlier pull has set aside the same bytes under this name, as happens when a folder goes back
// and forth between two branches.
func (l *local) isKept(name string, k knownFile) bool {
	times, _ := fs.ReadDir(l.root.FS(), l.alteredDir())
	return !k.isAltered() && slices.ContainsFunc(times, func(time fs.DirEntry) bool {
		kept := path.Join(l.alteredDir(), time.Name(), name)
		state, isFile := l.sizeAndTimeAt(kept)
		return isFile && state.Size == k.written.Size && l.etagOf(kept, len(k.etag)) == k.etag
	})
}

// stillHas reads a file, and reports whether it has the ETag. It stops when the context ends, and a false then means nothing.
func (l *local) stillHas(ctx context.Context, name, etag string, hashed *assemble.Hashed) bool {
	f, err := l.root.Open(name)
	if err != nil {
		return false
	}
	defer f.Close()
	defer context.AfterFunc(ctx, func() { f.Close() })()
	return hashed.Unchanged(f, etag) || etagOfOpen(f, len(etag)) == etag
}

// leaving lists the files that the pull will replace or remove.
func (l *local) leaving(targets []Target) []string {
	names := slices.Collect(maps.Keys(l.stale))
	for _, t := range targets {
		if _, known := l.known[t.final]; known && !t.InPlace {
			names = append(names, t.final)
		}
	}
	return names
}

// filesToSetAside returns, as setAside takes them, those of the files that the pull will replace or remove which it may
// not destroy. The hub is asked only now, since it may have lost a file while the pull was fetching.
//
// The others are hashed first, unless they are retired or Prepare has done so. A write can leave size and time as they were, as one
// through a memory map does on tmpfs. A change may also be damage and not the user's work, but the pull cannot tell which.
func (l *local) filesToSetAside(ctx context.Context, rev Revision, targets []Target) (map[string]string, error) {
	lost, err := l.ofLostCommits()
	if err != nil {
		return nil, err
	}
	leaving := l.leaving(targets)
	disposable, retired := make([]bool, len(leaving)), make([]bool, len(leaving))
	// Each question to a hub that cannot answer is a long wait, so after the first the other files are set aside unasked.
	var unanswered atomic.Bool
	isServed := func(name string, k knownFile) bool {
		if k.sparedBy == "" || unanswered.Load() {
			return false
		}
		sum := k.etag
		if !hubapi.IsHash(sum) {
			sum = l.etagOf(name, 2*sha256.Size)
		}
		served, err := l.repo.Serves(ctx, k.sparedBy, name, sum)
		if err != nil {
			unanswered.Store(true)
		}
		return served
	}
	err = parallel.For(ctx, len(leaving), hashesAtOnce, func(_ context.Context, i int) error {
		name, k := leaving[i], l.known[leaving[i]]
		if k.ofThisLine && !lost[name] || isServed(name, k) || l.isKept(name, k) {
			retired[i] = l.retire(rev, name)
			disposable[i] = retired[i] || rev.Checked.vouchesFor(k.etag, k.written) || l.stillHas(ctx, name, k.etag, rev.Hashed)
		}
		return nil
	})
	files := map[string]string{}
	var secondNames []string
	for i, name := range leaving {
		if !disposable[i] {
			files[name] = name
		} else if retired[i] {
			secondNames = append(secondNames, l.retiredPath(name))
		}
	}
	if err == nil && len(secondNames) > 0 {
		err = l.syncAbove(ctx, secondNames...)
	}
	return files, err
}
