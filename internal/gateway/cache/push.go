package cache

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/parallel"
)

// diskPatience is how long Add waits, in all, for a disk that has fallen behind.
const diskPatience = 250 * time.Millisecond

var xFill = os.Getenv("X_FILL") != ""

const addAtOnce = 4

// Add puts a bundle that was just pushed and checked into this gateway's cache, and later into its owners' caches.
// It copies table and body.
func (c *Cache) Add(ref bundle.Ref, table bundle.Table, body []byte) {
	if xFill && body != nil {
		c.handing.Store(ref, true)
		defer c.startHandover(ref)
	} else {
		body = nil
	}
	var pages []*page // all are created first, so that a reader who comes meanwhile waits for them
	c.mu.Lock()
	for i := tableIndex; i < pagesIn(len(body)); i++ {
		if !c.has(keyOf(ref, i)) {
			pages = append(pages, c.memory.create(grid{ref: ref}, i, owned))
		}
	}
	c.mu.Unlock()
	impatient := time.Now().Add(diskPatience)
	// The upload's SHA-256 check is about to wait for these pages, so a few cores share the copying.
	_ = parallel.For(context.Background(), len(pages), addAtOnce, func(_ context.Context, i int) error {
		p := pages[i]
		for c.diskIsBehind() && time.Now().Before(impatient) {
			time.Sleep(time.Millisecond)
		}
		c.allocate(p)
		if edges, err := copyPushed(p, ref, table, body); err == nil {
			c.loaded(p, edges, fromPush)
		} else {
			c.failed(p, errRetry)
		}
		c.release(p)
		return nil
	})
}

// copyPushed fills p from a whole bundle in memory, and checks the result.
func copyPushed(p *page, ref bundle.Ref, table bundle.Table, body []byte) (edges bundle.Edges, _ error) {
	var startErr, endErr error
	if p.index == tableIndex {
		copy(p.data, table)
	} else {
		off := p.index * PageLen
		copy(p.data, body[off:])
		edges.Start, startErr = table.EdgeAt(body, off)
		edges.End, endErr = table.EdgeAt(body, off+p.len)
	}
	return edges, errors.Join(startErr, endErr, pageCheck{ref, table}.run(p, edges))
}

func (c *Cache) startHandover(ref bundle.Ref) {
	select {
	case c.handovers <- ref:
	default: // the queue is full, so the owner will read the bundle from the origin when someone asks for it
		c.handing.Delete(ref)
	}
}

// handOver asks the owners of a pushed bundle to fetch it from this gateway. As each owner gets its pages, this gateway
// stops counting its own copies of them as owned, so they are evicted sooner.
func (c *Cache) handOver(ref bundle.Ref) {
	defer c.handing.Delete(ref)
	for _, s := range spansOf(ref, 0, int(ref.BodyLen)) {
		above, _ := c.peers.ranked(shareOf(ref, s.First))
		if len(above) == 0 {
			continue
		}
		if err := c.callLoad(c.ctx, above[0].Peer, loadRequest{s, c.peers.current().self.Peer}); err != nil {
			slog.Debug("a pushed bundle did not reach its owner", "generation", ref.Gen, "error", err)
			return
		}
		claim := c.peers.claimTo(shareOf(ref, s.First))
		c.mu.Lock()
		for i := s.First; i < s.End; i++ {
			c.policy.use(keyOf(ref, i), claim, time.Now())
			if p := c.memory.pages[keyOf(ref, i)]; p != nil {
				p.claim = claim
			}
		}
		c.mu.Unlock()
	}
}
