package rpc

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// BulkMethod is a Method whose request is followed by raw bytes, which the callee reads as they arrive.
type BulkMethod[Req, Resp any] string

// Call makes one try. It returns only when nothing reads bulk any more.
func (m BulkMethod[Req, Resp]) Call(ctx context.Context, c *Client, peer Peer, in Req, bulk []byte) (Resp, error) {
	return m.call(ctx, c, peer, in, func(_ context.Context, w io.Writer) error {
		_, err := w.Write(bulk)
		return err
	})
}

func (m BulkMethod[Req, Resp]) call(ctx context.Context, c *Client, peer Peer, in Req, writeBulk func(context.Context, io.Writer) error) (out Resp, _ error) {
	record, err := cbor.Marshal(in)
	if err != nil {
		return out, err
	}
	ctx, cancel := context.WithCancel(ctx)
	body := NewPushBody(ctx, func(ctx context.Context, w io.Writer) error {
		if _, err := w.Write(record); err != nil {
			return err
		}
		return writeBulk(ctx, w)
	})
	defer body.Finish()
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, peer.URL+string(m)+"?record="+strconv.Itoa(len(record)), body)
	if err != nil {
		return out, err
	}
	req.ContentLength = -1
	resp, err := c.Do(peer, req)
	if err != nil {
		return out, err
	}
	defer resp.Body.Close()
	err = decode(resp.Body, &out)
	return out, err
}

// Handle serves the method on mux.
func (m BulkMethod[Req, Resp]) Handle(mux *http.ServeMux, serve func(context.Context, Req, io.Reader) (Resp, error)) {
	mux.HandleFunc("POST "+string(m), func(w http.ResponseWriter, r *http.Request) {
		body := newIdleBody(w, r)
		answer(w, body, recordOf(r, body), func(in Req) (Resp, error) {
			out, err := serve(r.Context(), in, body)
			_, _ = io.Copy(io.Discard, body) // a caller that is still sending may miss the answer
			return out, err
		})
	})
}

func recordOf(r *http.Request, body io.Reader) io.Reader {
	n, _ := strconv.ParseInt(r.URL.Query().Get("record"), 10, 64) // an empty record fails to decode
	return io.LimitReader(body, n)
}

// Lend is Do for a request whose body is some buffers. It returns only when nothing reads them any more, so the caller may reuse them.
func (c *Client) Lend(ctx context.Context, peer Peer, method, url string, first, second []byte) (*http.Response, error) {
	body := &lentBody{from: io.MultiReader(bytes.NewReader(first), bytes.NewReader(second))}
	defer body.Close()
	req, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	req.ContentLength = int64(len(first) + len(second))
	return c.Do(peer, req)
}

// lentBody is a request body that cannot be read after Close. net/http may go on reading a body after a failure.
type lentBody struct {
	mu   sync.Mutex
	from io.Reader
}

func (b *lentBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.from == nil {
		return 0, io.ErrClosedPipe
	}
	return b.from.Read(p)
}

func (b *lentBody) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.from = nil
	return nil
}
