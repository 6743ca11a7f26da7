package cache

import (
	"context"
	"log/slog"
	"time"

	"granary/internal/bundle"
	"granary/internal/rpc"
)

// loadRequest asks a gateway to bring pages into its cache.
type loadRequest struct {
	Spans  []span
	Holder rpc.Peer // who has them, if known
}

const loadMethod rpc.Method[loadRequest, struct{}] = "/v1/cache/load"

func (c *Cache) serveLoad(ctx context.Context, req loadRequest) (struct{}, error) {
	for _, s := range req.Spans {
		if err := s.check(); err != nil {
			return struct{}{}, err
		}
		r := c.newReader(s.Ref, s.First, s.End)
		r.holder = req.Holder
		if err := r.load(ctx); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}

// Warm brings the table and bytes [off, end) of a bundle into its owner's cache.
func (c *Cache) Warm(ctx context.Context, ref bundle.Ref, off, end int) error {
	req := loadRequest{Spans: spansOf(ref, off, end)}
	if above, _ := c.peers.ranked(ref); len(above) > 0 && c.callLoad(ctx, above[0].Peer, req) == nil {
		return nil
	}
	_, err := c.serveLoad(ctx, req) // which finds the next owner, or the reason
	return err
}

func spansOf(ref bundle.Ref, off, end int) []span {
	return []span{{ref, tableIndex, tableIndex + 1}, {ref, off / PageLen, pagesIn(end)}}
}

func (c *Cache) callLoad(ctx context.Context, owner rpc.Peer, req loadRequest) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	_, err := loadMethod.Call(ctx, c.peers.rpc, owner, req)
	return err
}

func (c *Cache) startHandover(ref bundle.Ref) {
	select {
	case c.handovers <- ref:
	default: // the owner will read it from the origin when someone asks
		c.handing.Delete(ref)
	}
}

func (c *Cache) handoverLoop() {
	for {
		select {
		case ref := <-c.handovers:
			c.handOver(ref)
		case <-c.ctx.Done():
			return
		}
	}
}

// handOver has the owner of a pushed bundle fetch it from this gateway, whose copy then counts as borrowed.
func (c *Cache) handOver(ref bundle.Ref) {
	defer c.handing.Delete(ref)
	above, _ := c.peers.ranked(ref)
	if len(above) == 0 {
		return
	}
	req := loadRequest{spansOf(ref, 0, int(ref.BodyLen)), c.peers.current().self.Peer}
	if err := c.callLoad(c.ctx, above[0].Peer, req); err != nil {
		slog.Debug("a pushed bundle did not reach its owner", "generation", ref.Gen, "error", err)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := tableIndex; i < pagesIn(int(ref.BodyLen)); i++ {
		c.policy.use(keyOf(ref, i), false, time.Now())
		if p := c.memory.pages[keyOf(ref, i)]; p != nil {
			p.owned = false
		}
	}
}
