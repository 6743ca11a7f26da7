package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// folder is a checkpoint that a client can read.
type folder struct {
	dir string
	*checkpoint.Checkpoint
	unmount func() error // nil if the files are on disk
}

// folder writes a checkpoint into a new folder.
func (t *target) folder(c *checkpoint.Checkpoint) (*folder, error) { return newFolder(t.work, c) }

func newFolder(under string, c *checkpoint.Checkpoint) (*folder, error) {
	dir, err := os.MkdirTemp(under, "checkpoint-")
	if err != nil {
		return nil, err
	}
	return &folder{dir: dir, Checkpoint: c}, c.Write(dir, nil)
}

// mountedFolder is like folder, but writes nothing. The folder must be removed, and cannot be changed.
func (t *target) mountedFolder(c *checkpoint.Checkpoint) (*folder, error) {
	dir, err := os.MkdirTemp(t.work, "checkpoint-")
	if err != nil {
		return nil, err
	}
	unmount, err := mount(c, dir)
	return &folder{dir, c, unmount}, err
}

func (f *folder) remove() (err error) {
	if f.unmount != nil {
		err = f.unmount()
	}
	return errors.Join(err, os.RemoveAll(f.dir))
}

func (f *folder) change(change checkpoint.Change) error {
	old := f.Checkpoint
	f.Checkpoint = old.Next(change)
	return f.Write(f.dir, old)
}

// researcher runs the stock client, with default settings, on one repository.
type researcher struct {
	target *target
	repo   string
	client cluster.Client
	cpu    float64 // the processor seconds of the last command that succeeded
}

func (t *target) researcher(repo string) *researcher {
	return &researcher{target: t, repo: repo, client: cluster.Client{Version: cluster.Current, Token: t.token, Home: filepath.Join(t.work, rand.Text())}}
}

// forget empties the client's caches.
func (r *researcher) forget() error { return os.RemoveAll(r.client.Home) }

// hf returns the wall seconds of the whole command.
func (r *researcher) hf(ctx context.Context, gateway int, args ...string) (float64, error) {
	r.client.Endpoint = r.target.endpoint(gateway)
	start := time.Now()
	cmd := r.client.Command(ctx, "hf", args...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("hf %s: %w\n%s", args[0], err, out[max(len(out)-2000, 0):])
	}
	r.cpu = (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
	return time.Since(start).Seconds(), nil
}

func (r *researcher) upload(ctx context.Context, gateway int, f *folder) (float64, error) {
	return r.hf(ctx, gateway, "upload", r.repo, f.dir)
}

// download pulls main with empty caches, and then compares every file with its SHA-256 in want.
func (t *target) download(ctx context.Context, gateway int, repo string, want map[string]string) (seconds float64, err error) {
	r := t.researcher(repo)
	defer func() { err = errors.Join(err, r.forget()) }()
	dir := filepath.Join(r.client.Home, "download")
	if seconds, err = r.hf(ctx, gateway, "download", repo, "--local-dir", dir); err != nil {
		return 0, err
	}
	return seconds, checkFolder(dir, want)
}

// checkFolder compares every file with its SHA-256 in want.
func checkFolder(dir string, want map[string]string) error {
	var g errgroup.Group
	g.SetLimit(16)
	for name, sum := range want {
		g.Go(func() error {
			f, err := os.Open(filepath.Join(dir, name))
			if err != nil {
				return err
			}
			defer f.Close()
			h := sha256.New()
			if _, err := io.Copy(h, f); err != nil {
				return err
			}
			if hex.EncodeToString(h.Sum(nil)) != sum {
				return fmt.Errorf("%s has the wrong bytes", f.Name())
			}
			return nil
		})
	}
	return g.Wait()
}

// digests computes each file's SHA-256, by name.
func digests(c *checkpoint.Checkpoint) map[string]string {
	sums := make([]string, len(c.Files))
	var g errgroup.Group
	g.SetLimit(16)
	for i, f := range c.Files {
		g.Go(func() error {
			sums[i] = f.SHA256()
			return nil
		})
	}
	_ = g.Wait() // none can fail
	byName := map[string]string{}
	for i, f := range c.Files {
		byName[f.Name] = sums[i]
	}
	return byName
}
