package cache

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/rendezvous"
	"granary/internal/rpc"
)

type membership interface {
	Self() storage.Node
	Roster() *remote.Roster
}

// share is a run of a bundle's pages that all have the same owner. If whole bundles had owners, a model of a few
// dozen bundles would often give one gateway more than its cache can take.
type share struct {
	gen    uint64
	number int
}

const pagesPerShare = pack.ShareLen / PageLen

// shareOf returns the share of a page. The table belongs to the first share.
func shareOf(ref bundle.Ref, page int) share { return share{ref.Gen, max(page, 0) / pagesPerShare} }

// peers knows the other gateways, and ranks all gateways for each share by rendezvous hashing. The first is the
// share's owner.
//
// A gateway waits for a page only at gateways that outrank it. All gateways agree on the order even when they
// disagree on who is up, so they can never wait for each other in a circle. The exception is a gateway that is
// cut off, and knows it before the others do. So nobody may wait for that one, and fills start over when they learn of it.
type peers struct {
	ctx     context.Context // ends when the cache stops
	rpc     *rpc.Client
	members membership
	started time.Time
	silence time.Duration // how long a gateway may send nothing before it counts as stalled
	view    atomic.Pointer[view]
	shunned sync.Map // the names of the gateways that have failed, and have not answered a ping since
}

// view is the gateways of one roster. It is computed again only when the roster changes.
type view struct {
	roster *remote.Roster
	self   gateway
	others []gateway
	absent []gateway // the gateways that are down, draining or cut off, which are not among others
}

type gateway struct {
	rpc.Peer
	seed   uint64
	cutOff bool // it has stepped aside; see remote.Member.Fetches
}

func gatewayOf(m remote.Member) gateway {
	return gateway{m.Peer(), xxhash.Sum64String(m.Name), !m.Fetches()}
}

// score is the gateway's rank for a share. One that is cut off ranks last, and so borrows everything.
func (g gateway) score(s share) uint64 {
	if g.cutOff {
		return 0
	}
	return rendezvous.Score(g.seed, s.gen, uint64(s.number))
}

func newPeers(client *rpc.Client, members membership) *peers {
	return &peers{rpc: client, members: members, started: time.Now(), silence: silenceLimit}
}

func (p *peers) current() *view {
	roster := p.members.Roster()
	if v := p.view.Load(); v != nil && v.roster == roster {
		return v
	}
	v := &view{roster: roster, self: gatewayOf(remote.Member{Node: p.members.Self()})}
	for _, m := range roster.WithRole(storage.Gateway) {
		switch {
		case m.Name == v.self.Name:
			v.self = gatewayOf(m)
		case m.Up && !m.Draining && m.Fetches():
			v.others = append(v.others, gatewayOf(m))
		default:
			v.absent = append(v.absent, gatewayOf(m))
		}
	}
	p.view.Store(v)
	return v
}

// isCutOff reports whether the named gateway has stepped aside.
func (v *view) isCutOff(name string) bool {
	return slices.ContainsFunc(v.absent, func(g gateway) bool { return g.Name == name && g.cutOff })
}

func (p *peers) usable(g gateway) bool {
	_, shunned := p.shunned.Load(g.Name)
	return !shunned
}

// claim says how this gateway ranks for a page, and so how much it matters that it keeps the page.
type claim int

const (
	borrowed   claim = iota
	nextInLine       // this gateway takes the page over if its owner dies
	owned
)

func (p *peers) claimTo(s share) claim {
	v, c := p.current(), owned
	mine := v.self.score(s)
	for _, g := range v.others {
		if c > borrowed && g.score(s) > mine && p.usable(g) {
			c--
		}
	}
	return c
}

func (p *peers) owns(s share) bool { return p.claimTo(s) == owned }

// inherited reports whether this gateway is outranked by one that is down, draining or shunned.
func (p *peers) inherited(s share) bool {
	v := p.current()
	outranks := func(g gateway) bool { return g.score(s) > v.self.score(s) }
	return slices.ContainsFunc(v.absent, outranks) || slices.ContainsFunc(v.others, func(g gateway) bool { return outranks(g) && !p.usable(g) })
}

// ranked returns the usable gateways that outrank this one and those that do not, best first.
func (p *peers) ranked(s share) (above, below []gateway) {
	v := p.current()
	all := slices.DeleteFunc(slices.Clone(v.others), func(g gateway) bool { return !p.usable(g) })
	return rendezvous.Rank(all, v.self.score(s), func(g gateway) uint64 { return g.score(s) })
}

// lender is a gateway to ask for pages. One that does not outrank this gateway is asked only for pages that it has
// cached, so that nobody waits for a lower rank.
type lender struct {
	rpc.Peer
	cachedOnly bool
}

const (
	maxOwnersTried = 3
	// newFor is how long a gateway counts as new after it starts. During that time it looks for the pages that it
	// owns at the next gateway in rank, which owned them before.
	newFor = 15 * time.Minute
)

// lenders lists the gateways to try, in order, before the origin.
func (p *peers) lenders(s share) (list []lender) {
	above, below := p.ranked(s)
	for _, g := range above[:min(len(above), maxOwnersTried)] {
		list = append(list, lender{g.Peer, false})
	}
	asked := 0
	switch {
	case len(above) > 0:
	case p.inherited(s): // the other gateways may have borrowed the pages before their owner went away
		asked = maxOwnersTried
	case time.Since(p.started) < newFor:
		asked = 1
	}
	for _, g := range below[:min(len(below), asked)] {
		list = append(list, lender{g.Peer, true})
	}
	return list
}

// shun stops asking a gateway for pages until it answers a ping or leaves the roster. The leader would notice a
// dead gateway too, but later, and it would never notice one that only this gateway cannot reach.
func (p *peers) shun(peer rpc.Peer, cause error) {
	if _, already := p.shunned.LoadOrStore(peer.Name, true); already {
		return
	}
	peerFailures.Inc()
	slog.Warn("passing over a gateway", "gateway", peer.Name, "error", cause)
	go func() {
		defer p.shunned.Delete(peer.Name)
		for slices.ContainsFunc(p.current().others, func(g gateway) bool { return g.Peer == peer }) {
			if clock.Sleep(p.ctx, time.Second) != nil {
				return
			}
			ctx, cancel := context.WithTimeout(p.ctx, p.silence)
			_, err := pingMethod.Call(ctx, p.rpc, peer, struct{}{})
			cancel()
			if err == nil {
				return
			}
		}
	}()
}
