package disks

import (
	"context"
	"slices"

	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/kept"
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

func (c *Caches) page(ctx context.Context, at kept.Place) []byte {
	for i := 0; i < len(c.gateways) && ctx.Err() == nil; {
		call, cancel := context.WithTimeout(ctx, CallTime)
		page, err := kept.CachedPage.Call(call, c.client.tenure.Cluster.RPC, c.gateways[i].Peer(), at)
		cancel()
		switch {
		case err != nil:
			c.gateways = slices.Delete(c.gateways, i, i+1)
		case len(page) > 0:
			return page
		default:
			i++
		}
	}
	return nil
}
