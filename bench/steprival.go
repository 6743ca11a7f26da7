package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"granary/internal/parallel"
	"granary/test/cluster"
)

// rival runs rival/xor_sync.py, on the same cores as the hub's side and over links of the same kind.
type rival struct {
	trainer   *worker
	servers   followers
	processes []*worker
	links     *stepLinks
	dir       string // has a folder for each server
}

// byRival ships the steps with the rival, while no hub is running.
func (r *stepRun) byRival(ctx context.Context, work string) error {
	var theirs rival
	defer theirs.stop()
	if err := theirs.start(ctx, r.stepCmd, work, r.versions[0]); err != nil {
		return err
	}
	fmt.Print("rival")
	defer fmt.Println()
	for version := 1; version <= r.Steps; version++ {
		seconds, err := timed(func() error { return theirs.ship(r.versions[version-1], r.versions[version]) })
		if err != nil {
			return err
		}
		fmt.Printf(" %.2f", r.note("rival_s", seconds))
		if err := r.rest(ctx, theirs.servers, version); err != nil {
			return err
		}
	}
	return nil
}

// start returns once every server holds the first version. Call stop even if it fails.
func (r *rival) start(ctx context.Context, c *stepCmd, work string, first *folder) error {
	r.dir = filepath.Join(work, "rival")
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
	held := func(server int) string { return filepath.Join(r.dir, fmt.Sprint(server)) }
	if err := parallel.For(ctx, c.Servers, runtime.NumCPU(), func(_ context.Context, i int) error { return os.CopyFS(held(i), os.DirFS(first.dir)) }); err != nil {
		return err
	}
	for i := range c.Servers {
		w, err := r.run(ctx, serverCores, "follow", r.links.servers.url, held(i))
		if err != nil {
			return err
		}
		r.servers = append(r.servers, follower{w, held(i)})
	}
	_, err = r.servers.await()
	return err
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
	_, err := r.servers.await()
	return err
}

func (r *rival) stop() {
	for _, w := range slices.Backward(r.processes) {
		w.stop()
	}
	r.links.close()
	os.RemoveAll(r.dir)
}
