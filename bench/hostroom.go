package main

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"granary/bench/checkpoint"
	"granary/internal/format/erasure"
)

// This file has the two ways in which one machine finds room for the shards of a hundred hosts.

// spillHosts moves the folders of two hosts in three into a new folder under dir, and leaves links in their place.
func (t *target) spillHosts(dir string) (err error) {
	if t.spilled, err = os.MkdirTemp(dir, "granary-bench-"); err != nil {
		return err
	}
	hosts := t.cluster.Names("host")
	hosts = hosts[:len(hosts)*2/3]
	if err := t.cluster.Kill(hosts...); err != nil {
		return err
	}
	for _, host := range hosts {
		from, to := t.cluster.NodeDir(host), filepath.Join(t.spilled, host)
		if err := errors.Join(os.CopyFS(to, os.DirFS(from)), os.RemoveAll(from), os.Symlink(to, from)); err != nil {
			return err
		}
	}
	return t.cluster.Revive(hosts...)
}

// generations is a set of stored bundles, by their numbers in the catalog.
type generations map[uint64]bool

// generationsOf returns the bundles that the head of a repository uses for these files.
func (t *target) generationsOf(repo string, files []*checkpoint.File) (generations, error) {
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(8)
	all := generations{}
	for _, f := range files {
		g.Go(func() error {
			stored, err := t.cluster.Inspect(repo, f.Name)
			mu.Lock()
			defer mu.Unlock()
			for _, b := range stored.Bundles {
				all[b.Generation] = true
			}
			return err
		})
	}
	return all, g.Wait()
}

// hollower frees the blocks of shards that nobody will read again, and leaves their files with the same names and
// lengths. The hub cannot tell, so it keeps its whole history, and no cleanup disturbs the pushes or the clients' caches.
// If it did read such a shard it would find it corrupt, and the run would fail with a lost bundle or a failed download.
type hollower struct {
	hub *target

	mu     sync.Mutex
	used   map[string]generations // by the versions of each repository, since the last that shared nothing with its parent
	unread generations
}

func newHollower(hub *target) *hollower {
	return &hollower{hub: hub, used: map[string]generations{}, unread: generations{}}
}

// pushed notes a repository's new head. If that shares no chunk with the earlier versions, nobody will read those.
func (h *hollower) pushed(repo string, files []*checkpoint.File, sharesNothing bool) error {
	if h == nil {
		return nil
	}
	head, err := h.hub.generationsOf(repo, files)
	h.mu.Lock()
	defer h.mu.Unlock()
	if sharesNothing {
		maps.Copy(h.unread, h.used[repo])
	} else {
		maps.Copy(head, h.used[repo])
	}
	h.used[repo] = head
	return err
}

// abandon notes that nobody will read any version of a repository.
func (h *hollower) abandon(repo string, files []*checkpoint.File) error {
	return errors.Join(h.pushed(repo, files, false), h.pushed(repo, nil, true))
}

// sweep hollows the shards that have reached the hosts so far.
func (h *hollower) sweep() error {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	var g errgroup.Group
	g.SetLimit(8)
	for _, host := range h.hub.cluster.Names("host") {
		g.Go(func() error {
			// The slash makes the walk follow a link to a spilled folder.
			return filepath.WalkDir(h.hub.cluster.NodeDir(host)+"/", func(path string, d fs.DirEntry, err error) error {
				if err == nil && d.IsDir() && d.Name() == "tmp" {
					return fs.SkipDir
				}
				if err == nil && !d.IsDir() && h.isUnread(d.Name()) {
					err = hollow(path)
				}
				if errors.Is(err, fs.ErrNotExist) { // The host has just deleted it.
					return nil
				}
				return err
			})
		})
	}
	return g.Wait()
}

// isUnread takes the name of a shard's file, which starts with its generation.
func (h *hollower) isUnread(name string) bool {
	number, _, _ := strings.Cut(name, "-")
	gen, err := strconv.ParseUint(number, 16, 64)
	return err == nil && h.unread[gen]
}

// hollow frees all but the end of a file. The hub reads the last block of some shards again, minutes after writing them.
func hollow(path string) error {
	const kept, sector = 2 * erasure.MaxSealedLen, 512
	info, err := os.Stat(path)
	if err != nil || info.Sys().(*syscall.Stat_t).Blocks*sector < 2*kept {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, info.Size()-kept), f.Close())
}
