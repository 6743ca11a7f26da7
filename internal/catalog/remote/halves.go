package remote

import (
	"context"

	"granary/internal/catalog"
)

// InHalves calls do for all the items, and for each half of them in turn if the catalog
// says that so many are too much for one request. do must change nothing when it fails so.
func InHalves[T any](items []T, do func([]T) error) error {
	err := do(items)
	if catalog.CodeOf(err) != catalog.TooLarge || len(items) < 2 {
		return err
	}
	if err := InHalves(items[:len(items)/2], do); err != nil {
		return err
	}
	return InHalves(items[len(items)/2:], do)
}

// ReadEach is Read for a query that answers with a list, and is made from some of the items.
// It joins the lists in order, which may come from different states.
func ReadEach[T, R any](ctx context.Context, c *Client, items []T, query func([]T) catalog.Query[[]R]) (all []R, _ error) {
	err := InHalves(items, func(some []T) error {
		part, err := Read(ctx, c, query(some))
		all = append(all, part...)
		return err
	})
	return all, err
}
