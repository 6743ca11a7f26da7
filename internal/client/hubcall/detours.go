package hubcall

// This file takes the requests that a step waits for to another gateway, if theirs is late or silent.
//
// A client is given one name. That may have an address for each gateway, or lead to a load balancer, which chooses anew for each
// request or connection. A lone gateway is never asked twice, since that would only add to its load.

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/hedge"
)

const (
	// An answer is late after lateFactor times the usual wait, which is firstWait until some have been timed.
	lateFactor, firstWait, soonestLate = 4, 250 * time.Millisecond, 100 * time.Millisecond
	// urgentStallLimit takes the place of stallLimit once an urgent answer has begun.
	urgentStallLimit = 5 * time.Second
)

type urgentKey struct{}

// Urgently marks the requests under a context as ones that a step waits for, and that the hub does not hold.
func Urgently(ctx context.Context) context.Context { return context.WithValue(ctx, urgentKey{}, true) }

func isUrgent(ctx context.Context) bool { return ctx.Value(urgentKey{}) != nil }

// detours is an http.RoundTripper for requests to one hub.
type detours struct {
	usual  *http.Transport
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
	spares hedge.Budget
	wait   atomic.Int64 // how long urgent answers usually take to begin
	// pulsesAwaited is how many pulses each kind of held request may miss, or zero if none has come yet.
	pulsesAwaited [numHeld]atomic.Int64

	mu         sync.Mutex
	preferred  netip.Addr // zero for whichever address the usual transport dials
	pinned     map[netip.Addr]*http.Transport
	answeredBy string // the first gateway that has named itself
	isBalanced bool   // another has done so since
}

func newDetours(usual *http.Transport) *detours {
	d := &detours{usual: usual, lookUp: net.DefaultResolver.LookupNetIP, pinned: map[netip.Addr]*http.Transport{},
		spares: hedge.Budget{Spares: 1, Per: 10, Burst: 128}}
	d.wait.Store(int64(firstWait))
	return d
}

// toHub returns the HTTP client for requests to the Endpoint.
func (c *Client) toHub() *http.Client {
	if c.detours == nil || c.HTTP.Transport != c.detours.usual {
		return c.HTTP
	}
	return &http.Client{Transport: c.detours, CheckRedirect: c.HTTP.CheckRedirect}
}

// leg is one of the two ways in which a request may be under way.
type leg struct {
	to     netip.Addr
	dialed atomic.Pointer[netip.AddrPort]
	began  time.Time
	cancel func()
	resp   *http.Response
	err    error
}

// RoundTrip implements http.RoundTripper. The caller must end the request's context once it has read the answer.
func (d *detours) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Response != nil { // A redirect may lead to another server.
		return d.usual.RoundTrip(req)
	}
	d.mu.Lock()
	preferred := d.preferred
	d.mu.Unlock()
	ended := make(chan *leg, 2)
	legs := []*leg{d.start(req, preferred, ended)}
	var late <-chan time.Time
	if isUrgent(req.Context()) {
		d.spares.Earn(1)
		late = time.After(max(lateFactor*time.Duration(d.wait.Load()), soonestLate))
	}
	for {
		select {
		case <-late:
			if to, ok := d.otherThan(req.Context(), req, legs[0]); ok && len(ended) == 0 && d.spares.Spend() {
				again := req.Clone(req.Context())
				if req.GetBody != nil {
					again.Body, _ = req.GetBody() // That of a hubapi.Request cannot fail.
				}
				legs = append(legs, d.start(again, to, ended))
			}
		case first := <-ended:
			legs = slices.DeleteFunc(legs, func(l *leg) bool { return l == first })
			if first.err != nil && len(legs) > 0 {
				continue
			}
			for _, loser := range legs {
				loser.cancel()
				go func() {
					if (<-ended).err == nil {
						loser.resp.Body.Close()
					}
				}()
			}
			d.learn(req, first, preferred)
			if h, isHeld := req.Context().Value(heldKey{}).(*hold); isHeld && first.err == nil {
				h.leave.Store(new(func() { d.leave(req, first) }))
			}
			return first.resp, first.err
		}
	}
}

func (d *detours) start(req *http.Request, to netip.Addr, ended chan<- *leg) *leg {
	l := &leg{to: to, began: time.Now()}
	note := func(addr string) {
		if parsed, err := netip.ParseAddrPort(addr); err == nil {
			l.dialed.Store(&parsed)
		}
	}
	var ctx context.Context
	ctx, l.cancel = context.WithCancel(httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{
		ConnectStart: func(_, addr string) { note(addr) },
		GotConn:      func(got httptrace.GotConnInfo) { note(got.Conn.RemoteAddr().String()) },
	}))
	go func() {
		l.resp, l.err = d.transportTo(to).RoundTrip(req.WithContext(ctx)) //nolint:bodyclose // RoundTrip hands it on or closes it
		ended <- l
	}()
	return l
}

func (d *detours) transportTo(addr netip.Addr) *http.Transport {
	if !addr.IsValid() {
		return d.usual
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.pinned[addr] == nil {
		d.pinned[addr] = d.usual.Clone()
		d.pinned[addr].DialContext = func(ctx context.Context, network, hostAndPort string) (net.Conn, error) {
			_, port, _ := net.SplitHostPort(hostAndPort) // The transport has made it.
			return d.usual.DialContext(ctx, network, net.JoinHostPort(addr.String(), port))
		}
	}
	return d.pinned[addr]
}

// otherThan returns where a request can go to have a chance of another gateway than the leg's.
func (d *detours) otherThan(ctx context.Context, req *http.Request, late *leg) (to netip.Addr, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, firstWait)
	defer cancel()
	if proxy, _ := d.usual.Proxy(req); proxy == nil && late.dialed.Load() != nil {
		used := late.dialed.Load().Addr().Unmap()
		all, _ := d.lookUp(ctx, "ip", req.URL.Hostname()) // After a failure there is no other address.
		// An address of the other family is mostly the same machine's.
		if all = slices.DeleteFunc(all, func(a netip.Addr) bool { return a.Unmap() == used || a.Unmap().Is4() != used.Is4() }); len(all) > 0 {
			return all[rand.N(len(all))].Unmap(), true
		}
	}
	return late.to, d.hasBalancer()
}

func (d *detours) hasBalancer() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.isBalanced
}

// leave prefers another address than that of a leg whose answer has begun and then stalled.
func (d *detours) leave(req *http.Request, l *leg) {
	next, _ := d.otherThan(context.WithoutCancel(req.Context()), req, l)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.preferred == l.to {
		d.preferred = next
	}
}

// learn takes the leg that has ended a request, which began while an address was preferred.
func (d *detours) learn(req *http.Request, last *leg, preferred netip.Addr) {
	next := last.to
	if errors.Is(context.Cause(req.Context()), errStalled) {
		next, _ = d.otherThan(context.WithoutCancel(req.Context()), req, last)
	} else if last.err != nil && req.Context().Err() == nil {
		next = netip.Addr{} // The name may have other addresses by now.
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.preferred == preferred {
		d.preferred = next
	}
	if last.err != nil {
		return
	}
	if isUrgent(req.Context()) {
		d.wait.Add((int64(time.Since(last.began)) - d.wait.Load()) / 8)
	}
	name := last.resp.Header.Get(hubapi.AnsweredByHeader)
	if d.answeredBy == "" {
		d.answeredBy = name
	} else if name != "" && name != d.answeredBy {
		d.isBalanced = true
	}
}
