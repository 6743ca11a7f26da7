package serve

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/shelf"
	"granary/internal/must"
)

type transport func(*http.Request) (*http.Response, error)

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) { return t(r) }

func newServer(hub transport) *Server {
	return must.Get(New("https://example.com/hub", hub, hubapi.Repo{Type: "model", Name: "lab/run"}, &shelf.Shelf{}, func(string) {}))
}

func ask(s *Server, method, path string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(context.Background(), method, path, nil)
	r.Header.Set("User-Agent", "hf_hub/2.10")
	s.ServeHTTP(w, r)
	return w
}

// The stock client takes an error status, or 10 s of silence, as leave to use its old copy.
func TestALookupThatGetsNoGatewayIsSentRoundAgainInTime(t *testing.T) {
	const path = "/lab/run/resolve/main/a.bin"
	for name, hub := range map[string]transport{
		"a silent link": func(r *http.Request) (*http.Response, error) {
			<-r.Context().Done()
			return nil, r.Context().Err()
		},
		"a link that breaks": func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF))}, nil
		},
		"a load balancer": func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}, nil
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			w := ask(newServer(hub), http.MethodHead, path)
			if took := time.Since(began); w.Code != http.StatusTemporaryRedirect || w.Header().Get("Location") != path || took > 8*time.Second || took < time.Second {
				t.Errorf("behind %s, the answer was %d %v after %v", name, w.Code, w.Header(), took)
			}
		})
	}
}

func TestRequestsStayWithinTheHub(t *testing.T) {
	var s *Server
	var asked []string
	s = newServer(func(r *http.Request) (*http.Response, error) {
		asked = append(asked, r.URL.String())
		w := httptest.NewRecorder()
		s.ServeHTTP(w, r) // The follower's HF_ENDPOINT is its own address.
		return w.Result(), nil
	})
	for _, path := range []string{"/../admin", "/a/%2e%2e/%2e%2e/admin", "http://other.example.com/a%2Fb?c=d;e"} {
		if w := ask(s, http.MethodGet, path); w.Code != http.StatusBadRequest {
			t.Errorf("%s gave %d", path, w.Code)
		}
	}
	if got := strings.Join(asked, " "); got != "https://example.com/hub/a%2Fb?c=d;e" {
		t.Errorf("the follower has asked for %s", got)
	}
}
