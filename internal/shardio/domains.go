package shardio

// This file spreads a bundle's shards over the failure domains. Providers that vanish together are nearly all of the risk
// of loss, so each domain should have its even share and no more.
//
// The catalog enforces only a far looser cap. It cannot know which hosts are slow, and a cap that left no slack would
// stop placement whenever a domain was down. So a domain gets more than its share if the alternative is to wait.

import (
	"time"

	"granary/internal/format/erasure"
)

const (
	// tooSlow is how many times longer than another a host may be expected to take, and still be chosen for its domain.
	tooSlow = 3
	// ailingAfter is how many of a domain's hosts must fail or fall behind in one placement to cast doubt on the others.
	ailingAfter = 2
)

// domain is what a placement knows of one failure domain.
type domain struct {
	candidates int // its hosts that may take a shard
	staying    int // the bundle's shards that it has, and keeps
	leaving    int // those that are being moved, which the catalog counts here until it has their new receipts

	// These are as of the last call of placing.countSends.
	sent     [erasure.Shards]bool
	sending  int  // the shards that it has taken, or still may
	setbacks int  // its hosts that have failed or fallen behind
	proven   bool // one of its hosts has taken a shard
}

func (d *domain) isAiling() bool { return d.setbacks >= ailingAfter && !d.proven }

// domains are the failure domains of one placement.
type domains struct {
	named map[string]*domain
	none  *domain // stands for all the hosts that are domains of their own
}

// of returns the domain with a name, and adds it if it is new.
func (all *domains) of(name string) *domain {
	if all.named == nil {
		all.named, all.none = map[string]*domain{}, &domain{}
	}
	if name == "" {
		return all.none
	}
	if all.named[name] == nil {
		all.named[name] = &domain{}
	}
	return all.named[name]
}

// evenShare returns the lowest limit on each domain's shards that leaves room for a whole bundle, or else most.
func (all *domains) evenShare(most int) (share int) {
	for share = 1; share < most; share++ {
		room := all.of("").staying + all.of("").candidates
		for _, d := range all.named {
			room += max(d.staying, min(d.staying+d.candidates, share))
		}
		if room >= erasure.Shards {
			break
		}
	}
	return share
}

// countSends brings the domains up to date, for choosing a host for one shard. Only one send of that shard will count
// in the end, so its others take up no room.
func (p *placing) countSends(index int) {
	for _, d := range p.domains.named {
		*d = domain{candidates: d.candidates, staying: d.staying, leaving: d.leaving}
	}
	for _, s := range p.sends {
		d := s.to.domain
		if s.index != index && !d.sent[s.index] {
			d.sent[s.index] = true
			d.sending++
		}
		d.proven = d.proven || s.ended
		if s.late {
			d.setbacks++
		}
	}
	for _, host := range p.givenUp {
		host.domain.setbacks++
	}
}

// hostFor chooses where to send a shard, and returns what cheapest does. Unless the shard's sends so far are hopeless,
// lateness may be mere noise, so doubt about some domains gives no other more than one extra shard.
func (p *placing) hostFor(index int, hopeless bool, now time.Time) (host *candidate, pending bool) {
	p.countSends(index)
	fits := func(c *candidate, share int) bool {
		has := c.domain.staying + c.domain.sending
		return (c.slot < 0 || c.slot == index) && (c.Domain == "" || has < share && has+c.domain.leaving < p.domainCap)
	}
	best, pending := cheapest(p.hosts, now, func(c *candidate) bool { return fits(c, p.domainCap) })
	if best == nil || best.Domain == "" {
		return best, pending
	}
	slowest := tooSlow*max(best.expected, p.puts.usualSpeed().time(p.size)) + 4*jitter
	mostEven := func(most int, avoidAiling bool) (found *candidate) {
		for share := p.evenShare; share <= most && found == nil; share++ {
			found, _ = cheapest(p.hosts, now, func(c *candidate) bool {
				asSound := c.failed == best.failed && c.unforgiven() == best.unforgiven()
				return fits(c, share) && asSound && c.expected <= slowest && !(avoidAiling && c.Domain != "" && c.domain.isAiling())
			})
		}
		return found
	}
	most := p.evenShare + 1
	if hopeless {
		most = p.domainCap
	}
	if host = mostEven(most, true); host == nil {
		host = mostEven(p.domainCap, false)
	}
	return host, pending
}
