package main

import (
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"granary/internal/must"
)

// balancer is a load balancer that caps and counts what each gateway sends. It skips a gateway once a connection to
// that has failed.
type balancer struct {
	url      string
	server   *http.Server
	gateways []*balancedGateway
	turn     atomic.Int64
	memory   *memoryParts // if set, it sends these parts itself, over the gateways' links

	// instead, if set, passes each request on to the gateway that was chosen. Nothing is then capped or counted.
	instead func(w http.ResponseWriter, r *http.Request, gateway int)

	parts, other atomic.Int64 // the bytes of bodies that were parts or patches, and of all others
}

type balancedGateway struct {
	proxy *httputil.ReverseProxy
	pace  pace
	dead  atomic.Bool
}

func newBalancer(listener net.Listener, endpoints []string, link int64, instead func(http.ResponseWriter, *http.Request, int)) *balancer {
	lb, quiet := &balancer{url: "http://" + listener.Addr().String(), instead: instead}, log.New(io.Discard, "", 0)
	for _, endpoint := range endpoints {
		g := &balancedGateway{proxy: httputil.NewSingleHostReverseProxy(must.Get(url.Parse(endpoint))), pace: newPace(link)}
		g.proxy.Transport, g.proxy.ErrorLog = &http.Transport{MaxIdleConnsPerHost: 1024}, quiet
		g.proxy.ErrorHandler = func(w http.ResponseWriter, r *http.Request, err error) {
			if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" && r.Context().Err() == nil {
				g.dead.Store(true)
			}
			w.WriteHeader(http.StatusBadGateway)
		}
		lb.gateways = append(lb.gateways, g)
	}
	lb.server = &http.Server{Handler: lb, ErrorLog: quiet, ReadHeaderTimeout: time.Minute}
	go lb.server.Serve(listener) //nolint:errcheck // it reports Close
	return lb
}

func (lb *balancer) reset() {
	lb.parts.Store(0)
	lb.other.Store(0)
}

func (lb *balancer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var chosen int
	for range lb.gateways {
		chosen = int(lb.turn.Add(1)) % len(lb.gateways)
		if !lb.gateways[chosen].dead.Load() {
			break
		}
	}
	g := lb.gateways[chosen]
	switch number, inMemory := strings.CutPrefix(r.URL.Path, memoryPath); {
	case lb.instead != nil:
		lb.instead(w, r, chosen)
	case inMemory:
		_, _ = pacedResponse{w, g.pace, &lb.parts}.Write(lb.memory.data[must.Get(strconv.Atoi(number))]) // the caller checks what arrives
	case strings.Contains(r.URL.Path, "/frames/") || strings.Contains(r.URL.Path, "/patch/"):
		g.proxy.ServeHTTP(pacedResponse{w, g.pace, &lb.parts}, r)
	case lb.memory != nil:
		// With parts in memory, links and parts are scaled down. Announces cannot be, so they are counted but not capped.
		g.proxy.ServeHTTP(pacedResponse{w, newPace(1 << 40), &lb.other}, r)
	default:
		g.proxy.ServeHTTP(pacedResponse{w, g.pace, &lb.other}, r)
	}
}

type pacedResponse struct {
	http.ResponseWriter
	pace  pace
	count *atomic.Int64
}

func (w pacedResponse) Write(b []byte) (int, error) {
	n, err := w.pace.write(w.ResponseWriter, b)
	w.count.Add(int64(n))
	return n, err
}
