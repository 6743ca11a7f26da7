package hubcall

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"granary/internal/client/hubapi"
)

// WarmEvery is less than the time after which this client, or a usual load balancer, closes a connection that is idle.
const WarmEvery = 20 * time.Second

// TakeMostAtOnce returns the most requests that have been under way at a time since it was last called.
func (c *Client) TakeMostAtOnce() int { return int(c.mostAtOnce.Swap(0)) }

// Warm uses n connections, and opens those that are lacking. It asks for nothing that the hub must look up.
func (c *Client) Warm(ctx context.Context, n int) {
	ctx, cancel := context.WithTimeout(ctx, WarmEvery)
	defer cancel()
	var answered, ended sync.WaitGroup
	answered.Add(n)
	for range n {
		ended.Go(func() {
			arrive := sync.OnceFunc(answered.Done)
			defer arrive()
			req := hubapi.Request{Method: http.MethodGet, URL: c.Endpoint + "/healthz", UserAgent: hubapi.OwnAgent}
			_ = req.Send(ctx, c.toHub(), func(resp *http.Response) error {
				// A connection is taken until its answer has been read, so no two requests share one.
				arrive()
				answered.Wait()
				_, err := io.CopyN(io.Discard, resp.Body, 1<<10)
				return err
			})
		})
	}
	ended.Wait()
}
