package swarm

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"granary/internal/client/hubcall"
	"granary/internal/format/peering"
)

// These bound the time of an ordinary announce, and of the last one, which delays the exit.
const (
	announceTime = 10 * time.Second
	leaveTime    = 500 * time.Millisecond
)

// announcer returns the client to announce with, and the port to announce, which is 0 if peers cannot call this server.
// The hub sends peers to the address that an announce came from. So if the node listens on one address only, the client
// calls from that address.
func announcer(hub *hubcall.Client, listening *net.TCPAddr) (_ *hubcall.Client, port uint16) {
	transport, ok := hub.HTTP.Transport.(*http.Transport)
	if !ok {
		return hub, uint16(listening.Port)
	}
	if req, err := http.NewRequest(http.MethodPost, hub.Endpoint, nil); err == nil && transport.Proxy != nil {
		if proxy, _ := transport.Proxy(req); proxy != nil {
			// The hub would see the proxy's address, and send peers there.
			return hub, 0
		}
	}
	if listening.IP.IsUnspecified() {
		return hub, uint16(listening.Port)
	}
	transport = transport.Clone()
	transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: listening.IP}}).DialContext
	bound := hub.About(hub.Type, hub.Repo)
	bound.AnnouncesFor = hub
	bound.HTTP = &http.Client{Transport: transport, CheckRedirect: hub.HTTP.CheckRedirect}
	return bound, uint16(listening.Port)
}

// grant is a session's ticket, and what it checks its callers' tickets with.
type grant struct {
	peering.Grant
	own      peering.Ticket
	received time.Time
}

// hubTime estimates the time on the hub's clock, from when the ticket was issued and how long ago it arrived. This
// machine's clock may be wrong.
func (g *grant) hubTime() time.Time { return time.UnixMilli(g.own.Issued).Add(time.Since(g.received)) }

// check returns the ticket that a caller shows, and how much longer it is valid. That is zero unless the hub gave it to that caller.
func (g *grant) check(r *http.Request) (peering.Ticket, time.Duration) {
	caller, ok := keyOf(r.TLS)
	if g == nil || !ok {
		return peering.Ticket{}, 0
	}
	ticket, ok := peering.OpenTicket(r.Header.Get(ticketHeader), append([]peering.Key{g.Signer}, g.Others...)...)
	if !ok || ticket.Holder != caller {
		return peering.Ticket{}, 0
	}
	return ticket, ticket.Left(g.hubTime())
}

// membership is a node's dealings with the tracker about one swarm.
type membership struct {
	node  *Node
	id    [32]byte // these two are as in parts.Set
	files []string
	grant atomic.Pointer[grant]
}

// announce tells the hub how the server is doing, and returns the hub's orders. It asks for a new ticket once the old
// one has less than half its life left.
func (m *membership) announce(ctx context.Context, report peering.Report) (peering.Orders, error) {
	ctx, cancel := context.WithTimeout(ctx, announceTime)
	defer cancel()
	n, id := m.node, peering.InSite(m.id, m.node.cfg.Site)
	a := peering.Announce{Key: n.key, Proof: ed25519.Sign(n.private, peering.ProofText(id[:])), Set: id[:], Port: n.port, Rack: n.cfg.Rack, Report: report}
	if old := m.grant.Load(); old != nil && old.own.Left(old.hubTime()) > peering.TicketLife/2 {
		a.Ticket = old.Ticket
	} else {
		a.Files = m.files
	}
	answer, err := n.hub.Announce(ctx, a)
	if err != nil || a.Ticket != "" {
		return answer.Orders, err
	}
	if answer.Grant != nil {
		if own, ok := peering.OpenTicket(answer.Grant.Ticket, answer.Grant.Signer); ok {
			m.grant.Store(&grant{*answer.Grant, own, time.Now()})
			return answer.Orders, nil
		}
	}
	return peering.Orders{}, errors.New("the hub gave no ticket")
}

// leave tells the hub that this server is going, so that other servers need not wait for the hub to notice.
func (m *membership) leave() {
	if m.grant.Load() != nil {
		ctx, cancel := context.WithTimeout(context.Background(), leaveTime)
		defer cancel()
		_, _ = m.announce(ctx, peering.Report{Leaving: true})
	}
}
