package api

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/memory"
)

// The headers of each kind of caller, as name and value in turn.
var (
	curl        = []string{"User-Agent", "curl/8.0"}
	oldClient   = []string{"User-Agent", "unknown/None; hf_hub/0.36.2; python/3.11.7"}
	newClient   = []string{"User-Agent", "unknown/None; hf_hub/2.9.0; python/3.11.7", "X-Amzn-Trace-Id", "1"}
	newDownload = append([]string{"X-Hf-Download-Counter", "1"}, newClient...)
)

func serveOnce(h Handler, request string, headers ...string) *http.Response {
	method, path, _ := strings.Cut(request, " ")
	r, w := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	Accept(memory.NewBudget(0), h).ServeHTTP(w, r)
	return w.Result()
}

func refusing(err error) Handler {
	return func(http.ResponseWriter, *http.Request) error { return err }
}

func TestAPassingFailureSendsOnlyTheStockClientsLookupsRoundAgain(t *testing.T) {
	lookups := map[string]bool{
		"GET /api/models/a/b": true, "GET /api/datasets/a/b/revision/refs%2Fpr%2F1?blobs=true": true,
		"GET /api/models/a/b/tree/main/x": true, "POST /api/models/a/b/paths-info/main": true,
		"HEAD /a/b/resolve/main/x%20y": true, "HEAD /datasets/a/b/resolve/main/x/y": true,
		"GET /a/b/resolve/main/x": false, "POST /api/models/a/b/commit/main": false,
		"GET /api/models/a/b/xet-read-token/main": false, "HEAD //elsewhere/a/resolve/main/x": false,
	}
	failures := []error{fmt.Errorf("%w (10.0.0.1)", remote.ErrUnavailable), errors.New("anything"),
		&catalog.Error{Code: catalog.Upgrading}, Errorf(http.StatusTooManyRequests, "busy")}
	synctest.Test(t, func(t *testing.T) {
		for request, isLookup := range lookups {
			for _, err := range failures {
				if got := serveOnce(refusing(err), request, curl...); got.StatusCode != Explain(err).Status || strings.Contains(fmt.Sprint(got.Header), "10.0.0.1") {
					t.Errorf("curl's %s after %q: %s %v", request, err, got.Status, got.Header)
				}
				began := time.Now()
				got := serveOnce(refusing(err), request, newClient...)
				again := got.StatusCode == http.StatusTemporaryRedirect && got.Header.Get("Location") == strings.Fields(request)[1] && time.Since(began) == turnTime
				if again != isLookup || got.Header.Get("X-Error-Code") != "" {
					t.Errorf("%s after %q: %s %v", request, err, got.Status, got.Header)
				}
			}
		}
	})
}

func TestAFailureOfTheUpstreamNeverSaysThatAFileIsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		upstreamFails := refusing(Errorf(http.StatusFailedDependency, "the upstream hub does not answer"))
		for _, request := range []string{"HEAD /a/b/resolve/main/x", "GET /api/models/a/b/revision/main"} {
			if got := serveOnce(upstreamFails, request, oldClient...); got.StatusCode != http.StatusTemporaryRedirect || got.Header.Get("X-Error-Code") != "" {
				t.Errorf("%s: %s %v", request, got.Status, got.Header)
			}
			if got := serveOnce(upstreamFails, request, newClient...); got.StatusCode != http.StatusFailedDependency || got.Header.Get("X-Error-Code") != "" {
				t.Errorf("the new client's %s: %s %v", request, got.Status, got.Header)
			}
		}
	})
}

func TestALookupDoesNotWaitAgainForAnUpstreamThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		got := serveOnce(refusing(Errorf(http.StatusBadGateway, "the upstream hub does not answer")), "HEAD /a/b/resolve/main/x", newDownload...)
		if got.StatusCode != http.StatusTemporaryRedirect || got.Header.Get("X-Error-Code") != "" || time.Since(began) > 0 {
			t.Errorf("%s %v after %v", got.Status, got.Header, time.Since(began))
		}
	})
}

func TestAllTheWaitsOfAHeadShareOneTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		serveOnce(func(_ http.ResponseWriter, r *http.Request) error {
			for range 5 {
				waiting, cancel := LimitWait(r)
				<-waiting.Done()
				cancel()
			}
			return remote.ErrUnavailable
		}, "HEAD /a/b/resolve/main/x", newDownload...)
		if took := time.Since(began); took != turnTime {
			t.Errorf("the HEAD took %v", took)
		}
	})
}

func TestAnOldClientsHeadIsEndedAfterAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cookie, began := "", time.Now()
		for range 100 {
			got := serveOnce(refusing(remote.ErrUnavailable), "HEAD /a/b/resolve/main/x", append([]string{"Cookie", cookie}, oldClient...)...)
			cookie, _, _ = strings.Cut(got.Header.Get("Set-Cookie"), ";")
			if got.Header.Get("Location") == "" {
				break
			}
		}
		if took := time.Since(began); took != controlWait {
			t.Errorf("the redirects went on for %v", took)
		}
	})
}

func TestOnlyRefusalsThatADownloadWouldHideAreReworded(t *testing.T) {
	const byBranch = "HEAD /a/b/resolve/main/x"
	byCommit := "HEAD /a/b/resolve/" + strings.Repeat("a", 40) + "/x"
	for i, c := range []struct {
		err     error
		request string
		caller  []string
		code    catalog.Code
	}{
		{errBadToken, byBranch, newDownload, trees.RevisionNotFound},
		{errBadToken, "GET /api/models/a/b", newDownload, trees.RevisionNotFound},
		{errBadToken, byBranch, oldClient, trees.RevisionNotFound},
		{errBadToken, "GET /api/models/a/b", oldClient, ""},
		{errBadToken, byBranch, newClient, ""},
		{errBadToken, byBranch, curl, ""},
		{repos.ErrNoRepo, byCommit, newDownload, trees.RevisionNotFound},
		{repos.ErrNoRepo, byCommit, oldClient, trees.RevisionNotFound},
		{repos.ErrNoRepo, byCommit, newClient, repos.RepoNotFound},
		{repos.ErrNoRepo, byBranch, newDownload, repos.RepoNotFound},
		{catalog.Refuse(trees.EntryNotFound, "no file"), byBranch, newDownload, trees.EntryNotFound},
		{memory.ErrTooLarge, "GET /api/models/a/b/revision/main", newDownload, trees.RevisionNotFound},
		{memory.ErrTooLarge, "GET /api/models/a/b/revision/main", oldClient, trees.RevisionNotFound},
		{memory.ErrTooLarge, "GET /api/models/a/b/revision/main", newClient, ""},
		{memory.ErrTooLarge, "GET /api/models/a/b/revision/main?blobs=True", oldClient, ""},
		{Invalid("bad"), "GET /api/models/a/b/tree/main?recursive=true", newDownload, trees.RevisionNotFound},
		{Invalid("bad"), "POST /api/models/a/b/paths-info/main", oldClient, ""},
		{catalog.Refuse(catalog.Forbidden, "no"), byBranch, newDownload, trees.RevisionNotFound},
	} {
		got := serveOnce(refusing(c.err), c.request, c.caller...)
		if got.StatusCode != Explain(c.err).Status || got.Header.Get("X-Error-Code") != string(c.code) {
			t.Errorf("case %d: %s %v, want the code %q", i, got.Status, got.Header, c.code)
		}
	}
}
