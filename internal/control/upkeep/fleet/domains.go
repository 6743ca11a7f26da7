package fleet

import (
	"granary/internal/catalog/storage"
	"granary/internal/shardio"
)

// Room is how many more of g's shards the targets could take, one to a host that has the room and within the domain cap.
func (p *Picture) Room(g *storage.Generation) (room int) {
	taken, staying := map[string]int{}, map[string]int{}
	for _, piece := range g.Shards {
		n := p.Node(piece.Node)
		if h, tight := p.Tight[n.ID]; n.Target && !piece.Missing && (!tight || shardio.HasRoom(h, g)) {
			taken[n.Domain]++
		}
		if !n.Draining && p.Keeps(g, piece) {
			staying[n.Domain]++
		}
	}
	for id, h := range p.Tight {
		if !shardio.HasRoom(h, g) {
			taken[p.Node(id).Domain]++
		}
	}
	for domain, targets := range p.TargetsByDomain {
		free := targets - taken[domain]
		if domain != "" {
			free = min(free, max(p.DomainCap-staying[domain], 0))
		}
		room += free
	}
	return room
}

// Crowded lists the shards of g that are beyond their failure domain's cap. They come about because the cap loosens
// while a domain is lost, and tightens when one returns or is added.
func (p *Picture) Crowded(g *storage.Generation) (excess [storage.Shards]bool, found bool) {
	if len(p.TargetsByDomain) < 2 {
		return excess, false
	}
	var domains [storage.Shards]string
	for i, piece := range g.Shards {
		if n := p.Node(piece.Node); n.Domain != "" && p.Reaches(piece) && !n.Draining {
			domains[i] = n.Domain
			earlier := 0
			for _, d := range domains[:i] {
				if d == n.Domain {
					earlier++
				}
			}
			excess[i] = earlier >= p.DomainCap
			found = found || excess[i]
		}
	}
	return excess, found
}

// mostInOneDomain is the most shards of a bundle that placement may give to one failure domain. That can exceed the cap.
// The first release could store one domain's name in several spellings, and the catalog applies the cap to each.
func (p *Picture) mostInOneDomain() (most int) {
	hosts, shards := map[string]int{}, map[string]int{}
	for _, n := range p.Nodes {
		hosts[n.Domain]++
		if n.Site != "" && hosts[n.Domain] <= p.DomainCap {
			shards[n.Site]++
			most = max(most, shards[n.Site])
		}
	}
	return most
}

// VitalDomain names a failure domain without which a readable bundle could not be rebuilt, if there is one. The caller
// gives the count of the pieces within reach, and says whether some domain may be over its cap. Those two facts settle
// nearly every bundle without counting its shards by domain.
func (p *Picture) VitalDomain(g *storage.Generation, near storage.Health, crowded bool) (vital string) {
	withinCap := !crowded && len(p.TargetsByDomain) > 1
	if p.largestShare == 0 || g.Staged() || withinCap && near.Shards-p.largestShare >= storage.ShardsNeeded {
		return ""
	}
	total, most := 0, 0
	inDomain := make(map[string]int, 8)
	for _, piece := range g.Shards {
		if !p.Remains(piece) {
			continue
		}
		total++
		if site := p.Node(piece.Node).Site; site != "" {
			inDomain[site]++
			if inDomain[site] > most {
				vital, most = site, inDomain[site]
			}
		}
	}
	if total < storage.ShardsNeeded || total-most >= storage.ShardsNeeded {
		return ""
	}
	return vital
}

// RoomForBundle is how many shards of any new bundle the targets could take.
func (p *Picture) RoomForBundle() int { return p.Room(&shardio.LargestBundle) }
