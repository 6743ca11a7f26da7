package remote

import (
	"cmp"
	"context"

	"granary/internal/catalog"
)

// Granted is Fresh for a query about a right to read: a token, a role or a committed
// file. An answer that grants the right still holds, but its other details may be old,
// and so may a role that denies it. Commits and uploads withdraw no right, so they
// cause the leader no query.
func Granted[R any](ctx context.Context, c *Client, q catalog.Query[R]) (out R, err error) {
	v, err := c.Versions(ctx)
	if err != nil {
		return out, err
	}
	changed := max(v.Names, v.Data)
	return cached(ctx, c, q, cmp.Or(v.Withdrawn, changed), changed)
}
