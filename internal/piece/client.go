package piece

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/semaphore"

	"granary/internal/rpc"
)

const (
	maxSmallReply = 1 << 10
	maxPageReply  = maxSmallReply + MaxBatch*128
)

// Client calls the stores of other nodes. It bounds every answer and checks its
// form, since a host may lie. Only the context bounds a call's time, and the
// caller checks the bytes of a piece.
type Client struct {
	RPC *rpc.Client
	// Cores, if set, limits how many long listings are decoded at once. It is acquired only after a reply has
	// arrived, so a slow node delays no others.
	Cores *semaphore.Weighted
}

// longReply is the size of the smallest reply that Client.Cores applies to.
const longReply = 16 << 10

// Get opens n bytes of a piece, from off. The reader yields exactly that many,
// or fails. The errors include ErrNotFound, ErrShort and ErrUnreadable.
func (c Client) Get(ctx context.Context, peer rpc.Peer, name Name, off, n int64) (io.ReadCloser, error) {
	if n == 0 {
		return http.NoBody, nil
	}
	resp, err := c.askFor(ctx, http.MethodGet, peer, name, off, n)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusPartialContent || resp.ContentLength != n {
		resp.Body.Close()
		return nil, fmt.Errorf("%s offers %d bytes of %v for %d: %w", peer.Name, resp.ContentLength, name, n, ErrShort)
	}
	return watchedBody{&explainedBody{resp.Body, ctx, c, peer, name, off, off + n}, ctx}, nil
}

// askFor sends a GET or a HEAD for n bytes of a piece, from off.
func (c Client) askFor(ctx context.Context, method string, peer rpc.Peer, name Name, off, n int64) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, peer.URL+PiecePath+name.String(), nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", off, off+n-1))
	if ctx.Value(forUserKey{}) != nil {
		req.Header.Set(forUserHeader, "1")
	}
	return c.do(peer, req)
}

// Delete removes pieces, in as many requests as it takes.
func (c Client) Delete(ctx context.Context, peer rpc.Peer, names []Name) error {
	for batch := range slices.Chunk(names, MaxBatch) {
		if _, err := call(ctx, c, peer, deleteMethod, batch, maxSmallReply); err != nil {
			return err
		}
	}
	return nil
}

// Stamp calls Store.Stamp on a node that has reported WantsStamp in its health.
func (c Client) Stamp(ctx context.Context, peer rpc.Peer, boot uint64) error {
	_, err := call(ctx, c, peer, stampMethod, boot, maxSmallReply)
	return err
}

// List returns the first page of r. It checks that the names are in r and in strict order, and that a page with
// More is full. A lying node thus cannot keep its caller paging without progress.
func (c Client) List(ctx context.Context, peer rpc.Peer, r Range) (ListPage, error) {
	page, err := call(ctx, c, peer, listMethod, r, maxPageReply)
	if err != nil {
		return ListPage{}, err
	}
	if !page.answers(r) {
		return ListPage{}, fmt.Errorf("%s sent a list that does not answer the request", peer.Name)
	}
	return page, nil
}

func (p ListPage) answers(r Range) bool {
	for _, piece := range p.Pieces {
		if !r.includes(piece.Name) || piece.Size < 0 {
			return false
		}
		r.After = &piece.Name
	}
	return len(p.Pieces) == r.limit() || len(p.Pieces) < r.limit() && !p.More
}

// Probe calls rpc.Probe on a node that is not trusted, and refuses figures that make no sense.
func (c Client) Probe(ctx context.Context, peer rpc.Peer) (rpc.Health, error) {
	h, err := call(ctx, c, peer, rpc.Probe, struct{}{}, maxSmallReply)
	const most = 1 << 50 // so that a sum over all hosts cannot overflow
	if err == nil && (min(h.Used, h.Capacity) < 0 || h.Used > most) {
		return rpc.Health{}, fmt.Errorf("%s claims to use %d bytes of %d", peer.Name, h.Used, h.Capacity)
	}
	if err == nil {
		err = h.CheckRelease()
	}
	h.Capacity = min(h.Capacity, most)
	return h, err
}

// pingMethod does nothing, and so costs the node's disk nothing.
const pingMethod rpc.Method[struct{}, struct{}] = "/v1/ping"

// A ping and its reply each carry padding in this header, so that they fail on a route that loses full packets, as one with a
// wrong MTU does. The padding must outlast the first TLS record of a connection, which is kept small.
const paddingHeader = "Granary-Padding"

var padding = strings.Repeat("x", 4<<10)

// Answers reports whether a node can be reached. A refusal counts, since that is how an earlier release answers.
func (c Client) Answers(ctx context.Context, peer rpc.Peer) bool {
	req, err := pingMethod.Request(ctx, peer, struct{}{})
	if err == nil {
		req.Header.Set(paddingHeader, padding)
		err = c.exchange(peer, req, &struct{}{}, maxSmallReply)
	}
	return err == nil || rpc.Status(err) != 0
}

// call is Method.Call with a tight bound on the reply.
func call[Req, Resp any](ctx context.Context, c Client, peer rpc.Peer, m rpc.Method[Req, Resp], in Req, limit int64) (out Resp, err error) {
	req, err := m.Request(ctx, peer, in)
	if err != nil {
		return out, err
	}
	err = c.exchange(peer, req, &out, limit)
	return out, err
}

func (c Client) exchange(peer rpc.Peer, req *http.Request, out any, limit int64) error {
	resp, err := c.do(peer, req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(resp.Body, limit))
	if err == nil {
		err = c.decode(req.Context(), reply, out)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", peer.Name, err)
	}
	return nil
}

func (c Client) decode(ctx context.Context, reply []byte, out any) error {
	if c.Cores != nil && len(reply) >= longReply {
		if err := c.Cores.Acquire(ctx, 1); err != nil {
			return err
		}
		defer c.Cores.Release(1)
	}
	return cbor.Unmarshal(reply, out)
}

func (c Client) do(peer rpc.Peer, req *http.Request) (*http.Response, error) {
	resp, err := c.RPC.Do(peer, req)
	if known := statuses[rpc.Status(err)]; known != nil {
		return nil, fmt.Errorf("%s: %w", peer.Name, known)
	}
	return resp, err
}
