package main

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"

	"granary/test/cluster"
)

// stepTrainer pushes each version from the folder in which it was saved.
type stepTrainer struct {
	*researcher
	stock bool
}

func newStepTrainer(hub *target, client, endpoint string) *stepTrainer {
	t := &stepTrainer{hub.researcher(hub.repo()), client == "hf"}
	t.client.Endpoint = endpoint
	return t
}

// push returns the command's processor seconds.
func (t *stepTrainer) push(ctx context.Context, f *folder) (float64, error) {
	cmd := t.client.Command(ctx, "hf", "upload", t.repo, f.dir)
	if !t.stock {
		env := cmd.Env
		cmd = exec.CommandContext(ctx, t.target.binary, "push", t.repo, f.dir)
		cmd.Env = env
	}
	if _, err := cluster.Output(trainerCores.run(cmd)); err != nil {
		return 0, err
	}
	return (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(), nil
}

// follower is a server's process, which prints a line whenever its folder has a new version.
type follower struct {
	*worker
	dir string
}

type followers []follower

// startFollowers returns once each has the repository's present version.
func startFollowers(ctx context.Context, hub *target, repo, endpoint string, n int) (all followers, _ error) {
	for range n {
		client := hub.researcher(repo).client
		client.Endpoint, client.Binary = endpoint, hub.binary
		dir := filepath.Join(client.Home, "model")
		w, err := startWorker(serverCores.run(client.PullCommand(ctx, repo, "--follow", "--json", "--local-dir", dir)))
		if err != nil {
			return all, err
		}
		all = append(all, follower{w, dir})
	}
	return all, all.await()
}

// await returns once each has announced one more version.
func (all followers) await() error {
	for _, f := range all {
		if _, err := f.line(); err != nil {
			return err
		}
	}
	return nil
}

func (all followers) check(want map[string]string) (err error) {
	for _, f := range all {
		err = errors.Join(err, checkFolder(f.dir, want))
	}
	return err
}

func (all followers) cpu() (seconds float64) {
	for _, f := range all {
		seconds += cpuSeconds(f.cmd.Process.Pid)
	}
	return seconds
}

func (all followers) stop() {
	for _, f := range all {
		f.stop()
	}
}
