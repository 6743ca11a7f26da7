package folder

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"granary/internal/client/hubapi"
	"granary/internal/parallel"
)

// workspace is what both kinds of Folder have in common: a root, a lock, and a work folder inside the root. Its methods
// take paths that are relative to the root.
//
// In the work folder, incoming/ has the drafts, which a later pull can resume. scratch/ has temporary files, and
// is emptied by Lock. recipes/ has the saved recipes.
type workspace struct {
	dir  string // the full path of the root
	work string // the work folder, relative to the root
	root *os.Root
	lock *os.File
	say  func(message string)
	// readOnly is the error that showed the folder to be read-only, or nil. A pull into such a folder can only check
	// that the revision is there.
	readOnly     error
	leavesDrafts bool  // see pruneDrafts
	reserve      int64 // how many bytes Close is to leave reserved: see reserve.go
}

func (w *workspace) fullPath(name string) string { return filepath.Join(w.dir, name) }
func (w *workspace) incoming(name string) string { return path.Join(w.work, "incoming", name) }
func (w *workspace) scratch(name string) string  { return path.Join(w.work, "scratch", name) }
func (w *workspace) recipe(etag string) string   { return path.Join(w.work, "recipes", etag) }

// DiscardDrafts deletes the drafts, and any record that they filled the disk.
func (w *workspace) DiscardDrafts() {
	w.prune(w.incoming(""), nil)
	_ = w.root.Remove(w.fullDiskRecord())
}

// prune removes everything in dir except the paths in keep. It ignores failures, since whatever stays only takes space.
func (w *workspace) prune(dir string, keep map[string]bool) {
	entries, _ := fs.ReadDir(w.root.FS(), dir)
	for _, e := range entries {
		if name := path.Join(dir, e.Name()); !keep[name] {
			_ = w.root.RemoveAll(name)
		}
	}
}

// SaveRecipe ignores a failure and syncs nothing, because a later pull can ask the hub for a recipe that is missing.
func (w *workspace) SaveRecipe(etag string, recipe []byte) {
	_ = w.root.WriteFile(w.recipe(etag), recipe, 0o666)
}

// targets returns a target for each distinct path that final gives for the entries.
func (w *workspace) targets(entries []hubapi.File, final func(hubapi.File) string) (targets []Target) {
	taken, copies := map[string]bool{}, map[string]int{}
	for _, e := range entries {
		t := Target{File: e, Root: w.root, final: final(e), Draft: w.incoming(fmt.Sprintf("%s.%d", e.SHA256, copies[e.SHA256]))}
		if taken[t.final] {
			continue
		}
		t.Final = w.fullPath(t.final)
		targets = append(targets, t)
		taken[t.final] = true
		copies[e.SHA256]++
	}
	return targets
}

// pruneDrafts deletes the drafts of earlier pulls that the targets do not use. But a pull that finds all its files in place, as a
// follower's first does, needs no room, and leaves them to the preparation that comes next.
func (w *workspace) pruneDrafts(rev Revision, targets []Target) {
	w.leavesDrafts = rev.Prepared != "" && rev.Prepared != rev.Commit
	used := map[string]bool{}
	for _, t := range targets {
		used[t.Draft], w.leavesDrafts = true, w.leavesDrafts && t.InPlace
	}
	if !w.leavesDrafts {
		w.prune(w.incoming(""), used)
	}
}

// moveIn renames the targets that are not in place, and makes that durable. It calls check with each path just
// before it replaces what is there.
func (w *workspace) moveIn(ctx context.Context, targets []Target, check func(name string) error) error {
	var moved []string
	for _, t := range targets {
		if !t.InPlace {
			if err := check(t.final); err != nil {
				return err
			}
			if err := w.rename(t.Draft, t.final); err != nil {
				return err
			}
		}
		// A file that is in place is synced too, since a pull may have been killed between moving it and syncing.
		moved = append(moved, t.final)
	}
	if !w.leavesDrafts {
		w.DiscardDrafts()
	}
	return w.syncAbove(ctx, moved...)
}

func (w *workspace) rename(from, to string) error {
	if err := w.root.MkdirAll(path.Dir(to), 0o777); err != nil {
		return err
	}
	return w.root.Rename(from, to)
}

// syncAbove syncs every folder on the paths to the named files, up to the root.
func (w *workspace) syncAbove(ctx context.Context, names ...string) error {
	dirs := append(foldersOf(names), ".")
	return parallel.For(context.WithoutCancel(ctx), len(dirs), 16, func(_ context.Context, i int) error {
		dir, err := w.root.Open(dirs[i])
		if errors.Is(err, fs.ErrNotExist) { // The folder was removed with its last file.
			return nil
		} else if err != nil {
			return err
		}
		return cmp.Or(dir.Sync(), dir.Close())
	})
}

// foldersOf returns the folders that lead to the names, each once, and parents first.
func foldersOf(names []string) []string {
	dirs := map[string]bool{}
	for _, name := range names {
		for dir := path.Dir(name); dir != "." && !dirs[dir]; dir = path.Dir(dir) {
			dirs[dir] = true
		}
	}
	return slices.Sorted(maps.Keys(dirs))
}

// prepare writes a small file in the scratch folder and syncs it. It returns the file's name.
func (w *workspace) prepare(name string, content []byte) (string, error) {
	return w.scratch(name), writeSynced(w.root, w.scratch(name), content)
}

// syncFile is a variable so that a test can see which files a power cut would spare.
var syncFile = (*os.File).Sync

func writeSynced(root *os.Root, name string, content []byte) error {
	f, err := root.Create(name)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return cmp.Or(err, syncFile(f), f.Close())
}

// replace writes a small file so that a power cut leaves either the old one or the new.
func (w *workspace) replace(ctx context.Context, name string, content []byte) error {
	if old, err := w.root.ReadFile(name); err != nil || !bytes.Equal(old, content) {
		ready, err := w.prepare("replacement", content)
		if err != nil {
			return err
		}
		if err := w.rename(ready, name); err != nil {
			return err
		}
	}
	return w.syncAbove(ctx, name) // a pull that was killed may have written it, and not synced
}
