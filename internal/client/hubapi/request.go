// Package hubapi is the hub's HTTP protocol as a client sees it: the paths, the bodies of requests, the answers and
// the errors, and how to send one request once.
//
// It never repeats a request, because its two users must do that differently. Package hubcall keeps trying for as long
// as a hub may need to recover, and package stockmimic tries exactly as often as the stock client does.
package hubapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// Request is one HTTP request. A header whose field is empty is left out.
type Request struct {
	Method, URL string
	Token       string // sent as a bearer token
	UserAgent   string
	Range       string // see ByteRange
	ContentType string
	Body        []byte
	// Received, if set, is called after each read of the answer's body, with the number of bytes that were read.
	Received func(n int)
}

// ByteRange returns the Range header that asks for the bytes [from, to).
func ByteRange(from, to int64) string { return fmt.Sprintf("bytes=%d-%d", from, to-1) }

// Send makes the request once. It hands an answer whose status is under 300 to read, and returns any other as an *Error.
func (r Request) Send(ctx context.Context, client *http.Client, read func(*http.Response) error) error {
	req, err := http.NewRequestWithContext(ctx, r.Method, r.URL, bytes.NewReader(r.Body))
	if err != nil {
		return err
	}
	if r.Token != "" {
		req.Header.Set("Authorization", "Bearer "+r.Token)
	}
	for name, value := range map[string]string{"User-Agent": r.UserAgent, "Range": r.Range, "Content-Type": r.ContentType} {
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

// countedBody reports the length of each read.
type countedBody struct {
	io.ReadCloser
	received func(n int)
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.received(n)
	return n, err
}
