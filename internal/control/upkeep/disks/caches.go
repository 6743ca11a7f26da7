package disks

import (
	"context"
	"fmt"
	"slices"

	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
)

// Caches reads from the gateways' caches. A gateway that fails is not asked again, so a frozen one costs one CallTime.
type Caches struct {
	client   *Client
	gateways []storage.Node
}

// Caches returns a reader of the gateways that are up now. Only one goroutine may use it.
func (c *Client) Caches() *Caches { return &Caches{c, c.picture().Reachable(storage.Gateway)} }

// Read returns a bundle's checked bytes, or nil unless the gateways have every page between them.
func (c *Caches) Read(ctx context.Context, ref bundle.Ref) (stored []byte, _ error) {
	for len(stored) < int(ref.Len()) {
		page := c.page(ctx, kept.Place{Ref: ref, Off: len(stored)})
		if len(page) == 0 {
			return nil, nil
		}
		stored = append(stored, page...)
	}
	if err := bundle.CheckStored(ref, stored); err != nil {
		return nil, err
	}
	return stored, nil
}

// Chunks returns a bundle's table, and the chunks that the gateways have between them. The table is nil if none has that.
func (c *Caches) Chunks(ctx context.Context, ref bundle.Ref) (_ bundle.Table, cached bundle.ChunkSet) {
	table, err := bundle.ParseTable(ref, c.page(ctx, kept.Place{Ref: ref, Off: int(ref.BodyLen)}))
	if err != nil {
		return nil, nil
	}
	ranges := slices.Concat(rpc.Each(c.gateways, func(gateway storage.Node) []kept.ByteRange {
		call, cancel := context.WithTimeout(ctx, CallTime)
		defer cancel()
		ranges, _ := kept.CachedRanges.Call(call, c.client.tenure.Cluster.RPC, gateway.Peer(), ref) // one that fails offers nothing
		return ranges
	})...)
	slices.SortFunc(ranges, func(a, b kept.ByteRange) int { return a.Off - b.Off })
	reached := 0
	for i := range table.Chunks() {
		for ; len(ranges) > 0 && ranges[0].Off <= max(reached, table.Offset(i)); ranges = ranges[1:] {
			reached = max(reached, ranges[0].End)
		}
		if table.Offset(i+1) <= reached && !table.Lacks(i, i+1) {
			cached.Add(i, i+1)
		}
	}
	return table, cached
}

// Body returns a bundle's body, in which at least the given chunks are filled in. It does not check them.
func (c *Caches) Body(ctx context.Context, ref bundle.Ref, table bundle.Table, chunks bundle.ChunkSet) ([]byte, error) {
	body, off := make([]byte, ref.BodyLen), 0
	for from, to := range chunks.Runs() {
		for off = max(off, table.Offset(from)); off < table.Offset(to); {
			n := copy(body[off:], c.page(ctx, kept.Place{Ref: ref, Off: off}))
			if n == 0 {
				return nil, fmt.Errorf("no gateway has byte %d of generation %d any more", off, ref.Gen)
			}
			off += n
		}
	}
	return body, nil
}

// page asks the gateways in turn. The one that has the page is asked first next time.
func (c *Caches) page(ctx context.Context, at kept.Place) []byte {
	for i := 0; i < len(c.gateways) && ctx.Err() == nil; {
		call, cancel := context.WithTimeout(ctx, CallTime)
		page, err := kept.CachedPage.Call(call, c.client.tenure.Cluster.RPC, c.gateways[i].Peer(), at)
		cancel()
		switch {
		case err != nil:
			c.gateways = slices.Delete(c.gateways, i, i+1)
		case len(page) > 0:
			c.gateways[0], c.gateways[i] = c.gateways[i], c.gateways[0]
			return page
		default:
			i++
		}
	}
	return nil
}
