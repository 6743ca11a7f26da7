package hubcall

import (
	"context"
	"net/url"
)

// Steps reads the steptimes.Steps of a revision into steps.
func (c *Client) Steps(ctx context.Context, revision string, steps any) error {
	return c.Call(ctx, Brief, c.PullPath("/steps?revision="+url.QueryEscape(revision)), nil, readJSON(steps))
}
