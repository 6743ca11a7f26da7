package hubcall

import (
	"context"
	"io"
	"net/http"

	"granary/internal/format/patch"
)

// Patch returns a patch for the file with this SHA-256. It gives up soon, since a pull can do without.
func (c *Client) Patch(ctx context.Context, file string, req patch.Request) (wire []byte, _ error) {
	err := c.Call(ctx, Brief, c.PullPath("/patch/"+file+"?"+req.Query()), nil, func(resp *http.Response) (err error) {
		wire, err = io.ReadAll(io.LimitReader(resp.Body, int64(patch.MaxWireLen(req.Len()))))
		return err
	})
	return wire, err
}
