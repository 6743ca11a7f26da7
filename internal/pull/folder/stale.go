package folder

// A stale file came from another commit of this repository, and is not in the revision. Left beside the
// revision, an old shard or index could be loaded with it. Only its hash shows that it is not the user's own.

import (
	"cmp"
	"context"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"granary/internal/must"
	"granary/internal/parallel"
)

// placed says that a download put, or was about to put, a file at a path.
type placed struct{ Path, ETag string }

// intentPath names the list of files that pulls have put here. Unlike the notes it is synced, and is written before any
// file is replaced, so it is right after a kill or a power cut.
func (l *local) intentPath() string {
	return path.Join(l.work, "placing--"+strings.ReplaceAll(l.repo, "/", "--"))
}

// recordIntent lists both versions of each file that is about to be replaced.
func (l *local) recordIntent(ctx context.Context, targets []Target) error {
	all := slices.Clone(l.intended)
	for _, t := range targets {
		all = append(all, placed{t.final, t.ETag()})
		if n, noted := l.notes[t.final]; noted && !t.InPlace {
			all = append(all, placed{t.final, n.etag})
		}
	}
	return l.replace(ctx, l.intentPath(), must.Get(json.Marshal(all)))
}

// settleIntent keeps on the list only the targets, and the files of the revision that this pull left out.
func (l *local) settleIntent(ctx context.Context, rev Revision, targets []Target) error {
	leftOut := map[string]bool{}
	for _, e := range rev.All {
		leftOut[e.Path] = true
	}
	for _, e := range rev.Chosen {
		delete(leftOut, e.Path)
	}
	all := slices.DeleteFunc(l.intended, func(p placed) bool { return !leftOut[p.Path] })
	for _, t := range targets {
		all = append(all, placed{t.final, t.ETag()})
	}
	return l.replace(ctx, l.intentPath(), must.Get(json.Marshal(all)))
}

// findStale fills l.stale and l.intended.
func (l *local) findStale(ctx context.Context, rev Revision) error {
	text, _ := l.root.ReadFile(l.intentPath())
	_ = json.Unmarshal(text, &l.intended) // without the list, files are only kept

	listed, ours := map[string]bool{}, map[string]bool{}
	for _, e := range rev.All {
		listed[e.Path] = true
	}
	suspects := slices.DeleteFunc(slices.Clone(l.intended), func(p placed) bool { return listed[p.Path] })
	for name, n := range l.notes {
		if listed[name] {
			continue
		}
		if _, known := ours[n.commit]; !known {
			_, err := l.root.Lstat(l.pulled(n.commit))
			if ours[n.commit] = err == nil; err != nil {
				if ours[n.commit], err = l.hasCommit(ctx, n.commit); err != nil {
					return err
				}
			}
		}
		if ours[n.commit] {
			suspects = append(suspects, placed{name, n.etag})
		}
	}
	slices.SortFunc(suspects, func(a, b placed) int { return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.ETag, b.ETag)) })
	suspects = slices.Compact(suspects)
	const atOnce = 8
	var mu sync.Mutex
	l.stale = map[string]fs.FileInfo{}
	return parallel.For(ctx, len(suspects), atOnce, func(_ context.Context, i int) error {
		if info, ok := l.holds(suspects[i]); ok {
			mu.Lock()
			defer mu.Unlock()
			l.stale[suspects[i].Path] = info
		}
		return nil
	})
}

// holds reports whether a path has a regular file with the given ETag, which is a SHA-256 or git's id.
func (l *local) holds(p placed) (fs.FileInfo, bool) {
	info, err := l.root.Lstat(p.Path)
	if err != nil || !info.Mode().IsRegular() {
		return nil, false
	}
	f, err := l.root.Open(p.Path)
	if err != nil {
		return nil, false
	}
	defer f.Close()
	sum := sha256.New()
	if len(p.ETag) == 2*sha1.Size {
		sum = sha1.New()
		fmt.Fprintf(sum, "blob %d\x00", info.Size())
	}
	_, err = io.Copy(sum, f)
	return info, err == nil && hex.EncodeToString(sum.Sum(nil)) == p.ETag
}

// makeRoom removes the stale files and the folders that stand where a target needs the other kind, and returns the
// remaining stale files. It spares a file that has changed since it was hashed.
func (l *local) makeRoom(targets []Target) (others []string, _ error) {
	finals, needed := map[string]bool{}, map[string]bool{}
	for _, t := range targets {
		finals[t.final] = true
	}
	for _, dir := range foldersOf(slices.Collect(maps.Keys(finals))) {
		needed[dir] = true
	}
	var blocking []string
	for name, was := range l.stale {
		if now, err := l.root.Lstat(name); err != nil || !os.SameFile(was, now) || !now.ModTime().Equal(was.ModTime()) {
			delete(l.stale, name)
		} else if needed[name] || slices.ContainsFunc(foldersOf([]string{name}), func(dir string) bool { return finals[dir] }) {
			blocking = append(blocking, name)
		} else {
			others = append(others, name)
		}
	}
	return others, l.remove(blocking, l.inTheWay...)
}

// remove removes files, and then those of their folders and of dirs that are empty.
func (l *local) remove(names []string, dirs ...string) error {
	for _, name := range names {
		if err := l.root.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, dir := range slices.Backward(slices.Sorted(slices.Values(append(foldersOf(names), dirs...)))) {
		if info, err := l.root.Lstat(dir); err == nil && info.IsDir() {
			_ = l.root.Remove(dir) // it goes only if it is empty
		}
	}
	return nil
}
