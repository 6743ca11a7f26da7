package api

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/memory"
	"granary/internal/must"
)

var (
	rustClient    = []string{"User-Agent", "hf-hub/1.0.0"}
	oldRustClient = []string{"User-Agent", "unknown/None; hf-hub/0.5.0; rust/unknown"}
)

func TestTheRustClientCannotReadARefusalOfAFileToItsEnd(t *testing.T) {
	for _, refusal := range []error{remote.ErrUnavailable, repos.ErrNoRepo, errBadToken, Errorf(http.StatusGone, "purged")} {
		server := httptest.NewServer(Accept(memory.NewBudget(0), refusing(refusal)))
		for _, c := range []struct {
			path   string
			caller []string
			want   error
		}{
			{"/a/b/resolve/main/x", rustClient, io.ErrUnexpectedEOF},
			{"/api/models/a/b", rustClient, nil},
			{"/a/b/resolve/main/x", oldRustClient, nil},
		} {
			req := must.Get(http.NewRequest(http.MethodGet, server.URL+c.path, nil))
			req.Header.Set(c.caller[0], c.caller[1])
			resp := must.Get(server.Client().Do(req))
			_, err := io.ReadAll(resp.Body)
			resp.Body.Close()
			if !errors.Is(err, c.want) || resp.StatusCode != Explain(refusal).Status || resp.Header.Get("X-Error-Message") == "" {
				t.Errorf("%s of %s after %q: %s, and then %v", c.caller[1], c.path, refusal, resp.Status, err)
			}
		}
		server.Close()
	}
}

func TestTheRustClientsHeadGets404OnlyForAFileThatItMayLeaveOut(t *testing.T) {
	const byBranch = "HEAD /a/b/resolve/main/x"
	byCommit := "HEAD /a/b/resolve/" + strings.Repeat("a", 40) + "/x"
	synctest.Test(t, func(t *testing.T) {
		for i, c := range []struct {
			err     error
			request string
			status  int
		}{
			{catalog.Refuse(trees.EntryNotFound, "no file"), byCommit, http.StatusNotFound},
			{trees.ErrRevisionRemoved, byCommit, http.StatusGone},
			{repos.ErrNoRepo, byCommit, http.StatusGone},
			{repos.ErrNoRepo, byBranch, http.StatusNotFound},
			{remote.ErrUnavailable, byBranch, http.StatusTemporaryRedirect}, // after a 503 it would use its old copy
			{remote.ErrUnavailable, "GET /api/models/a/b/xet-read-token/main", http.StatusTemporaryRedirect},
		} {
			if got := serveOnce(refusing(c.err), c.request, rustClient...); got.StatusCode != c.status {
				t.Errorf("case %d: %s, want %d", i, got.Status, c.status)
			}
		}
	})
}
