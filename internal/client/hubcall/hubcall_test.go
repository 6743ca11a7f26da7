package hubcall

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/must"
)

func TestOnlyPassingFailuresAreRepeatedAndNotForEver(t *testing.T) {
	for status, repeated := range map[int]bool{401: false, 404: false, 410: false, 501: false, 429: true, 503: true} {
		var tries atomic.Int64
		hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			tries.Add(1)
			http.Error(w, "the reason", status)
		}))
		c := &Client{Endpoint: hub.URL, Token: func() string { return "" }, HTTP: hub.Client()}
		err := c.Call(t.Context(), time.Second, "/", nil, func(*http.Response) error { return io.EOF })
		hub.Close()
		if hubapi.Status(err) != status || !strings.Contains(err.Error(), "the reason") || tries.Load() > 1 != repeated {
			t.Errorf("status %d was tried %d times, and gave %v", status, tries.Load(), err)
		}
	}
}

func TestARedirectTakesTheTokenOnlyToTheSameServer(t *testing.T) {
	echo := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if to := r.FormValue("to"); to != "" {
			http.Redirect(w, r, to, http.StatusFound)
		} else {
			_, _ = io.WriteString(w, r.Header.Get("Authorization"))
		}
	})
	hub, other := httptest.NewServer(echo), httptest.NewServer(echo)
	defer hub.Close()
	defer other.Close()
	c := &Client{Endpoint: hub.URL, Token: func() string { return "secret" }, HTTP: must.Get(hubapi.NewHTTP(""))}
	for to, want := range map[string]string{hub.URL: "Bearer secret", other.URL: ""} {
		var got []byte
		if err := c.Call(t.Context(), time.Second, "/?to="+to, nil, readUpTo(maxAnswer, &got)); err != nil || string(got) != want {
			t.Errorf("the server got %q, want %q: %v", got, want, err)
		}
	}
}

// frozenOnce is a hub whose first request reaches a gateway that never answers.
type frozenOnce struct{ asked atomic.Bool }

func (h *frozenOnce) RoundTrip(r *http.Request) (*http.Response, error) {
	if !h.asked.Swap(true) {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestATryThatOutlastsThePatienceIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{Endpoint: "http://hub.test", Token: func() string { return "" }, HTTP: &http.Client{Transport: &frozenOnce{}}}
		if err := c.Call(t.Context(), Brief, "/", nil, nil); err != nil {
			t.Error(err)
		}
	})
}

func TestAFileThatIsListedButCannotBeReadIsNotServed(t *testing.T) {
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/lost") {
			w.WriteHeader(http.StatusGone)
		} else if strings.HasSuffix(r.URL.Path, "/lost/unknown") {
			w.WriteHeader(http.StatusNotImplemented)
		} else {
			fmt.Fprint(w, strings.HasSuffix(r.URL.Path, "/lost/partly"))
		}
	}))
	defer hub.Close()
	c := &Client{Endpoint: hub.URL, Type: "model", Repo: "a/b", Token: func() string { return "" }, HTTP: hub.Client()}
	for _, f := range []struct {
		path, sum string
		served    bool
	}{{"sound", "whole", true}, {"lost", "whole", false}, {"sound", "partly", false}, {"sound", "unknown", false}} {
		if served := must.Get(c.Serves(t.Context(), "main", f.path, f.sum)); served != f.served {
			t.Errorf("%v gives %v", f, served)
		}
	}
}

func TestAnAncestorThatAnImportMadeIsToldFromOthers(t *testing.T) {
	imported := hubapi.ImportSummary("c/d", strings.Repeat("e", 40))
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `[{"id": "3", "title": %q}, {"id": "2", "title": "a fix"}, {"id": "1", "title": %[1]q}]`, imported)
	}))
	defer hub.Close()
	c := &Client{Endpoint: hub.URL, Type: "model", Repo: "a/b", Token: func() string { return "" }, HTTP: hub.Client()}
	got := must.Get(c.InHistory(t.Context(), "3", []string{"1", "2", "3"}))
	want := map[string]hubapi.Kinship{"1": hubapi.ImportedBefore, "2": hubapi.Ancestor, "3": hubapi.Ancestor}
	if !maps.Equal(got, want) {
		t.Errorf("the commits are %v", got)
	}
}
