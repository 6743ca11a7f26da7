package sim

import (
	"context"
	"io"
	"net/http"

	"granary/internal/rpc"
)

// CapCalls makes the calls that this node sends through c share its link with the requests that it serves. A call that
// began while there was no cap is left alone, so that it costs what a real one does.
func (n *Node) CapCalls(c *rpc.Client) {
	c.Intercept(func(to rpc.Peer, req *http.Request, send func(*http.Request) (*http.Response, error)) (*http.Response, error) {
		if n.current.Load().Bandwidth == 0 {
			return send(req)
		}
		if req.Body != nil && req.Body != http.NoBody {
			req = req.WithContext(req.Context()) // a copy, since the caller may send its own again
			body := n.capped(req.Context(), req.Body, &n.out)
			body.bulk = rpc.IsBulk(n.name, to.Name)
			req.Body = body
		}
		resp, err := send(req)
		if err == nil {
			resp.Body = n.capped(req.Context(), resp.Body, &n.in)
		}
		return resp, err
	})
}

// cappedBody is a body that crosses one direction of the link.
type cappedBody struct {
	io.ReadCloser
	*request
	link *link
	bulk bool
}

func (n *Node) capped(ctx context.Context, body io.ReadCloser, l *link) cappedBody {
	return cappedBody{ReadCloser: body, request: &request{node: n, ctx: ctx}, link: l}
}

// cross waits until the link has carried n bytes. The kernel sends other packets before bulk ones, so bulk bodies queue
// among themselves, and only one at a time is ahead of anything else.
func (b cappedBody) cross(n int) error {
	if b.bulk {
		select {
		case b.node.bulkTurn <- struct{}{}:
			defer func() { <-b.node.bulkTurn }()
		case <-b.ctx.Done():
			return b.ctx.Err()
		}
	}
	return b.pace(b.link, int64(n))
}

func (b cappedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(b.step(p))
	if n == 0 {
		return 0, err
	}
	if err := b.cross(n); err != nil {
		return 0, err
	}
	return n, err
}

// WriteTo is needed because the body of a piece's PUT can be written, but not read.
func (b cappedBody) WriteTo(w io.Writer) (int64, error) {
	return io.Copy(cappedWriter{w, b}, b.ReadCloser)
}

// step returns as much of p as may cross the link at once.
func (b cappedBody) step(p []byte) []byte {
	return p[:min(int64(len(p)), b.node.current.Load().step())]
}

type cappedWriter struct {
	to   io.Writer
	body cappedBody
}

func (w cappedWriter) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		part, n := w.body.step(p[sent:]), 0
		if err = w.body.cross(len(part)); err == nil {
			n, err = w.to.Write(part)
		}
		sent += n
	}
	return sent, err
}
