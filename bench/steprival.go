package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// rival runs rival/xor_sync.py, on the same cores as the hub's side and over links of the same kind.
type rival struct {
	trainer   *worker
	servers   followers
	processes []*worker
	links     *stepLinks
}

// start returns once every server holds the first version. Call stop even if it fails.
func (r *rival) start(ctx context.Context, c *stepCmd, hub *target, first *checkpoint.Checkpoint) error {
	store, err := r.run(ctx, hubCores, "store")
	if err != nil {
		return fmt.Errorf("starting the rival, which `make bench` installs: %w", err)
	}
	url, err := store.line()
	if err != nil {
		return err
	}
	if r.links, err = newStepLinks([]string{strings.TrimSpace(string(url))}, int64(c.Link), c.Away); err != nil {
		return err
	}
	if r.trainer, err = r.run(ctx, trainerCores, "publish", r.links.trainer.url); err != nil {
		return err
	}
	for range c.Servers {
		held, err := hub.folder(first)
		if err != nil {
			return err
		}
		w, err := r.run(ctx, serverCores, "follow", r.links.servers.url, held.dir)
		if err != nil {
			return err
		}
		r.servers = append(r.servers, follower{w, held.dir})
	}
	return r.servers.await()
}

func (r *rival) run(ctx context.Context, on cores, args ...string) (*worker, error) {
	root, err := cluster.Root()
	if err != nil {
		return nil, err
	}
	python := cluster.Client{Version: "rival"}
	w, err := startWorker(on.run(python.Command(ctx, "python", append([]string{filepath.Join(root, "bench/rival/xor_sync.py")}, args...)...)))
	if err == nil {
		r.processes = append(r.processes, w)
	}
	return w, err
}

// ship returns once every server has applied the step.
func (r *rival) ship(old, next *folder) error {
	fmt.Fprintln(r.trainer.in, old.dir, next.dir)
	if _, err := r.trainer.line(); err != nil {
		return err
	}
	return r.servers.await()
}

func (r *rival) stop() {
	if r == nil {
		return
	}
	for _, w := range slices.Backward(r.processes) {
		w.stop()
	}
	r.links.close()
}
