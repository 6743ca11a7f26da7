package upload

// This file lets stagers pass a large bundle on, so that it leaves the gateway once.
//
// The three stagers that have reserved room form a chain. The first gets the bytes from here, and each of the others reads them from the
// one before it as they arrive. A stager never waits for the one after it, and each reports to the gateway. So if one fails or lags,
// the gateway sends the rest to the next itself. See journal/passing-copies-on.md.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/storage"
	"granary/internal/crc32c"
	"granary/internal/piece"
)

var brokenChains = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_staging_broken_chains_total",
	Help: "Copies that a stager was to read from another, and that the gateway had to finish."})

// errAltered means that a copy differs from the bundle. The one that it was read from may be at fault, so none of them counts.
var errAltered = fmt.Errorf("%w: a copy changed as it was passed on", errSpoilt)

// link is a copy's place in a chain.
type link struct {
	isChainable bool // set by Run before it says that there is room

	source  *stagerCopy   // the copy that this one reads, for as long as it does; only the race's goroutine uses it
	follows *stagerCopy   // source as it was first set, for Run
	detach  chan struct{} // closed when the gateway is to send the rest
}

// endsChain reports whether the copy goes last. In the calm case that is the third, so its stager can be told beforehand that nobody will read it.
func (c *stagerCopy) endsChain() bool { return c.number == storage.Copies }

// awaitsClient reports whether the copy has about all that has come of an unfinished bundle. Its pace then says nothing of stagers.
func (c *stagerCopy) awaitsClient() bool {
	in := c.race.in
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.table == nil && int64(in.checked)-c.received.Load() <= 2*step
}

// formChain links the copies that have room, in the order of their stagers' ranks.
func (r *race) formChain() {
	var chain []*stagerCopy
	for c := range r.quorum.Running() {
		if c.hasRoom && c.isChainable && r.stagers.mayChain(c.to.ID) {
			chain = append(chain, c)
		}
	}
	slices.SortFunc(chain, func(a, b *stagerCopy) int {
		if a.endsChain() {
			return 1
		} else if b.endsChain() {
			return -1
		}
		return cmp.Compare(a.number, b.number)
	})
	for i := 1; i < len(chain); i++ {
		chain[i].source, chain[i].follows = chain[i-1], chain[i-1]
		r.head = chain[0]
	}
	r.sum = sync.OnceValue(func() uint32 { return crc32c.Update(crc32c.Update(0, r.in.body()), r.in.table) })
}

// hasChain reports whether any copy is still reading another.
func (r *race) hasChain() bool {
	for c := range r.quorum.Running() {
		if c.source != nil {
			return true
		}
	}
	return false
}

// goRound has the gateway send the rest to a copy that has failed or lags, and to the one that reads it. If it has got nothing
// from a source that has finished, the route between them may be cut, so its stager stays out of chains for a while.
func (r *race) goRound(laggard *stagerCopy) {
	if laggard.source != nil && laggard.source.isSynced && laggard.received.Load() == 0 {
		r.stagers.unchain(laggard.to.ID)
	}
	for c := range r.quorum.Running() {
		if c.source != nil && (c == laggard || c.source == laggard) {
			c.source = nil
			close(c.detach)
		}
	}
}

// follow has the stager read the copy of another, sends it what it cannot get there, and checks what it has stored.
func (c *stagerCopy) follow(ctx context.Context, upload *piece.Upload) error {
	r := c.race
	isWhole, err := upload.Follow(c.follows.to.ID, c.detach)
	if err == nil && !isWhole {
		brokenChains.Inc()
		err = c.sendFrom(ctx, upload, c.received.Load())
	}
	if err == nil {
		err = r.in.await(ctx)
	}
	if err != nil {
		return err
	}
	r.sum() // the stager syncs meanwhile
	if c.receipt, err = upload.Commit(); err == nil && c.receipt.Sum != r.sum() {
		r.stagers.unchain(c.to.ID)
		r.stagers.unchain(c.follows.to.ID)
		return errAltered
	}
	return err
}
