package cache

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/format/bundle"
	"granary/internal/rpc"
)

// loadRequest asks a gateway to bring pages into its cache.
type loadRequest struct{ Span span }

const loadMethod rpc.Method[loadRequest, struct{}] = "/v1/cache/load"

func (c *Cache) serveLoad(ctx context.Context, req loadRequest) (struct{}, error) {
	r, err := c.readerFor(ctx, req.Span)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, r.load(ctx)
}

// Warm brings the table and bytes [off, end) of a bundle into their owners' caches.
func (c *Cache) Warm(ctx context.Context, ref bundle.Ref, off, end int) error {
	g, ctx := errgroup.WithContext(ctx)
	for _, s := range spansOf(ref, off, end) {
		g.Go(func() error {
			req := loadRequest{Span: s}
			if above, _ := c.peers.ranked(shareOf(ref, s.First)); len(above) > 0 && c.callLoad(ctx, above[0].Peer, req) == nil {
				return nil
			}
			// Load it through this gateway, which tries the next owner, or else reports the real error.
			_, err := c.serveLoad(ctx, req)
			return err
		})
	}
	return g.Wait()
}

// spansOf returns the table's span, and one for each share of bytes [off, end).
func spansOf(ref bundle.Ref, off, end int) []span {
	spans := []span{{ref, tableIndex, tableIndex + 1}}
	for first := off / PageLen; first < pagesIn(end); {
		next := min((first/pagesPerShare+1)*pagesPerShare, pagesIn(end))
		spans, first = append(spans, span{ref, first, next}), next
	}
	return spans
}

func (c *Cache) callLoad(ctx context.Context, owner rpc.Peer, req loadRequest) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	_, err := loadMethod.Call(ctx, c.peers.rpc, owner, req)
	return err
}
