// Package tenure runs a leader's background work for as long as it leads, and keeps that work from crowding out Raft
// and users. It has the loops, the reads of the local catalog, and the record of when users were last served.
package tenure

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/piece"
)

// Tick is the pause between the steps of the quickest loops.
const Tick = 100 * time.Millisecond

// Tenure is one unbroken time as leader. All background work is started through it, and ends with it.
type Tenure struct {
	Began   time.Time
	Cluster *remote.Client
	// Stores calls the nodes that store pieces. Decoding their long answers shares the spare cores with ReadInTurn.
	Stores piece.Client
	// View runs a function on a snapshot of this node's catalog.
	View     func(func(*catalog.View) error) error
	Activity Activity

	ctx    context.Context
	work   sync.WaitGroup
	putOff sync.Map // the names of the work that Warily has put off
}

// New returns a Tenure that lasts until ctx ends.
func New(ctx context.Context, cluster *remote.Client, view func(func(*catalog.View) error) error) *Tenure {
	began := time.Now()
	cores := semaphore.NewWeighted(int64(SpareCores()))
	t := &Tenure{Began: began, Cluster: cluster, Stores: piece.Client{RPC: cluster.RPC, Cores: cores}, View: view, ctx: ctx}
	t.Activity.Note(began) // users may have been busy under the last leader
	return t
}

// Context ends when the tenure does.
func (t *Tenure) Context() context.Context { return t.ctx }

// Go runs f in a goroutine that Wait waits for. f must return soon after the tenure ends.
func (t *Tenure) Go(f func()) { t.work.Go(f) }

// Wait returns once everything that Go and Every have started has returned.
func (t *Tenure) Wait() { t.work.Wait() }

// Every runs step again and again, with a pause between, until the tenure ends. After a failure it logs the error
// under the given description, and pauses for at least a second.
func (t *Tenure) Every(pause time.Duration, what string, step func() error) {
	t.Go(func() {
		for {
			wait := pause
			if t.LogFailure(what, step()) {
				wait = max(pause, time.Second)
			}
			if clock.Sleep(t.ctx, wait) != nil {
				return
			}
		}
	})
}

// LogFailure logs an error of work that will be tried again, and reports whether there was one.
// It logs nothing once the tenure is over, since everything fails then.
func (t *Tenure) LogFailure(what string, err error) bool {
	if err != nil && t.ctx.Err() == nil {
		slog.Warn(what+" failed", "error", err)
	}
	return err != nil
}

// Paced returns a step that does nothing until step has rested for four times as long as it last took, or for a minute
// if that is less. So a step that turns out to be slow does not take all the time.
func Paced(step func() error) func() error {
	var next time.Time
	return func() error {
		began := time.Now()
		if began.Before(next) {
			return nil
		}
		defer func() { next = time.Now().Add(clock.Rest(began, 4, time.Minute)) }()
		return step()
	}
}
