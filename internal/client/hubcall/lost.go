package hubcall

import (
	"context"
	"net/url"
	"slices"

	"granary/internal/client/hubapi"
)

// LostAmong returns those of the repository's files that only a new upload can bring back. They must have their SHA256.
func (c *Client) LostAmong(ctx context.Context, files []hubapi.File) (lost []hubapi.File, _ error) {
	for some := range slices.Chunk(files, hubapi.MaxLostFiles) {
		query := url.Values{}
		for _, f := range some {
			query.Add("sha256", f.SHA256)
		}
		var isLost map[string]bool
		if err := c.Call(ctx, Long, c.PullPath("/lost?"+query.Encode()), nil, readJSON(&isLost)); err != nil {
			return nil, err
		}
		for _, f := range some {
			if isLost[f.SHA256] {
				lost = append(lost, f)
			}
		}
	}
	return lost, nil
}
