package upkeep

import (
	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
)

// respellDomains joins the failure domains that the first release stored under several spellings.
func (l *leader) respellDomains() error {
	rename := storage.RenameDomains{To: map[string]string{}}
	for _, n := range l.picture.Load().nodes {
		if n.Domain != n.site {
			rename.To[n.Domain] = n.site
		}
	}
	m, err := l.meta()
	if err == nil && len(rename.To) > 0 && m.Version >= catalog.V2 {
		_, err = remote.Do(l.ctx, l.Cluster, rename)
	}
	return err
}

// lopsided reports whether a bundle can be placed with too many shards in one failure domain to survive its loss.
func (p *picture) lopsided() bool { return p.largestShare > storage.Shards-storage.ShardsNeeded }

// mostInOneDomain is the most shards of a bundle that placement may give to one
// failure domain. The catalog applies its cap to each spelling of a name.
func (p *picture) mostInOneDomain() (most int) {
	hosts, shards := map[string]int{}, map[string]int{}
	for _, n := range p.nodes {
		hosts[n.Domain]++
		if n.site != "" && hosts[n.Domain] <= p.domainCap {
			shards[n.site]++
			most = max(most, shards[n.site])
		}
	}
	return most
}

// vitalDomain names a failure domain without which a readable bundle could not be rebuilt, if there is one. near
// counts the pieces within reach, and crowded says that some domain may be over its cap. Those two settle nearly
// every bundle without counting.
func (p *picture) vitalDomain(g *storage.Generation, near storage.Health, crowded bool) (vital string) {
	withinCap := !crowded && len(p.targets) > 1
	if p.largestShare == 0 || g.Staged() || withinCap && near.Shards-p.largestShare >= storage.ShardsNeeded {
		return ""
	}
	total, most := 0, 0
	inDomain := make(map[string]int, 8)
	for _, piece := range g.Shards {
		if !p.remains(piece) {
			continue
		}
		total++
		if site := p.node(piece.Node).site; site != "" {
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
