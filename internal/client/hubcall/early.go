package hubcall

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/format/progress"
	"granary/internal/format/pullpatch"
)

// WatchEarly calls hear with each message about a push to the branch that is under way. The hub ends that after progress.Hold.
// It is tried only once, and gives up soon on a gateway that has frozen.
func (c *Client) WatchEarly(ctx context.Context, branch string, watch pullpatch.Watch, hear func(pullpatch.News) error) error {
	ctx, hold, end := c.hold(ctx, heldEarly)
	defer end()
	r := request{method: http.MethodGet, path: c.PullPath("/early/" + url.PathEscape(branch) + "?" + watch.Query() + "&" + progress.PulseParameter + "=true")}
	// Another client counts the bytes, since they belong to no pull.
	return c.About(c.Type, c.Repo).try(ctx, r, &headway{}, func(resp *http.Response) error {
		for stream := cbor.NewDecoder(io.LimitReader(resp.Body, maxAnswer)); ; {
			var news pullpatch.News
			if err := stream.Decode(&news); errors.Is(err, io.EOF) {
				return nil
			} else if err := hold.outcome(err); err != nil {
				return err
			}
			hold.notePulse()
			if len(news.Pieces) == 0 {
				continue
			} else if err := hear(news); err != nil {
				return err
			}
		}
	})
}
