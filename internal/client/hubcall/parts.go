package hubcall

// This file has the routes by which `granary push` commits. Each request names its sender, so a repeat changes nothing.

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"granary/internal/client/hubapi"
	"granary/internal/must"
)

// SendPart sends a part of a step. Its inline files can be too much for memory, so each try gets them from content, one at
// a time, by their index in added. An error from that ends the call.
func (c *Client) SendPart(ctx context.Context, branch string, header hubapi.PartHeader, summary string, added []hubapi.Added,
	content func(i int) ([]byte, error)) (state hubapi.PartState, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	start := append(must.Get(json.Marshal(header)), '\n')
	r := request{method: http.MethodPost, path: fmt.Sprint(c.repo().RevisionPath("part", branch), "?header=", len(start)), contentType: hubapi.CommitContentType}
	start = append(start, hubapi.CommitBody(summary, "", nil, nil)...)
	r.streamLen = int64(len(start))
	for _, a := range added {
		if a.Inline {
			a.Content = []byte{}
			r.streamLen += int64(base64.StdEncoding.EncodedLen(int(a.Size)))
		}
		r.streamLen += int64(len(a.Line()))
	}
	write := func(w *bufio.Writer) error {
		_, err := w.Write(start)
		for i := 0; i < len(added) && err == nil; i++ {
			a := added[i]
			if a.Inline {
				if a.Content, err = content(i); err != nil {
					cancel(err)
					return err
				}
			}
			_, err = w.Write(a.Line())
		}
		return w.Flush() // which also reports a failed write
	}
	r.stream = func() io.ReadCloser {
		body, pipe := io.Pipe()
		go func() { pipe.CloseWithError(write(bufio.NewWriterSize(pipe, 32<<10))) }()
		return body
	}
	err := c.send(ctx, uploadPatience, r, readJSON(&state))
	return state, err
}

// AwaitPart returns when there is news for the sender, or after some seconds.
func (c *Client) AwaitPart(ctx context.Context, branch string, wait hubapi.PartWait) (state hubapi.PartState, _ error) {
	r := jsonRequest(http.MethodPost, c.repo().RevisionPath("part-wait", branch), wait)
	err := c.send(ctx, uploadPatience, r, readJSON(&state))
	return state, err
}

// WithdrawPart makes sure that the sender's part is not committed from now on, and returns its state until now.
func (c *Client) WithdrawPart(ctx context.Context, branch string, sender hubapi.Sender) (state hubapi.PartState, _ error) {
	err := c.send(ctx, Brief, jsonRequest(http.MethodPost, c.repo().RevisionPath("part-withdraw", branch), sender), readJSON(&state))
	return state, err
}

// StepReuse asks what goes on under a step's name.
func (c *Client) StepReuse(ctx context.Context, branch string, q hubapi.ReuseQuestion) (reuse hubapi.Reuse, _ error) {
	err := c.send(ctx, Long, jsonRequest(http.MethodPost, c.repo().RevisionPath("part-reuse", branch), q), readJSON(&reuse))
	return reuse, err
}
