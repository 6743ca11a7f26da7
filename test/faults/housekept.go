package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/client/pull"
	"granary/internal/client/stockmimic"
)

// chores are the stock client's commands that run beside a pull, each in turn until it has succeeded.
var chores = []string{"prune", "rm", "download", "verify"}

// housekept is a server whose cache is also used by the stock client. Each pull is stopped at some moment while one
// chore runs, so that the chore can fall between any two of its steps, and yet it is known which came first.
// Most pulls take main, and some take an earlier commit by its id, which leaves snapshots that no branch names.
type housekept struct {
	*server
	turn   int
	pulled []string // the commits that it has had of the current repository
}

func (h *housekept) run(ctx context.Context) {
	for repo := range h.fleet.mover.repos(ctx) {
		h.pulled = nil
		_ = os.RemoveAll(filepath.Join(h.client.Home, "hub")) // only to save space
		for ; ctx.Err() == nil && h.fleet.mover.isCurrent(repo); h.think(700 * time.Millisecond) {
			if len(h.pulled) > 0 && h.rng.IntN(3) == 0 {
				_, _, _ = h.pull(ctx, repo, h.earlier()) // it has judged the disk, and the history is only of branches
				continue
			}
			e := mainOf(repo).event(Download)
			e.Client = h.name
			h.History.record(&stockmimic.Client{Endpoint: h.client.Endpoint}, e, func(e *Event) (err error) {
				e.Commit, e.Marker, err = h.pull(ctx, repo, "main")
				return err
			})
		}
	}
}

func (h *housekept) earlier() string { return h.pulled[h.rng.IntN(len(h.pulled))] }

// pull runs a pull beside the next chore, and judges what it says against the disk.
func (h *housekept) pull(ctx context.Context, repo, revision string) (commit, marker string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stockPatience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := h.client.PullCommand(ctx, repo, "--revision", revision, "--json", "--no-peers", "--name", h.name)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = &stdout, &stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return "", "", err
	}
	chore := chores[h.turn%len(chores)]
	command := h.choreCommand(ctx, chore, repo)
	refsBefore, choreRan := h.interrupt(cmd, command, repo)
	var result pull.Result
	if !cmd.ProcessState.Success() || json.Unmarshal(stdout.Bytes(), &result) != nil {
		return "", "", pullFailure(cmd.ProcessState, stderr.String())
	}
	h.pulled = append(h.pulled, result.Commit)
	marker, err := tunedOnDisk(result.Path)
	removed := choreRan && chore == "rm" && (slices.Contains(command.Args, result.Commit) || slices.Contains(command.Args, "model/"+repo))
	switch {
	case errors.Is(err, fs.ErrNotExist) && removed && slices.Contains(refsBefore, result.Commit):
		// The pull may have made its last check already, and then the files were the user's to delete.
	case err != nil:
		h.judge(fmt.Errorf("the pull succeeded beside hf's %s, but %w", chore, err))
	case choreRan:
		h.turn++
		h.fleet.count("beside " + chore)
	}
	return result.Commit, marker, err
}

// interrupt stops a pull at some moment, runs a chore, and then waits for the pull to end. It returns the cache's refs
// as they were before the chore, and whether that succeeded during the pull.
func (h *housekept) interrupt(pull, chore *exec.Cmd, repo string) (refs []string, choreRan bool) {
	began, ended := time.Now(), make(chan struct{})
	go func() {
		_ = pull.Wait() // the caller reads its state
		close(ended)
	}()
	var paused time.Duration
	select {
	case <-ended:
	case <-time.After(time.Duration(h.rng.Float64() * float64(h.took))):
		stopped := time.Now()
		running := pull.Process.Signal(syscall.SIGSTOP) == nil
		// The signal takes effect later, and the refs must be read after that. This returns at once if the pull has ended.
		for errors.Is(unix.Waitid(unix.P_PID, pull.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		}
		refs = h.refs(repo)
		choreRan = running && chore.Run() == nil
		_ = pull.Process.Signal(syscall.SIGCONT) // it may have ended
		paused = time.Since(stopped)
		<-ended
	}
	h.took = min(time.Since(began)-paused, longestFreeze)
	return refs, choreRan
}

func (h *housekept) choreCommand(ctx context.Context, chore, repo string) *exec.Cmd {
	args := []string{"cache", "prune", "--yes"}
	switch {
	case chore == "rm" && len(h.pulled) > 0 && h.rng.IntN(2) == 0:
		args = []string{"cache", "rm", h.earlier(), "--yes"}
	case chore == "rm":
		args = []string{"cache", "rm", "model/" + repo, "--yes"}
	case chore == "download":
		args = []string{"download", repo}
	case chore == "verify":
		args = []string{"cache", "verify", repo}
	}
	return h.client.Command(ctx, "hf", args...)
}

// refs returns the commits that main and the pins of pulls by id name in the cache.
func (h *housekept) refs(repo string) (commits []string) {
	for _, pattern := range []string{"main", ".granary/*"} {
		names, _ := filepath.Glob(filepath.Join(h.cache(repo), "refs", pattern))
		for _, name := range names {
			if commit, err := os.ReadFile(name); err == nil {
				commits = append(commits, string(commit))
			}
		}
	}
	return commits
}
