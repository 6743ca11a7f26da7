package hubcall

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/must"
)

// detoured returns a client of a hub whose name has these addresses. The handler is told which one a request has come to.
func detoured(t *testing.T, addresses []string, serve func(w http.ResponseWriter, r *http.Request, at string)) *Client {
	var port string
	var all []netip.Addr
	for _, addr := range addresses {
		s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, addr) }))
		s.Listener.Close()
		s.Listener = must.Get(net.Listen("tcp", addr+":"+port))
		_, port, _ = net.SplitHostPort(s.Listener.Addr().String())
		all = append(all, netip.MustParseAddr(addr))
		s.Start()
		t.Cleanup(s.Close)
	}
	c := &Client{Endpoint: "http://" + addresses[0] + ":" + port, Token: func() string { return "" }, HTTP: must.Get(hubapi.NewHTTP(""))}
	c.detours = newDetours(c.HTTP.Transport.(*http.Transport))
	c.detours.wait.Store(0)
	c.detours.lookUp = func(context.Context, string, string) ([]netip.Addr, error) {
		return append([]netip.Addr{}, all...), nil
	}
	return c
}

func TestAnUrgentRequestLeavesASilentAddressAndOthersFollow(t *testing.T) {
	var toSilent atomic.Int64
	c := detoured(t, []string{"127.0.0.1", "127.0.0.2"}, func(_ http.ResponseWriter, r *http.Request, at string) {
		if at == "127.0.0.1" {
			toSilent.Add(1)
			<-t.Context().Done()
		} else if r.ContentLength != 2 {
			t.Errorf("the body has %d bytes", r.ContentLength)
		}
	})
	must.Do(c.Call(Urgently(t.Context()), 0, "/", []byte("{}"), nil))
	must.Do(c.About("model", "another").Call(t.Context(), 0, "/", []byte("{}"), nil))
	if toSilent.Load() > 1 {
		t.Errorf("the silent address got %d requests", toSilent.Load())
	}
}

func TestALateRequestIsSentAgainOnlyIfSeveralGatewaysHaveAnswered(t *testing.T) {
	for _, gateways := range []int64{1, 2} {
		var requests, late atomic.Int64
		c := detoured(t, []string{"127.0.0.1"}, func(w http.ResponseWriter, r *http.Request, _ string) {
			w.Header().Set(hubapi.AnsweredByHeader, fmt.Sprint(requests.Add(1)%gateways))
			if r.URL.Path == "/late" && late.Add(1) == 1 {
				select {
				case <-r.Context().Done():
				case <-time.After(map[int64]time.Duration{1: 4 * soonestLate, 2: time.Minute}[gateways]):
				}
			}
		})
		for range 2 {
			must.Do(c.Call(t.Context(), 0, "/", nil, nil))
		}
		must.Do(c.Call(Urgently(t.Context()), 0, "/late", nil, nil))
		if late.Load() != gateways {
			t.Errorf("with %d gateways the request was sent %d times", gateways, late.Load())
		}
	}
}
