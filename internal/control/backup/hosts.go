package backup

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/piece"
	"granary/internal/rpc"
)

const (
	callTimeout = 20 * time.Second
	fanOut      = 256
	// maxPages bounds what one host can make us read for one range.
	maxPages = 8
)

var allBackups = piece.Range{FromGen: Reserved, ToGen: math.MaxUint64}

// each runs f on all the nodes, many at once.
func each(nodes []catalog.Node, f func(i int, n catalog.Node)) {
	var g errgroup.Group
	g.SetLimit(fanOut)
	for i, n := range nodes {
		g.Go(func() error { f(i, n); return nil })
	}
	_ = g.Wait()
}

func list(ctx context.Context, c piece.Client, peer rpc.Peer, r piece.Range) (pieces []piece.Info, _ error) {
	for range maxPages {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := c.List(ctx, peer, r)
		cancel()
		if pieces = append(pieces, page.Pieces...); err != nil || !page.More {
			return pieces, err
		}
		r.After = &pieces[len(pieces)-1].Name
	}
	return pieces, nil
}

// persist tries f a few times, as any host may fail any one request.
func persist(ctx context.Context, f func() error) error {
	return clock.Retry(ctx, 4, clock.Rising(200*time.Millisecond), f)
}
