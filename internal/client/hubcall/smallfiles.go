package hubcall

import (
	"context"
	"net/url"
	"sync"

	"granary/internal/client/hubapi"
	"granary/internal/format/recipe"
)

// SmallFiles returns a ReadFile for one commit, which goes on working if a squash or retention gives the commit up. For that it
// asks for a pass at once, in the background. A hub that gives none refuses such a file as it would anybody.
func (c *Client) SmallFiles(ctx context.Context, commit string) func(context.Context, hubapi.File) ([]byte, error) {
	pass := sync.OnceValue(func() (text []byte) {
		const longest = 256
		_ = c.Call(ctx, Long, c.PullPath("/pass/"+commit), nil, readUpTo(longest, &text))
		return text
	})
	go pass()
	return func(ctx context.Context, f hubapi.File) ([]byte, error) {
		content, err := c.ReadFile(ctx, commit, f)
		if !Removed(err) || len(pass()) == 0 {
			return content, err
		}
		query := url.Values{"path": {f.Path}, recipe.PassesParameter: {string(pass())}}
		if c.Call(ctx, Long, c.PullPath("/small/"+commit+"?"+query.Encode()), nil, readUpTo(f.Size+1, &content)) != nil {
			return nil, err
		}
		return content, nil
	}
}
