package pull

// This file runs the user's command after a switch.

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"granary/internal/format/progress"
)

// stopGrace is how long a command may take to end after SIGTERM, before it is killed.
const stopGrace = time.Second

// ShellCommand returns a Puller's Reload that runs a shell command for at most timeout. The command's output goes to standard
// error, since scripts read the pull's own lines. What it leaves running when it ends by itself is left alone.
func ShellCommand(command string, timeout time.Duration) func(context.Context, Result) error {
	return func(ctx context.Context, r Result) error {
		ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("it had not ended after %v", timeout))
		defer cancel()
		cmd := exec.CommandContext(ctx, "/bin/sh", "-c", command)
		cmd.Env = append(os.Environ(), "GRANARY_COMMIT="+r.Commit, "GRANARY_PATH="+r.Path)
		cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
		// It gets a process group of its own, so that its children are stopped with it.
		cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, stopGrace
		cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
		err := cmd.Run()
		if err == nil {
			return nil
		} else if ctx.Err() == nil || cmd.Process == nil {
			return fmt.Errorf("the command of --exec failed: %w", err)
		}
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // It fails if nothing is left of the group.
		return fmt.Errorf("the command of --exec was stopped: %w", context.Cause(ctx))
	}
}

// reload is a follower's call of Reload, which runs while the next commit is fetched.
type reload struct {
	head   progress.Head
	cancel func()
	done   chan struct{}
	err    error // set before done is closed
}

// startReload returns nil if there is no Reload.
func (p *Puller) startReload(ctx context.Context, result Result, head progress.Head) *reload {
	if p.Reload == nil {
		return nil
	}
	r := &reload{head: head, done: make(chan struct{})}
	r.cancel = inBackground(ctx, func(ctx context.Context) {
		defer close(r.done)
		r.err = p.reloadNow(ctx, result)
	})
	return r
}

// ended returns a channel that is closed when the reload ends, and never if r is nil.
func (r *reload) ended() <-chan struct{} {
	if r == nil {
		return nil
	}
	return r.done
}

func (r *reload) isRunning() bool {
	select {
	case <-r.ended():
		return false
	default:
		return r != nil
	}
}

func (r *reload) stop() {
	if r != nil {
		r.cancel()
	}
}

// ReloadAfter calls Reload, if there is one, for the result of Pull, and reports how that went.
func (p *Puller) ReloadAfter(ctx context.Context, result Result) error {
	if p.Reload == nil {
		return nil
	}
	err := p.reloadNow(ctx, result)
	p.reporter.end(result.Bytes, false, err)
	p.trimAfterReload(ctx, p.last)
	return err
}

func (p *Puller) reloadNow(ctx context.Context, result Result) error {
	p.loaded.Store("")
	err := p.Reload(ctx, result)
	if err == nil {
		p.loaded.Store(result.Commit)
	}
	return err
}

// lastLoaded returns the commit of the latest call of Reload, if that has succeeded.
func (p *Puller) lastLoaded() string {
	commit, _ := p.loaded.Load().(string)
	return commit
}

// trimAfterReload removes the snapshots that had to stay until the live one was loaded, if it now is.
func (p *Puller) trimAfterReload(ctx context.Context, live *checkedRevision) {
	if p.LocalDir != "" || !live.is(p.lastLoaded()) {
		return
	}
	cache, err := p.destination(nil)
	if err != nil {
		return
	}
	defer cache.Close()
	if cache.Lock(ctx, p.Say) == nil { // Otherwise the next pull removes them.
		cache.Trim(ctx, live.Revision, p.Keep)
	}
}
