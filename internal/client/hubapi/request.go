// Package hubapi is the hub's HTTP protocol as a client sees it: the paths, the bodies of requests, the answers and
// the errors, and how to send one request once.
//
// It never repeats a request, because its two users must do that differently. Package hubcall keeps trying for as long
// as a hub may need to recover, and package stockmimic tries exactly as often as the stock client does.
package hubapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
)

// Request is one HTTP request. A header whose field is empty is left out.
type Request struct {
	Method, URL string
	Token       string // sent as a bearer token
	UserAgent   string
	Range       string // see ByteRange
	ContentType string
	Session     string // is the same in all of one upload's requests to the Xet API
	Body        []byte
	// Stream, if set, gives the body in place of Body, from its start at each call. StreamLen is its length, or -1 if that is unknown.
	Stream    func() io.ReadCloser
	StreamLen int64
	// Sent, if set, is called after each read of the request's body, with the number of bytes that were read.
	Sent func(n int)
	// Received, if set, is called after each read of the answer's body, with the number of bytes that were read.
	Received func(n int)
}

// ByteRange returns the Range header that asks for the bytes [from, to).
func ByteRange(from, to int64) string { return fmt.Sprintf("bytes=%d-%d", from, to-1) }

// Send makes the request once. It hands an answer whose status is under 300 to read, and returns any other as an *Error.
func (r Request) Send(ctx context.Context, client *http.Client, read func(*http.Response) error) error {
	req, err := http.NewRequestWithContext(ctx, r.Method, r.URL, nil)
	if err != nil {
		return err
	}
	req.ContentLength = cmp.Or(r.StreamLen, int64(len(r.Body)))
	if req.ContentLength != 0 {
		req.Body, req.GetBody = r.open(), func() (io.ReadCloser, error) { return r.open(), nil }
	}
	if r.Token != "" {
		req.Header.Set("Authorization", "Bearer "+r.Token)
	}
	for name, value := range map[string]string{"User-Agent": r.UserAgent, "Range": r.Range, "Content-Type": r.ContentType, "X-Xet-Session-Id": r.Session} {
		if value != "" {
			req.Header.Set(name, value)
		}
	}
	resp, err := client.Do(req)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		failed.URL = req.URL.Host // The rest of the URL may hold a signature, and errors are logged.
	}
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if r.Received != nil {
		resp.Body = countedBody{resp.Body, r.Received}
	}
	if resp.StatusCode < http.StatusOK { // its body would be the bare connection, which no deadline ends
		return &Error{Status: resp.StatusCode, Message: "the answer is not what a hub gives"}
	}
	if resp.StatusCode >= 300 {
		return readError(resp)
	}
	return read(resp)
}

// open returns the request's body from its start.
func (r Request) open() io.ReadCloser {
	body := io.NopCloser(bytes.NewReader(r.Body))
	if r.Stream != nil {
		body = r.Stream()
	}
	if r.Sent != nil {
		return countedBody{body, r.Sent}
	}
	return body
}

// Joined returns the Stream and StreamLen of a body that is in pieces.
func Joined(pieces [][]byte) (stream func() io.ReadCloser, length int64) {
	for _, piece := range pieces {
		length += int64(len(piece))
	}
	return func() io.ReadCloser { return io.NopCloser(new(net.Buffers(slices.Clone(pieces)))) }, length
}

// countedBody reports the length of each read.
type countedBody struct {
	io.ReadCloser
	count func(n int)
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.count(n)
	return n, err
}
