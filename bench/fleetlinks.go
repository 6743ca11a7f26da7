package main

import (
	"context"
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

	"golang.org/x/time/rate"

	"granary/internal/must"
)

// pace caps one direction of a link.
type pace struct{ *rate.Limiter }

// newPace allows a burst of 20 ms.
func newPace(bytesPerSecond int64) pace {
	return pace{rate.NewLimiter(rate.Limit(bytesPerSecond), max(int(bytesPerSecond/50), 8<<10))}
}

// slice is the most that passes at once, so that flows take turns.
func (p pace) slice(b []byte) []byte { return b[:min(len(b), p.Burst(), 64<<10)] }

// wait charges for n bytes. A small message does not queue behind bulk data, as with fair queueing.
func (p pace) wait(n int) {
	if delay := p.ReserveN(time.Now(), n).Delay(); n > 512 {
		time.Sleep(delay)
	}
}

func (p pace) write(w io.Writer, b []byte) (total int, _ error) {
	for total < len(b) {
		next := p.slice(b[total:])
		p.wait(len(next))
		n, err := w.Write(next)
		total += n
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// cappedLink is the network of a server that shares its process. All its connections close when ctx ends.
type cappedLink struct {
	net.Listener
	ctx      context.Context
	up, down pace
	sent     atomic.Int64
	// counter, if set, returns what to add the bytes from a dialled address to, or nil.
	counter func(net.Addr) *atomic.Int64
}

// loopbackOf gives each server an address of its own.
func loopbackOf(index int) net.IP { return net.IPv4(127, 64, byte(index>>8), byte(index)) }

func newCappedLink(ctx context.Context, index int, up, down int64) (*cappedLink, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: loopbackOf(index)})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	return &cappedLink{Listener: listener, ctx: ctx, up: newPace(up), down: newPace(down)}, nil
}

func (l *cappedLink) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(conn), nil
}

func (l *cappedLink) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: l.Addr().(*net.TCPAddr).IP}}
	conn, err := dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	capped := l.wrap(conn)
	if l.counter != nil {
		capped.count = l.counter(conn.RemoteAddr())
	}
	return capped, nil
}

func (l *cappedLink) wrap(conn net.Conn) *cappedConn {
	return &cappedConn{Conn: conn, link: l, forget: context.AfterFunc(l.ctx, func() { conn.Close() })}
}

type cappedConn struct {
	net.Conn
	link   *cappedLink
	count  *atomic.Int64
	forget func() bool
}

func (c *cappedConn) Close() error {
	c.forget()
	return c.Conn.Close()
}

func (c *cappedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(c.link.down.slice(b))
	c.link.down.wait(n)
	if c.count != nil {
		c.count.Add(int64(n))
	}
	return n, err
}

func (c *cappedConn) Write(b []byte) (int, error) {
	n, err := c.link.up.write(c.Conn, b)
	c.link.sent.Add(int64(n))
	return n, err
}

// front is a load balancer that caps and counts what each gateway sends. It passes over a gateway
// once that has failed.
type front struct {
	url      string
	server   *http.Server
	gateways []*frontGateway
	turn     atomic.Int64
	memory   *memoryParts // if set, it sends these parts itself, over the gateways' links

	parts, other atomic.Int64 // bytes of bodies
}

type frontGateway struct {
	proxy *httputil.ReverseProxy
	pace  pace
	dead  atomic.Bool
}

func newFront(listener net.Listener, endpoints []string, link int64) *front {
	f, quiet := &front{url: "http://" + listener.Addr().String()}, log.New(io.Discard, "", 0)
	for _, endpoint := range endpoints {
		g := &frontGateway{proxy: httputil.NewSingleHostReverseProxy(must.Get(url.Parse(endpoint))), pace: newPace(link)}
		g.proxy.Transport, g.proxy.ErrorLog = &http.Transport{MaxIdleConnsPerHost: 1024}, quiet
		g.proxy.ErrorHandler = func(w http.ResponseWriter, r *http.Request, err error) {
			if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" && r.Context().Err() == nil {
				g.dead.Store(true)
			}
			w.WriteHeader(http.StatusBadGateway)
		}
		f.gateways = append(f.gateways, g)
	}
	f.server = &http.Server{Handler: f, ErrorLog: quiet, ReadHeaderTimeout: time.Minute}
	go f.server.Serve(listener) //nolint:errcheck // it reports Close
	return f
}

func (f *front) reset() {
	f.parts.Store(0)
	f.other.Store(0)
}

func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var g *frontGateway
	for range f.gateways {
		if g = f.gateways[int(f.turn.Add(1))%len(f.gateways)]; !g.dead.Load() {
			break
		}
	}
	switch number, inMemory := strings.CutPrefix(r.URL.Path, memoryPath); {
	case inMemory:
		_, _ = pacedResponse{w, g.pace, &f.parts}.Write(f.memory.data[must.Get(strconv.Atoi(number))]) // the caller checks what arrives
	case strings.Contains(r.URL.Path, "/frames/") || strings.Contains(r.URL.Path, "/patch/"):
		g.proxy.ServeHTTP(pacedResponse{w, g.pace, &f.parts}, r)
	case f.memory != nil:
		// Links and parts are scaled down and announces are not, so they are counted but not capped.
		g.proxy.ServeHTTP(pacedResponse{w, newPace(1 << 40), &f.other}, r)
	default:
		g.proxy.ServeHTTP(pacedResponse{w, g.pace, &f.other}, r)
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
