package recovery

// Asking hundreds of hosts for a checkpoint's pieces takes about as long as preparing its commit. This file lets the two
// overlap. It only saves time: the commit asks for whatever no early round has confirmed.

import (
	"context"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// Preparing is a command that comes shortly before one that is Resting.
type Preparing interface {
	WillRestOn(*catalog.View) []xet.Hash
}

const (
	// roundCountsFor is short, so that a node which did not answer is soon asked again.
	roundCountsFor = 10 * time.Second
	roundsAtOnce   = 16
	// earlyBundles is how many bundles' rounds are remembered. It is enough for 30 checkpoints of 140 GB.
	earlyBundles = 1 << 16
)

// round is one asking of the nodes for the pieces of some bundles.
type round struct {
	gap   uint64 // the end of the last gap when it began
	began time.Time
	done  chan struct{}
	err   error // set before done is closed
}

type earlyRounds struct {
	running  *semaphore.Weighted
	byBundle *lru.Cache[xet.Hash, *round]
}

func newEarlyRounds() *earlyRounds {
	return &earlyRounds{semaphore.NewWeighted(roundsAtOnce), must.Get(lru.New[xet.Hash, *round](earlyBundles))}
}

// recent returns the round that has asked for a bundle lately, or nil.
func (e *earlyRounds) recent(hash xet.Hash, gap uint64) *round {
	if r, ok := e.byBundle.Peek(hash); ok && r.gap == gap && time.Since(r.began) < roundCountsFor {
		return r
	}
	return nil
}

// confirmed waits for the bundle's recent round, if it has one, and reports whether that succeeded.
func (e *earlyRounds) confirmed(ctx context.Context, hash xet.Hash, gap uint64) bool {
	r := e.recent(hash, gap)
	if r == nil {
		return false
	}
	select {
	case <-r.done:
		return r.err == nil
	case <-ctx.Done():
		return false
	}
}

// AskEarly begins in the background what Confirm would do for the command that follows this one.
func (c *Confirmer) AskEarly(cmd Preparing) {
	hashes, gap, err := c.inDoubt(cmd.WillRestOn)
	hashes = slices.DeleteFunc(hashes, func(hash xet.Hash) bool { return c.early.recent(hash, gap) != nil })
	if err != nil || len(hashes) == 0 || !c.early.running.TryAcquire(1) {
		return
	}
	r := &round{gap: gap, began: time.Now(), done: make(chan struct{})}
	for _, hash := range hashes {
		c.early.byBundle.Add(hash, r)
	}
	go func() {
		defer c.early.running.Release(1)
		defer close(r.done)
		r.err = c.ask(c.tenure.Context(), hashes)
	}()
}
