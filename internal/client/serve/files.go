package serve

// This file answers the GET of a file with the hub's headers and the follower's bytes.

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/shelf"
	"granary/internal/gateway/api"
)

const (
	// consentLife is how long the hub's answer counts. After a longer wait for the file, the hub is asked again.
	consentLife = time.Second
	// The stock client waits 10 s for an answer, and starts counting anew at each interim one.
	reassureEvery = 4 * time.Second
	// After longestWait the client is sent to the same URL again, since some take only 100 interim answers.
	longestWait = 5 * time.Minute
	// stallLimit is how long a client may take over one block. One that is stuck must not keep a deleted file's room for ever.
	stallLimit = time.Minute
)

// within returns the rest of the request's escaped path after a prefix. Case means nothing in a repository's name.
func (x *exchange) within(prefix string) (rest string, ok bool) {
	path := x.r.URL.EscapedPath()
	if len(path) < len(prefix) || !strings.EqualFold(path[:len(prefix)], prefix) {
		return "", false
	}
	return path[len(prefix):], true
}

// fileAsked returns the path in the followed repository, if the request has the URL of one of its files.
func (x *exchange) fileAsked() (path string, ok bool) {
	rest, ok := x.within(x.repo.PagePath() + "/resolve/")
	_, path, _ = strings.Cut(rest, "/")
	path, err := url.PathUnescape(path)
	return path, ok && err == nil
}

func (x *exchange) getFile(out *http.Request, path string) (*http.Response, error) {
	bare := out.Clone(out.Context())
	bare.Header.Set(hubapi.OmitHeader, "1")
	ctx, cancel := context.WithTimeout(out.Context(), longestWait)
	defer cancel()
	for {
		resp, err := x.ask(bare)
		if err != nil {
			return nil, err
		}
		omitted, ok := hubapi.OmittedIn(resp)
		if !ok {
			return resp, nil
		}
		resp.Body.Close()
		answered := time.Now()
		file := x.await(ctx, resp.Header.Get("X-Repo-Commit"), path, omitted.SHA256)
		switch {
		case file == nil && ctx.Err() != nil:
			return &http.Response{StatusCode: http.StatusTemporaryRedirect, Body: http.NoBody,
				Header: http.Header{"Location": {api.BaseURL(x.r) + x.r.URL.RequestURI()}}}, nil
		case file == nil:
			return x.ask(out)
		case time.Since(answered) > consentLife:
			file.Close()
		case !file.Select(omitted.Offset, omitted.Length):
			file.Close()
			return x.ask(out)
		default:
			resp.Header.Del(hubapi.OmitHeader)
			resp.Header.Set("Content-Length", strconv.FormatInt(omitted.Length, 10))
			resp.StatusCode, resp.ContentLength, resp.Body = omitted.Status, omitted.Length, file
			return resp, nil
		}
	}
}

// await is the shelf's Await, and keeps the stock client waiting meanwhile. Its release 0.36 understands no interim status but 100,
// which others, such as Node's, take for an error.
func (x *exchange) await(ctx context.Context, commit, path, sum string) *shelf.Reader {
	opened := make(chan *shelf.Reader, 1)
	go func() { opened <- x.shelf.Await(ctx, commit, path, sum) }()
	_, isStock := api.Stock(x.r)
	for {
		select {
		case file := <-opened:
			return file
		case <-time.After(reassureEvery):
			if isStock {
				x.w.WriteHeader(http.StatusContinue)
			}
		}
	}
}

// paced gives the client stallLimit for each write.
type paced struct{ http.ResponseWriter }

func (w paced) Write(p []byte) (int, error) {
	client := http.NewResponseController(w.ResponseWriter)
	_ = client.SetWriteDeadline(time.Now().Add(stallLimit)) // It fails only if the connection is gone.
	defer func() { _ = client.SetWriteDeadline(time.Time{}) }()
	return w.ResponseWriter.Write(p)
}

// Unwrap serves http.ResponseController.
func (w paced) Unwrap() http.ResponseWriter { return w.ResponseWriter }
