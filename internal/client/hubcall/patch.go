package hubcall

import (
	"context"

	"granary/internal/format/patch"
)

// Patch returns a patch for the file with this SHA-256. It gives up soon, since a pull can do without.
func (c *Client) Patch(ctx context.Context, file string, req patch.Request) (wire []byte, _ error) {
	err := c.Call(ctx, Brief, c.PullPath("/patch/"+file+"?"+req.Query()), nil, upTo(int64(patch.MaxWireLen(req.Len())), &wire))
	return wire, err
}
