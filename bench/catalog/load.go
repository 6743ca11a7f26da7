package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	_ "granary/internal/catalog/complete" // the machine needs every operation
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/control/consensus"
	"granary/internal/format/xet"
)

// loadCmd builds the catalog by running every command through the real state machine. A single state machine would take
// hours, so the repositories are divided into parts, each part gets its own, and their rows are merged. Finished parts
// stay on the disk, so an interrupted load can be resumed.
type loadCmd struct {
	shape
	Workers int  `default:"16" help:"State machines running at once."`
	Expired bool `help:"Apply retention to the runs while loading, and not in the first cleanup pass."`
}

const reposPerPart = 30

func (c *loadCmd) Run(ctx context.Context) error {
	debug.SetGCPercent(800)
	start := time.Now()
	g, loading := errgroup.WithContext(ctx)
	g.SetLimit(c.Workers)
	var parts []string
	addPart := func(name string, fill func(*pebble.DB)) {
		dir := filepath.Join(c.Dir, "parts", name)
		parts = append(parts, dir)
		if _, err := os.Stat(dir); err != nil {
			g.Go(func() error { return loadPart(loading, dir, fill) })
		}
	}
	for from := 0; from < c.Repos; from += reposPerPart {
		to := min(from+reposPerPart, c.Repos)
		addPart(fmt.Sprint(from, "-", to), func(db *pebble.DB) { loadRepos(loading, db, from, to) })
	}
	for run := range c.Runs {
		addPart(fmt.Sprint("run-", run), func(db *pebble.DB) { c.loadRun(loading, db, run) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	fmt.Printf("applied in %.0f s\n", time.Since(start).Seconds())
	if err := errors.Join(c.merge(parts, filepath.Join(c.Dir, "seed")), c.fillDisk(ctx)); err != nil {
		return err
	}
	fmt.Printf("load_s=%.0f\n", time.Since(start).Seconds())
	return os.RemoveAll(filepath.Join(c.Dir, "parts"))
}

func must[R any](r R, err error) R {
	if err != nil {
		panic(err)
	}
	return r
}

func loadPart(ctx context.Context, dir string, fill func(*pebble.DB)) error {
	if err := errors.Join(ctx.Err(), os.RemoveAll(dir+".new")); err != nil {
		return err
	}
	opts := &pebble.Options{DisableWAL: true, MemTableSize: 32 << 20, CacheSize: 256 << 20, Logger: quiet{pebble.DefaultLogger}}
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(dir+".new", opts)
	if err != nil {
		return err
	}
	changeMeta(db, func(m *catalog.Meta) { m.Version = catalog.Latest }) // RaiseVersion would give each part other numbers
	must(backup.Apply(db, accounts.Found{}))
	must(backup.Apply(db, hostNodes()))
	must(backup.Apply(db, files.FinishCleanup{}))
	fill(db)
	// The tables of recent commands' results are dropped, since they would conflict between the parts.
	err = errors.Join(db.DeleteRange([]byte{0x11}, []byte{0x13}, pebble.NoSync), db.Compact(ctx, []byte{0}, []byte{0xff}, false), db.Close(), ctx.Err())
	if err != nil {
		return err
	}
	return os.Rename(dir+".new", dir)
}

func loadRepos(ctx context.Context, db *pebble.DB, from, to int) {
	for i := from; i < to && ctx.Err() == nil; i++ {
		skipTo(db, uint64(100+i))
		repo := must(backup.Apply(db, lifecycle.CreateRepo{User: admin, Type: repos.Model, Name: repoName(i)}))
		skipTo(db, uint64(firstGen+i*bundlesPerRepo))
		for v := range 3 {
			hashes := make([]xet.Hash, bundlesPerRepo/3)
			for j := range hashes {
				hashes[j] = bundleHash(uint64(i*bundlesPerRepo + v*len(hashes) + j))
			}
			loadPlain(db, hashes)
			loadCommit(db, repo.ID, uint64(3*i+v), hashes)
		}
	}
}

func loadPlain(db *pebble.DB, hashes []xet.Hash) {
	for _, hash := range hashes {
		must(backup.Apply(db, upload(must(backup.Apply(db, storage.OpenUpload{Hash: hash})).Gen, hash)))
	}
}

func loadCommit(db *pebble.DB, repo catalog.RepoID, version uint64, hashes []xet.Hash) {
	record, commit := checkpoint(repo, version, hashes)
	must(backup.Apply(db, record))
	must(backup.Apply(db, commit))
}

// skipTo makes id the next number that the catalog issues.
func skipTo(db *pebble.DB, id uint64) { changeMeta(db, func(m *catalog.Meta) { m.LastID = id - 1 }) }

func changeMeta(db *pebble.DB, change func(*catalog.Meta)) {
	meta := catalog.NewView(db).Meta()
	change(meta)
	must(0, db.Set(metaKey, catalog.Marshal(meta), pebble.NoSync))
}

var metaKey = []byte{0x10}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// merge writes the union of the parts as a restored node's folder. Where they
// share a key they agree, except for the counters, which add up.
func (s shape) merge(parts []string, dir string) error {
	var total catalog.Meta
	var iters []*pebble.Iterator
	for _, part := range parts {
		db, err := pebble.Open(part, &pebble.Options{ReadOnly: true, CacheSize: 1 << 20, Logger: quiet{pebble.DefaultLogger}})
		if err != nil {
			return err
		}
		defer db.Close()
		m := *catalog.NewView(db).Meta()
		m.LastCommand += total.LastCommand
		m.Bundles += total.Bundles
		m.Placed += total.Placed
		m.UniqueBytes += total.UniqueBytes
		m.LogicalBytes += total.LogicalBytes
		m.Patched += total.Patched
		m.PatchedBytes += total.PatchedBytes
		m.PatchBytes += total.PatchBytes
		m.LastAct = max(m.LastAct, total.LastAct)
		total = m
		it := must(db.NewIter(nil))
		defer it.Close()
		it.First()
		iters = append(iters, it)
	}
	total.Bundles += int64(s.Bare)
	total.Placed += int64(s.Bare)
	total.LastID = max(total.LastID, firstGen+s.numbers())
	fmt.Printf("plain=%d patched=%d\n", total.Bundles, total.Patched)
	beforeBare, _ := storage.RowOfGeneration(storage.Generation{Ref: ref(uint64(firstGen+s.Repos*bundlesPerRepo-1), xet.Hash{})})
	byKey := func(a, b *pebble.Iterator) int { return bytes.Compare(a.Key(), b.Key()) }
	rows := func(visit func(key, value []byte) error) error {
		var last []byte
		for slices.SortFunc(iters, byKey); len(iters) > 0; {
			it := iters[0]
			if !bytes.Equal(it.Key(), last) {
				last = append(last[:0], it.Key()...)
				value := it.Value()
				if bytes.Equal(last, metaKey) {
					value = catalog.Marshal(total)
				}
				err := visit(last, value)
				if err == nil && bytes.Equal(last, beforeBare) {
					err = s.bareRows(visit)
				}
				if err != nil {
					return err
				}
			}
			if !it.Next() {
				iters = iters[1:]
				if it.Error() != nil {
					return it.Error()
				}
				continue
			}
			at, _ := slices.BinarySearchFunc(iters[1:], it, byKey)
			copy(iters, iters[1:at+1])
			iters[at] = it
		}
		return nil
	}
	return consensus.Restore(dir, catalog.Machine{}, rows, 1<<30, func(*pebble.DB) error { return nil })
}
