package hubcall

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/must"
)

func TestWarmingOpensEachConnectionOnce(t *testing.T) {
	var opened atomic.Int64
	hub := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") }))
	hub.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	hub.Start()
	defer hub.Close()
	c := &Client{Endpoint: hub.URL, HTTP: must.Get(hubapi.NewHTTP(""))}
	for range 3 {
		c.Warm(t.Context(), 20)
		if opened.Load() != 20 {
			t.Fatalf("%d connections have been opened", opened.Load())
		}
	}
}
