package pull

// This file runs the user's command after a switch.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/keeper"
	"granary/internal/format/progress"
)

// ReloadBy sets Reload to a shell command that may run for timeout. The command's output goes to standard error, since scripts
// read the pull's own lines. server is the name of the model's server.
func (p *Puller) ReloadBy(command string, timeout time.Duration, server string) {
	id := sha256.Sum256(fmt.Appendf(nil, "%q %q", server, command))
	p.seat = &folder.Seat{Server: fmt.Sprintf("%x", id[:8]), Loaded: p.lastLoaded}
	previous := "" // the commit of the command's last run, if that has succeeded
	p.Reload = func(ctx context.Context, r Result) error {
		ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("it had not ended after %v", timeout))
		defer cancel()
		if previous == r.Commit { // Its files have been mended, so the server may have loaded anything.
			previous = ""
		}
		env := []string{"GRANARY_COMMIT=" + r.Commit, "GRANARY_PATH=" + r.Path, "GRANARY_STEP=" + r.Step, "GRANARY_PREVIOUS_COMMIT=" + previous}
		previous = ""
		// The next command may have to wait for this one, and must then have time left.
		err := keeper.Run(ctx, command, env, p.seat.Turns(), timeout/2)
		if err == nil {
			previous = r.Commit
			return nil
		} else if errors.Is(err, context.Cause(ctx)) {
			return fmt.Errorf("the command of --exec was stopped: %w", err)
		}
		return fmt.Errorf("the command of --exec failed: %w", err)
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
		if r.err != nil && ctx.Err() == nil {
			p.Say(fmt.Sprintf("Commit %s is in place, but %v", result.Commit, r.err))
		}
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

// holdsUp reports whether a switch to a pulled commit must wait for the reload. If it stopped that, a server would
// never finish one while commits come quickly. But a command that hangs on a withdrawn release must not hold up the rollback.
func (r *reload) holdsUp(pulled progress.Head) bool {
	return r.isRunning() && !pulled.Withdraws(r.head)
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
	head, _ := p.Hub.Head(ctx, result.Commit) // The files are in place, so they are loaded even if the hub cannot tell their step.
	result.Step = head.Step
	err := p.reloadNow(ctx, result)
	p.reporter.end(result.Bytes, false, err)
	p.trimAfterReload(ctx, p.last, "")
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
func (p *Puller) trimAfterReload(ctx context.Context, live *checkedRevision, prepared string) {
	if p.LocalDir == "" && live.is(p.lastLoaded()) {
		rev := live.Revision
		rev.Prepared = prepared
		p.tidy(ctx, func(cache folder.Folder) { cache.Trim(ctx, rev, p.Keep) })
	}
}
