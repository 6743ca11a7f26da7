package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/clock"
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

// shortGrace is the --gc-grace of a cluster whose lab makes room.
const shortGrace = time.Second

// makeRoom has the hub delete what no later push builds on: the backlog, and the history of each repository that one of
// these pushes has wholly replaced. Other history stays, since dropping it would make the hub compact live bundles.
func (l *stockLab) makeRoom(ctx context.Context, group []checkpoint.Push) (err error) {
	client, givenUp := l.hub.client(0, nil), len(l.fillers) > 0
	for _, repo := range l.fillers {
		err = errors.Join(err, client.DeleteRepo(ctx, repo))
	}
	l.fillers = nil
	for _, p := range group {
		if p.Change == checkpoint.Everything || p.Change == checkpoint.Trained {
			err, givenUp = errors.Join(err, client.Squash(ctx, l.users[p.Repo].repo)), true
		}
	}
	if !givenUp || err != nil {
		return err
	}
	// A pass waits for every host. With slow ones it would take half a minute, in which only the rough fleet could rest.
	return l.hub.slow.suspended(func() error {
		for range 2 { // The first pass retires the bundles, and the second deletes them.
			clock.Sleep(ctx, shortGrace)
			if _, err := l.hub.cluster.Granary("gc"); err != nil {
				return err
			}
		}
		return nil
	})
}
