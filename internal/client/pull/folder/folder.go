// Package folder knows the two places where the stock client keeps a revision: its cache, and a
// local folder.
//
// Files are put together in a work folder, where the stock client does not look. Publish then
// renames them into place, after they have been checked and synced. The name that says which
// revision is there moves last. Paths come from the hub and are not trusted, so every change goes
// through an os.Root.
package folder

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/format/gitobj"
	"granary/internal/must"
	"granary/internal/parallel"
)

// Folder is where one repository's files go. Lock comes first, and Close last.
type Folder interface {
	// Lock waits until no other pull is using the folder, and calls waiting if there is one.
	Lock(ctx context.Context, waiting func()) error
	// Plan refuses a revision that cannot be written here. Otherwise it returns a target for each
	// file that has to exist. It changes nothing that a loader can see.
	Plan(ctx context.Context, rev Revision) ([]Target, error)
	// Bases lists the files here that may share bytes with the revision.
	Bases(rev Revision) []Base
	// CheckRoom fails if the disk cannot take the targets, and otherwise says how much it has to spare.
	// copied is how many of their bytes will come from files that are on this machine.
	CheckRoom(rev Revision, targets []Target, copied int64) (spare int64, _ error)
	// RanOut frees the space that staged files take, after the disk has filled in spite of CheckRoom.
	RanOut(rev Revision, targets []Target)
	// Publish makes the revision visible. Each target is staged and synced, or else is in place already.
	Publish(ctx context.Context, rev Revision, targets []Target) (*Published, error)
	// KeepRecipe stores a file's recipe, for when the file is a base.
	KeepRecipe(etag string, recipe []byte)
	Close()
}

// Revision is what a pull is to put in place.
type Revision struct {
	Name, Commit string        // as asked for, and what that named
	All, Chosen  []hubapi.File // the commit's files, and those of them that are wanted
	Filter       Filter        // that chose them
}

// Filter says which paths a pull manages, whether or not its revision has them. The zero value takes all.
type Filter struct {
	Name     string // is the same for the same patterns, and empty for none
	Excludes func(path string) bool
}

// Takes reports whether the pull manages a path.
func (f Filter) Takes(path string) bool { return f.Excludes == nil || !f.Excludes(path) }

// Target is one file to end up with.
type Target struct {
	hubapi.File
	Final, Staged string // paths of the file system
	InPlace       bool   // Final may hold it already

	final, staged string // the same within the root
}

// Base is a file that is on the disk already. Nothing that is said of it can be trusted.
type Base struct {
	Path     string
	ETag     string // empty if unknown
	Recipe   string // the path where its recipe would be kept
	Size     int64
	Modified time.Time
	Near     bool // it is probably a version of the same repository
}

// LeastBase is the size below which a file is not worth asking the hub about.
const LeastBase = 256 << 10

// area is what both kinds of folder share.
type area struct {
	dir  string // of the root
	work string // within it
	root *os.Root
	lock *os.File
	// readOnly is why nothing can be written here, if that is so. A pull can then only check what is there.
	readOnly error
}

func (a *area) outside(name string) string  { return filepath.Join(a.dir, name) }
func (a *area) incoming(name string) string { return path.Join(a.work, "incoming", name) }
func (a *area) scratch(name string) string  { return path.Join(a.work, "scratch", name) }
func (a *area) recipe(etag string) string   { return path.Join(a.work, "recipes", etag) }

// discard frees the space that staged files take, and forgets that they did not fit.
func (a *area) discard() {
	a.prune(a.incoming(""), nil)
	_ = a.root.Remove(a.ranOutNote())
}

// prune removes what dir holds, except the names in keep. What it cannot remove only takes space.
func (a *area) prune(dir string, keep map[string]bool) {
	entries, _ := fs.ReadDir(a.root.FS(), dir)
	for _, e := range entries {
		if name := path.Join(dir, e.Name()); !keep[name] {
			_ = a.root.RemoveAll(name)
		}
	}
}

// KeepRecipe ignores a failure and syncs nothing, because a missing recipe is asked for again.
func (a *area) KeepRecipe(etag string, recipe []byte) {
	_ = a.root.WriteFile(a.recipe(etag), recipe, 0o666)
}

// targets gives each entry a staged name, and removes whatever else an earlier pull staged. final
// says where an entry goes. Entries that go to the same place get one target.
func (a *area) targets(entries []hubapi.File, final func(hubapi.File) string) (targets []Target) {
	taken, copies := map[string]bool{}, map[string]int{}
	for _, e := range entries {
		if t := (Target{File: e, final: final(e), staged: a.incoming(fmt.Sprintf("%s.%d", e.SHA256, copies[e.SHA256]))}); !taken[t.final] {
			t.Final, t.Staged = a.outside(t.final), a.outside(t.staged)
			targets, taken[t.final], taken[t.staged] = append(targets, t), true, true
			copies[e.SHA256]++
		}
	}
	a.prune(a.incoming(""), taken)
	return targets
}

// moveIn renames the targets that are not in place, and makes that durable.
func (a *area) moveIn(ctx context.Context, targets []Target) error {
	var moved []string
	for _, t := range targets {
		if !t.InPlace {
			if err := a.rename(t.staged, t.final); err != nil {
				return err
			}
		}
		moved = append(moved, t.final) // a pull that was killed may have moved it, and not synced
	}
	a.discard()
	return a.syncAbove(ctx, moved...)
}

func (a *area) rename(from, to string) error {
	if err := a.root.MkdirAll(path.Dir(to), 0o777); err != nil {
		return err
	}
	return a.root.Rename(from, to)
}

// syncAbove syncs every folder that leads to one of the names.
func (a *area) syncAbove(ctx context.Context, names ...string) error {
	dirs := append(foldersOf(names), ".")
	return parallel.For(context.WithoutCancel(ctx), len(dirs), 16, func(_ context.Context, i int) error {
		dir, err := a.root.Open(dirs[i])
		if errors.Is(err, fs.ErrNotExist) { // it went with its last file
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
func (a *area) prepare(name string, content []byte) (string, error) {
	f, err := a.root.Create(a.scratch(name))
	if err != nil {
		return "", err
	}
	_, err = f.Write(content)
	return a.scratch(name), cmp.Or(err, f.Sync(), f.Close())
}

// replace writes a small file so that a power cut leaves either the old one or the new.
func (a *area) replace(ctx context.Context, name string, content []byte) error {
	if old, err := a.root.ReadFile(name); err != nil || !bytes.Equal(old, content) {
		ready, err := a.prepare("replacement", content)
		if err != nil {
			return err
		}
		if err := a.rename(ready, name); err != nil {
			return err
		}
	}
	return a.syncAbove(ctx, name) // a pull that was killed may have written it, and not synced
}

// treeJSON is the listing by which the stock client tells a whole snapshot from a part of one.
func treeJSON(entries []hubapi.File) []byte {
	files := map[string]map[string]any{}
	for _, e := range entries {
		f := map[string]any{"size": e.Size, "blob_id": e.Oid}
		files[e.Path] = f
		if e.Large {
			f["lfs_sha256"], f["lfs_size"] = e.SHA256, e.Size
		}
		if e.XetHash != "" {
			f["xet_hash"] = e.XetHash
		}
	}
	return must.Get(json.Marshal(map[string]any{"format_version": 1, "files": files}))
}

func isETag(s string) bool { return hubapi.IsHash(s) || gitobj.IsOid(s) }
