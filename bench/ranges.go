package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

// rangesCmd times plain GETs from cold and from warm caches.
type rangesCmd struct {
	Reads  int         `default:"100" help:"Small ranges to read, each from dropped caches and then again."`
	Length size        `default:"8KiB" help:"Length of each."`
	Data   dataFlags   `embed:""`
	Target targetFlags `embed:""`
	Slow   slowFlags   `embed:""`
}

func (c *rangesCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	return c.Target.with(func(t *target) error {
		repo, cp, times := t.repo(), c.Data.checkpoint(rng), &samples{}
		file := cp.Files[0]
		for _, f := range cp.Files {
			if f.Size() > file.Size() {
				file = f
			}
		}
		want, readErr := io.ReadAll(file.Reader())
		_, pushErr := push(ctx, t.client(0, nil), repo, cp.Files)
		_, drainErr := t.drain()
		if err := errors.Join(readErr, pushErr, drainErr); err != nil {
			return err
		}
		read := func(name string, gateway int, off, n int64) error {
			if err := t.dropCaches(); err != nil {
				return err
			}
			for _, state := range []string{"cold_", "warm_"} {
				start := time.Now()
				got, _, err := t.client(gateway, nil).Read(ctx, repo, "main", file.Name, off, n)
				times.add(state+name+"_ms", 1000*time.Since(start).Seconds())
				if err != nil || !bytes.Equal(got, want[off:off+n]) {
					return fmt.Errorf("%d bytes at %d are wrong or missing: %w", n, off, err)
				}
			}
			return nil
		}
		offsets, n := rand.New(rand.NewPCG(rng.Uint64(), 0)), min(int64(c.Length), file.Size())
		err := c.Slow.on(t, rng).during(func() (err error) {
			for i := 0; i < c.Reads && err == nil; i++ {
				err = read("range", i, offsets.Int64N(file.Size()-n+1), n)
			}
			for i := 0; i < 4 && err == nil; i++ {
				err = read("file", i, 0, file.Size())
			}
			return err
		})
		times.print()
		for _, name := range []string{"cold_range", "warm_range", "cold_file", "warm_file"} {
			out.set(name+"_p50_ms", times.median(name+"_ms"))
			out.set(name+"_p99_ms", times.quantile(name+"_ms", 0.99))
		}
		return err
	})
}
