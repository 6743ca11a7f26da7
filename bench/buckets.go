package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/internal/clock"
)

type syncCmd struct {
	Data    dataFlags           `embed:""`
	Changes []checkpoint.Change `default:"step,step,tensors,tensors" help:"The versions that follow the first."`
	Target  targetFlags         `embed:""`
}

// Run sends two chains of versions that share no bytes, one with `hf upload` and one with `hf sync`. They take turns to go first.
func (c *syncCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	return c.Target.with(func(t *target) error {
		name := t.repo()
		url := "hf://" + stockmimic.BucketPrefix + name
		uploaded, errUploaded := t.folder(c.Data.checkpoint(rng))
		synced, errSynced := t.folder(c.Data.checkpoint(rng))
		if err := errors.Join(errUploaded, errSynced, t.client(0, nil).Bucket(stockmimic.BucketPrefix+name).Create(ctx)); err != nil {
			return err
		}
		uploader, syncer := t.researcher(name), t.researcher(name)
		clients := map[string]*researcher{"upload": uploader, "sync": syncer}
		commands := [][]string{{"upload", name, uploaded.dir}, {"sync", synced.dir, url}}
		var s samples
		kinds := append([]checkpoint.Change{"first"}, c.Changes...)
		for i, kind := range kinds {
			if i > 0 {
				time.Sleep(time.Second) // `hf sync` skips a file of the same size that is not a second newer
				if err := errors.Join(uploaded.change(kind), synced.change(kind)); err != nil {
					return err
				}
			}
			for _, command := range commands {
				seconds, err := clients[command[0]].hf(ctx, 0, command...)
				_, errDrain := t.drain()
				if err := errors.Join(err, errDrain); err != nil {
					return err
				}
				s.add(fmt.Sprint(kind, "_", command[0], "_s"), seconds)
			}
			slices.Reverse(commands)
		}
		s.print()
		for _, kind := range slices.Compact(slices.Sorted(slices.Values(kinds))) {
			upload, sync := s.median(fmt.Sprint(kind, "_upload_s")), s.median(fmt.Sprint(kind, "_sync_s"))
			out.set(fmt.Sprint(kind, "_upload_s"), upload)
			out.set(fmt.Sprint(kind, "_sync_x"), sync/upload)
		}
		back := filepath.Join(t.work, "synced-back")
		defer os.RemoveAll(back)
		_, err := t.researcher(name).hf(ctx, 1, "sync", url, back)
		return errors.Join(err, checkFolder(back, digests(synced.Checkpoint)))
	})
}

type bucketCmd struct {
	Files    []int       `default:"10000,100000,1000000" help:"The sizes at which the bucket is timed."`
	Distinct int         `default:"30000" help:"Only this many files are uploaded. The other paths repeat their contents."`
	Repeats  int         `default:"9" help:"Timings at each size."`
	Target   targetFlags `embed:""`
}

// filesInBatch is as many as the stock client sends. Each batch fills a folder.
const filesInBatch = 1000

// growingBucket is a bucket that a benchmark fills.
type growingBucket struct {
	stockmimic.Bucket
	name    string
	folders int
	uploads []func() ([]hubapi.Entry, error) // the files of the first folders, which the others repeat
}

func folderOfBucket(n int) string { return fmt.Sprintf("part-%03d/%06d/", n/100, n) }

// upload sends the files of one folder.
func (b *growingBucket) upload(ctx context.Context, folder, files int) ([]hubapi.Entry, error) {
	sources := make([]stockmimic.Source, files)
	for i := range sources {
		path := fmt.Sprintf("%ssample-%04d.json", folderOfBucket(folder), i)
		sources[i] = stockmimic.Bytes(path, []byte(b.name+path))
	}
	return b.Upload(ctx, sources)
}

// filesOf returns the additions that fill a folder.
func (b *growingBucket) filesOf(folder int) ([]hubapi.Entry, error) {
	original := folder % len(b.uploads)
	uploaded, err := b.uploads[original]()
	added := slices.Clone(uploaded)
	for i, e := range added {
		added[i].Path = folderOfBucket(folder) + strings.TrimPrefix(e.Path, folderOfBucket(original))
	}
	return added, err
}

func (b *growingBucket) growTo(ctx context.Context, files int) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(16)
	for ; b.folders*filesInBatch < files && ctx.Err() == nil; b.folders++ {
		folder := b.folders
		g.Go(func() error {
			added, err := b.filesOf(folder)
			if err != nil {
				return err
			}
			return b.Batch(ctx, added)
		})
	}
	return g.Wait()
}

// time times a full batch, a batch of one, and two pages. No gateway has those cached, since the bucket has just changed.
func (b *growingBucket) time(ctx context.Context, s *samples) error {
	added, err := b.upload(ctx, b.folders, filesInBatch)
	b.folders++
	step := func(name string, job func() error) {
		if err == nil {
			var seconds float64
			seconds, err = timed(job)
			s.add(name, 1000*seconds)
		}
	}
	page := func(prefix string, recursive bool, want int) error {
		entries, err := b.FirstPage(ctx, prefix, recursive)
		if err == nil && len(entries) != want {
			return fmt.Errorf("the page of %q has %d entries, not %d", prefix, len(entries), want)
		}
		return err
	}
	step("batch_ms", func() error { return b.Batch(ctx, added) })
	step("one_ms", func() error { return b.Batch(ctx, added[:1]) })
	step("page_ms", func() error { return page("", true, min(b.folders, 5)*filesInBatch) })
	step("folder_ms", func() error { return page(folderOfBucket(b.folders/2), false, filesInBatch) })
	return err
}

// Run grows one bucket and then deletes it. With a short --gc-grace, the cleanup passes that follow erase it too.
func (c *bucketCmd) Run(ctx context.Context, out *figures) error {
	return c.Target.with(func(t *target) error {
		open := func() *growingBucket {
			name := stockmimic.BucketPrefix + t.repo()
			return &growingBucket{Bucket: t.client(0, nil).Bucket(name), name: name}
		}
		big, small := open(), open()
		if err := errors.Join(big.Create(ctx), small.Create(ctx)); err != nil {
			return err
		}
		for folder := range max(c.Distinct/filesInBatch, 1) {
			big.uploads = append(big.uploads, sync.OnceValues(func() ([]hubapi.Entry, error) { return big.upload(ctx, folder, filesInBatch) }))
		}
		for _, files := range c.Files {
			seconds, err := timed(func() error { return big.growTo(ctx, files) })
			var s samples
			for i := 0; i < c.Repeats && err == nil; i++ {
				err = big.time(ctx, &s)
			}
			if err != nil {
				return err
			}
			out.set(fmt.Sprint("fill_s_", files), seconds)
			for _, name := range []string{"batch_ms", "one_ms", "page_ms", "folder_ms"} {
				out.set(fmt.Sprint(name, "_", files), s.median(name))
			}
		}
		return deleteBeside(ctx, t, big, small, out)
	})
}

// deleteBeside times batches of one file in a small bucket, while a big one is deleted and cleaned up.
func deleteBeside(ctx context.Context, t *target, big, small *growingBucket, out *figures) error {
	file, failure := small.upload(ctx, 0, 1)
	var waits samples
	var probing sync.WaitGroup
	deleting, deleted := context.WithCancel(ctx)
	probing.Go(func() {
		for failure == nil && clock.Sleep(deleting, 20*time.Millisecond) == nil {
			var seconds float64
			seconds, failure = timed(func() error { return small.Batch(ctx, file) })
			waits.add("ms", 1000*seconds)
		}
	})
	seconds, err := timed(func() error {
		err := big.Delete(ctx)
		for pass := 0; pass < 2 && err == nil; pass++ {
			time.Sleep(time.Second)
			_, err = t.cluster.Granary("gc")
		}
		return err
	})
	deleted()
	probing.Wait()
	out.set("cleanup_s", seconds)
	out.set("beside_p50_ms", waits.median("ms"))
	out.set("beside_p99_ms", waits.quantile("ms", 0.99))
	out.set("beside_max_ms", waits.quantile("ms", 1))
	return errors.Join(err, failure)
}
