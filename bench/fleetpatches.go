package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/internal/client/hubcall"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/recipe"
	"granary/test/cluster"
)

// patchesCmd times stock pushes, in turn with and without callers who ask for all the patches that they can get.
type patchesCmd struct {
	Pushes int         `default:"20" help:"Pushes to time without patches, and as many with them."`
	Users  int         `default:"3" help:"Users who ask for patches. Two can take all the cores that patches get."`
	AtOnce int         `default:"32" help:"Requests that each keeps open. No two are alike."`
	Cores  int         `default:"6" help:"The cores of all gateways."`
	Data   dataFlags   `embed:""`
	Target targetFlags `embed:""`
}

func (c *patchesCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	return c.Target.with(func(t *target) error {
		if !t.local {
			return errors.New("this needs a cluster of its own")
		}
		repo, file := t.repo(), c.Data.checkpoint(rng).Files[0]
		if _, err := push(ctx, t.client(0, nil), repo, []*checkpoint.File{file}); err != nil {
			return err
		}
		f, err := t.folder(c.Data.checkpoint(rng))
		for _, n := range append(t.cluster.Nodes(""), cluster.Node{PID: os.Getpid()}) {
			if n.Role == "gateway" {
				err = errors.Join(err, pin(n.PID, 0, c.Cores))
			} else {
				err = errors.Join(err, pin(n.PID, c.Cores, runtime.NumCPU()))
			}
		}
		var callers []*hubcall.Client
		for range c.Users {
			_, token, added := t.newUser()
			err = errors.Join(err, added)
			for _, endpoint := range t.endpoints {
				callers = append(callers, &hubcall.Client{Endpoint: endpoint, Token: func() string { return token }, Type: "model", Repo: repo,
					HTTP: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: c.AtOnce}}})
			}
		}
		user, times, made := t.researcher(t.repo()), &samples{}, new(atomic.Int64)
		if err == nil {
			_, err = user.upload(ctx, 0, f)
		}
		var loaded float64
		for i := 0; i < 2*c.Pushes && err == nil; i++ {
			if err := f.change(checkpoint.Tensors); err != nil {
				return err
			}
			name, stop := "usual_s", func() error { return nil }
			if i%2 == 1 {
				name, stop = "during_s", c.ask(ctx, callers, file, made)
			}
			seconds, failed := user.upload(ctx, i/2, f)
			times.add(name, seconds)
			if i%2 == 1 {
				loaded += seconds
			}
			err = errors.Join(failed, stop())
		}
		times.print()
		out.set("patched_gb_s", gb(made.Load())/loaded)
		out.set("usual_median_s", times.median("usual_s"))
		out.set("usual_worst_s", times.quantile("usual_s", 1))
		out.set("during_median_s", times.median("during_s"))
		out.set("during_worst_s", times.quantile("during_s", 1))
		return err
	})
}

// ask requests patches between random ranges of a file until it is stopped, and counts their data.
func (c *patchesCmd) ask(ctx context.Context, callers []*hubcall.Client, file *checkpoint.File, made *atomic.Int64) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	sum, length := file.SHA256(), min(recipe.PartLen, file.Size()/2)
	somewhere := func() int64 { return rand.Int64N(file.Size()-length) &^ 1 }
	var g errgroup.Group
	for i := range c.Users * c.AtOnce {
		g.Go(func() error {
			for {
				_, err := callers[i%len(callers)].Pieces(ctx, pullpatch.List{{File: sum,
					Request: patch.Request{{Offset: somewhere(), Len: int(length), Kind: patch.BFloat16, Base: sum, BaseOffset: somewhere()}}}})
				if ctx.Err() != nil {
					return nil
				} else if err != nil {
					return err
				}
				made.Add(length)
			}
		})
	}
	return func() error {
		cancel()
		return g.Wait()
	}
}
