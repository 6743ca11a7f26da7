package cache

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// disk is a folder with one file for each page. A file's name gives the page's key and edges, so there is no index.
// Nothing is synced either: whatever a crash or a bad disk does to a file is found when the file is read and
// checked against the chunk table.
type disk string

const (
	diskFolder = "pages-v2"
	nameFormat = "%016x_%016x_%d_%08x_%08x"

	// uncheckedFolder is where the first release cached pages. They were never checked against the chunk table and
	// lack the edges that a check needs, so the folder is deleted.
	uncheckedFolder = "pages-v1"
)

func (f file) name() string {
	return fmt.Sprintf(nameFormat, f.gen, f.digest, f.index, f.edges.Start, f.edges.End)
}

func parseName(name string) (f file, ok bool) {
	_, err := fmt.Sscanf(name, nameFormat, &f.gen, &f.digest, &f.index, &f.edges.Start, &f.edges.End)
	return f, err == nil && f.name() == name
}

func (d disk) path(f file) string { return filepath.Join(string(d), f.name()) }

func (d disk) read(f file, dst []byte) error {
	in, err := os.Open(d.path(f))
	if err != nil {
		return err
	}
	defer in.Close()
	_, err = io.ReadFull(in, dst)
	return err
}

func (d disk) removeUnchecked() {
	if err := os.RemoveAll(filepath.Join(filepath.Dir(string(d)), uncheckedFolder)); err != nil {
		diskFailed(err)
	}
}

// write saves f and deletes the evicted files. If the first of those has the same length, it is renamed and
// overwritten, so that the kernel need not free the space and allocate it again.
func (d disk) write(f file, data []byte, evicted []file) error {
	flags := os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	if len(evicted) > 0 && evicted[0].len == f.len && os.Rename(d.path(evicted[0]), d.path(f)) == nil {
		flags, evicted = os.O_WRONLY, evicted[1:]
	}
	d.remove(evicted...)
	out, err := os.OpenFile(d.path(f), flags, 0o600)
	if errors.Is(err, fs.ErrNotExist) { // someone removed the folder; make it again for the next page
		return errors.Join(err, os.MkdirAll(string(d), 0o700))
	} else if err != nil {
		return err
	}
	_, err = out.Write(data)
	return errors.Join(err, out.Close())
}

func (d disk) remove(files ...file) {
	for _, f := range files {
		if err := os.Remove(d.path(f)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			diskFailed(err)
		}
	}
}

var diskWarnings = rate.Sometimes{Interval: 10 * time.Second}

func diskFailed(err error) {
	diskErrors.Inc()
	diskWarnings.Do(func() { slog.Warn("the cache's disk failed a request", "error", err) })
}

// openDisk creates the cache's folder, or tells the policy about the files that earlier runs left there, oldest first.
func (c *Cache) openDisk(dir string) error {
	c.disk = disk(filepath.Join(dir, diskFolder))
	if err := os.MkdirAll(string(c.disk), 0o700); err != nil {
		return err
	}
	names, err := os.ReadDir(string(c.disk))
	if err != nil {
		return err
	}
	var found []entry
	seen := map[key]bool{}
	for _, name := range names {
		f, ok := parseName(name.Name())
		info, err := name.Info()
		if !ok || err != nil || info.Size() > PageLen || seen[f.key] {
			if err := os.RemoveAll(filepath.Join(string(c.disk), name.Name())); err != nil {
				return err
			}
			continue
		}
		f.len, seen[f.key] = int(info.Size()), true
		found = append(found, entry{file: f, used: info.ModTime()})
	}
	slices.SortFunc(found, func(a, b entry) int { return a.used.Compare(b.used) })
	for _, e := range found {
		evicted, ok := c.policy.admit(e.file, owned, e.used)
		if !ok {
			evicted = append(evicted, e.file)
		}
		c.disk.remove(evicted...)
	}
	c.memory.yieldTo(c.policy.bytes())
	return nil
}
