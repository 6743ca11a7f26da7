package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/admincall"
	"granary/internal/gateway/admin"
)

func init() {
	addCommand(operating, "warm", "Load a revision into the gateways' cache ahead of a release.", &warmCmd{})
}

type warmCmd struct {
	report
	revision
}

func (*warmCmd) Help() string {
	return "Each part goes to the gateway that owns it, so the gateways' caches together must be large enough. " +
		"What is cached already is skipped, so it is safe to interrupt and run again."
}

const (
	warmSliceLen     = 128 << 20
	warmSlicesAtOnce = 16
)

func (c *warmCmd) Run(ctx context.Context) error {
	start := time.Now()
	kind, name := c.repo()
	list, err := admincall.Call(ctx, c.Client, admin.ListToWarmRoute, admin.Revision{Type: kind, Repo: name, Revision: c.Revision})
	if err != nil {
		return err
	}
	var total int64
	for _, f := range list.Files {
		total += f.To
	}
	var done atomic.Int64
	stop := waiting(func() string {
		return fmt.Sprintf("Warming: %s of %s%s", size(done.Load()), size(total), share(done.Load(), total, ", %.0f%%"))
	})
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(warmSlicesAtOnce)
	for _, f := range list.Files {
		for from := int64(0); from < f.To; from += warmSliceLen {
			slice := f
			slice.From, slice.To = from, min(from+warmSliceLen, f.To)
			g.Go(func() error {
				_, err := admincall.Call(ctx, c.Client, admin.WarmRoute, slice)
				done.Add(slice.To - slice.From)
				return err
			})
		}
	}
	err = g.Wait()
	stop()
	took := time.Since(start)
	result := map[string]any{"commit": list.Commit, "files": len(list.Files), "bytes": total, "seconds": took.Seconds()}
	return c.print(result, err, func(t *table) {
		t.row(fmt.Sprintf("Loaded %s (%s) of commit %.12s in %v.", count(len(list.Files), "file"), size(total), list.Commit, took.Round(100*time.Millisecond)))
	})
}
