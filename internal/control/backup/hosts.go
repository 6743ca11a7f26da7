package backup

import (
	"context"
	"slices"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/hedge"
	"granary/internal/piece"
	"granary/internal/rpc"
)

const (
	callTimeout = 20 * time.Second

	// maxPages bounds what one host can make us read for one range.
	maxPages = 8
)

var allBackups = piece.Range{FromGen: Reserved, ToGen: noteBits}

// persist tries f a few times, as any host may fail any one request.
func persist(ctx context.Context, f func() error) error {
	return clock.Retry(ctx, 4, clock.Rising(200*time.Millisecond), f)
}

// list returns the pieces that a host has in a range. After an error it returns those found so far.
func list(ctx context.Context, c piece.Client, host storage.Node, among piece.Range) (pieces []piece.Info, _ error) {
	pages := 0
	for page, err := range piece.Pages(among, func(r piece.Range) (piece.ListPage, error) { return c.List(ctx, host.Peer(), r) }) {
		pieces = append(pieces, page.Pieces...)
		pages++
		if err != nil || pages == maxPages {
			return pieces, err
		}
	}
	return pieces, nil
}

// onMost is onEach for work that can be done again. It does not wait long for the slowest hosts: once half have
// answered, the others get a few times as long again.
func onMost(ctx context.Context, hosts []storage.Node, call func(context.Context, storage.Node) error) []error {
	ctx, cutoff := hedge.WithCutoff(ctx, func(elapsed time.Duration) time.Duration { return max(3*elapsed, time.Second) })
	defer cutoff.Stop()
	return onEach(ctx, hosts, func(ctx context.Context, host storage.Node) error {
		err := call(ctx, host)
		if err == nil {
			cutoff.Count((len(hosts) + 1) / 2)
		}
		return err
	})
}

// successes counts the calls that did not fail.
func successes(errs []error) int {
	return len(slices.DeleteFunc(errs, func(err error) bool { return err != nil }))
}

// fanOut is onEach or onMost.
type fanOut func(context.Context, []storage.Node, func(context.Context, storage.Node) error) []error

// onEach runs call for every host, many at once, and gives each callTimeout. The errors are in the hosts' order.
func onEach(ctx context.Context, hosts []storage.Node, call func(context.Context, storage.Node) error) []error {
	return rpc.Each(hosts, func(host storage.Node) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return call(ctx, host)
	})
}
