package push

// This file keeps a note of the last push to each repository, branch and part, so that the next has a base and need not hash it.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"

	"granary/internal/must"
	"granary/internal/parallel"
)

// stamp tells one version of a local file from others. It stays the same if the file is renamed.
type stamp struct {
	Inode          uint64
	Size, Modified int64
}

func (f *file) stamp() stamp { return stamp{f.listed.Ino, f.size(), f.listed.Mtim.Nano()} }

// note lists the weights that a push has committed, or the copies of them, and any earlier ones that dwarf them.
type note []notedFile

type notedFile struct {
	Path, Local, SHA256 string
	Stamp               stamp
	Among               int64 // the size of all the weights of its push
}

const noteName = "last.json"

// nameFor makes a file's name that stands for some values.
func nameFor(values ...any) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", values))
	return hex.EncodeToString(sum[:16])
}

// baseDir has the note, and the copies if there are any. It is the same through whichever gateway the hub is reached.
func (p *Pusher) baseDir() string {
	return filepath.Join(p.StateDir, "bases", nameFor(p.Hub.PagePath(), p.Branch, p.Part.Number))
}

// lastPush is empty if the note is missing or damaged.
func (p *Pusher) lastPush() (last note) {
	text, _ := os.ReadFile(filepath.Join(p.baseDir(), noteName))
	if json.Unmarshal(text, &last) != nil {
		return nil
	}
	return last
}

// files returns what is now at the note's local paths.
func (n note) files() (files []*file) {
	for _, noted := range n {
		if f := (&file{path: noted.Path, local: noted.Local}); unix.Stat(f.local, &f.listed) == nil {
			files = append(files, f)
		}
	}
	return files
}

// Finish follows a Push that has succeeded, and makes its weights the base of the next. The commit stands whatever happens here.
func (p *Pusher) Finish(ctx context.Context) {
	if err := p.remember(ctx, patchable(p.pushed)); err != nil {
		p.Say(fmt.Sprintf("The next push will have no base: %v.", err))
		os.RemoveAll(p.baseDir())
	}
	if p.bases != nil {
		p.advise(ctx)
	}
}

func (p *Pusher) remember(ctx context.Context, weights []*file) error {
	if len(weights) == 0 {
		return nil // A push of results leaves the model's base alone.
	}
	dir, last, next := p.baseDir(), map[string]notedFile{}, make(note, len(weights))
	earlier := p.lastPush()
	for _, f := range earlier {
		last[f.Local] = f
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	wanted := map[string]bool{noteName: true}
	for _, f := range weights {
		wanted[nameFor(f.path)] = p.KeepBase
	}
	size := sizeOf(weights)
	for _, f := range earlier.files() {
		if _, replaced := wanted[nameFor(f.path)]; !replaced && dwarfs(max(last[f.local].Among, f.size()), size) && f.stamp() == last[f.local].Stamp {
			next, wanted[nameFor(f.path)] = append(next, last[f.local]), true
		}
	}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if !wanted[entry.Name()] {
			os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
	err := parallel.For(ctx, len(weights), runtime.GOMAXPROCS(0), func(_ context.Context, i int) (err error) {
		f := *weights[i]
		if p.KeepBase {
			f.local = filepath.Join(dir, nameFor(f.path))
			if unix.Stat(f.local, &f.listed) != nil || last[f.local] != f.noted(last[f.local].Among) {
				err = errors.Join(copyOver(f.local, weights[i].local), unix.Stat(f.local, &f.listed))
			}
		}
		next[i] = f.noted(size)
		return err
	})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, noteName), must.Get(json.Marshal(next)), 0o600)
}

// dwarfs reports whether earlier files are too large to be a version of the pushed ones, as a model's are beside an adapter or a plot.
func dwarfs(earlier, pushed int64) bool { return earlier > 2*pushed }

func (f *file) noted(among int64) notedFile {
	return notedFile{f.path, f.local, f.sha256, f.stamp(), among}
}

// copyOver writes into the pages that an earlier copy has, which costs less than new ones. The kernel shares the blocks
// where the file system can.
func copyOver(to, from string) error {
	src, err := os.Open(from)
	if err != nil {
		return err
	}
	defer src.Close()
	dst, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	n, err := io.Copy(dst, src)
	return errors.Join(err, dst.Truncate(n), dst.Close())
}
