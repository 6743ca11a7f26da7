package main

// This file times the downloads of `bench stages --pulls`.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

var pullFigures = []string{"_cold_s", "_cold_host_bytes_x", "_warm_s", "_link_s", "_link_bytes_x", "_own_cold_s", "_own_cold_host_bytes_x"}

// pullAll downloads the present version of each checkpoint. Its samples' names start as those of the last push.
func (r *stagesRun) pullAll(ctx context.Context, last step) error {
	for i, user := range r.users {
		if !r.Pulls {
			break
		}
		name, size, sums := last.on(r.fleet)+"_pull", float64(r.checkpoints[i].Size()), digests(r.checkpoints[i])
		stock := func() (float64, error) { return r.hub.download(ctx, i, user.repo, sums) }
		err := errors.Join(
			r.pullCold(name+"_own_cold", size, func() (float64, error) { return r.hub.pull(user.repo, sums) }),
			r.pullCold(name+"_cold", size, stock),
			r.timePull(name+"_warm", stock),
			r.pullOverLink(ctx, name+"_link", size, user.repo, sums))
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *stagesRun) timePull(name string, pull func() (float64, error)) error {
	seconds, err := pull()
	r.add(name+"_s", seconds)
	fmt.Printf("%-36s %6.2f s\n", name, seconds)
	return err
}

func (r *stagesRun) pullCold(name string, size float64, pull func() (float64, error)) error {
	if err := r.hub.dropCaches(); err != nil {
		return err
	}
	used, err := r.hub.measureUsage(func() error { return r.timePull(name, pull) })
	r.add(name+"_host_bytes_x", float64(used.hostOut)/size)
	return err
}

func (r *stagesRun) pullOverLink(ctx context.Context, name string, size float64, repo string, sums map[string]string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	link, err := newSharedLink(ctx, r.hub.endpoints, int64(r.PullLink), 0)
	if err != nil {
		return err
	}
	far := &target{endpoints: []string{link.url}, token: r.hub.token, work: r.hub.work}
	err = r.timePull(name, func() (float64, error) { return far.download(ctx, 0, repo, sums) })
	r.add(name+"_bytes_x", float64(link.down.Load())/size)
	return err
}

// pull is download by `granary pull`.
func (t *target) pull(repo string, want map[string]string) (seconds float64, err error) {
	dir, err := os.MkdirTemp(t.work, "pull-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	files := filepath.Join(dir, "files")
	seconds, err = timed(func() error {
		_, err := t.cluster.Granary("pull", repo, "--no-peers", "--local-dir", files)
		return err
	})
	return seconds, errors.Join(err, checkFolder(files, want))
}
