package serve

// This file makes the stock client download the follower's files by GET. It uses Xet only for a file whose Xet hash it has seen, in
// a listing or in the answer to a HEAD.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"granary/internal/client/hubapi"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/must"
)

func (x *exchange) headPlain(out *http.Request, path string) (*http.Response, error) {
	resp, err := x.ask(out)
	if err != nil || resp.StatusCode != http.StatusOK || resp.Header.Get("X-Xet-Hash") == "" || resp.ContentLength > hubapi.MaxPlainDownload {
		return resp, err
	}
	commit, sum := resp.Header.Get("X-Repo-Commit"), strings.Trim(resp.Header.Get("X-Linked-Etag"), `"`)
	ctx, cancel := context.WithDeadline(out.Context(), x.began.Add(headLimit))
	defer cancel()
	if x.shelf.Offers(ctx, commit)(path, sum) {
		resp.Header.Del("X-Xet-Hash")
		resp.Header.Del("Link")
		// As in pinning.PinByLocation, this keeps the GET and its resumes on one commit.
		resp.Header.Set("Location", api.BaseURL(x.r)+x.repo.FilePath(commit, path))
	}
	return resp, nil
}

// commitListed returns the commit of the followed repository that the request lists, if it does. A download lists by commit id.
func (x *exchange) commitListed() (commit string, ok bool) {
	rest, ok := x.within(x.repo.APIPath("/tree/"))
	commit, _, _ = strings.Cut(rest, "/")
	return commit, ok && gitobj.IsOid(commit)
}

func (x *exchange) listPlain(out *http.Request, commit string) (*http.Response, error) {
	out.Header.Del("Accept-Encoding")
	resp, err := x.ask(out)
	if err != nil || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	defer resp.Body.Close()
	page, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	if page, err = withoutXet(page, x.shelf.Offers(out.Context(), commit)); err != nil {
		return nil, err
	}
	plain := *resp
	plain.Body, plain.ContentLength = io.NopCloser(bytes.NewReader(page)), int64(len(page))
	plain.Header.Set("Content-Length", strconv.Itoa(len(page)))
	return &plain, nil
}

// withoutXet removes the Xet hashes of the offered files from a page of a listing.
func withoutXet(page []byte, offers func(path, sum string) bool) ([]byte, error) {
	var entries []hubapi.Entry
	var fields []map[string]json.RawMessage
	if err := errors.Join(json.Unmarshal(page, &entries), json.Unmarshal(page, &fields)); err != nil {
		return nil, err
	}
	for i, e := range entries {
		if e.XetHash != "" && e.Size <= hubapi.MaxPlainDownload && offers(e.Path, e.LFS.OID) {
			delete(fields[i], "xetHash")
		}
	}
	return must.Get(json.Marshal(fields)), nil
}
