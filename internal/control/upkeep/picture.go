package upkeep

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// standing is a node's record and the leader's judgement of it.
type standing struct {
	storage.Node
	up     bool
	sick   bool
	gone   bool // it is lost, or would be if the hub were not cut off
	target bool // it can take a new piece

	diskNow uint64 // as the last probe found it, which the record may not have yet

	awaited     bool   // an inventory will soon say which of its pieces count
	wrongFolder bool   // its folder does not match the catalog, and is left alone
	site        string // its failure domain, however that is spelt
}

func (n *standing) state() leaderapi.NodeState {
	switch {
	case n.Lost:
		return leaderapi.Lost
	case !n.up || n.BootID == 0:
		return leaderapi.Down
	case n.wrongFolder:
		return leaderapi.WrongFolder
	case !n.Verified:
		return leaderapi.Verifying
	case n.sick:
		return leaderapi.Sick
	}
	return leaderapi.Up
}

// picture is every node's standing at one moment. It is never modified once published.
type picture struct {
	nodes        []standing // by id; zero for a removed node
	members      []remote.Member
	roster       *remote.Roster
	domainCap    int
	largestShare int // see mostInOneDomain
	cutOff       bool
	bundles      int64
	version      int // changes when any standing does

	hosts   int              // how many hosts are targets
	targets map[string]int   // the hosts that are targets, by failure domain
	stagers []catalog.NodeID // the stagers that are targets
}

func (p *picture) add(n standing, m remote.Member) {
	p.nodes[n.ID], p.members = n, append(p.members, m)
	switch {
	case n.target && n.Role == storage.Host:
		p.hosts++
		p.targets[n.Domain]++
	case n.target && n.Role == storage.Stager:
		p.stagers = append(p.stagers, n.ID)
	}
}

// newcomer stands for a node that joined after the picture was taken.
var newcomer = standing{Node: storage.Node{ID: ^catalog.NodeID(0), Verified: true}, up: true}

func (p *picture) node(id catalog.NodeID) *standing {
	if int(id) >= len(p.nodes) {
		return &newcomer
	}
	return &p.nodes[id]
}

func (p *picture) counts(piece storage.Piece) bool { return p.node(piece.Node).Counts(piece) }

// holds reports whether a piece needs no replacing: it counts, or its node's inventory is about to decide that.
func (p *picture) holds(piece storage.Piece) bool {
	n := p.node(piece.Node)
	return n.Counts(piece) || n.awaited && !piece.Missing
}

// remains is holds, but false for a node that is gone. It decides what the operator is told.
func (p *picture) remains(piece storage.Piece) bool {
	return p.holds(piece) && !p.node(piece.Node).gone
}

// reaches reports whether a piece counts and could be read now.
func (p *picture) reaches(piece storage.Piece) bool {
	n := p.node(piece.Node)
	return n.up && n.Proves(piece)
}

// answersWithSameDisk reports whether a node is up, and has not changed disks since this record of it.
func (p *picture) answersWithSameDisk(then storage.Node) bool {
	n := p.node(then.ID)
	return n.up && (then.Disk == 0 || n.diskNow == 0 || n.diskNow == then.Disk)
}

// health counts the pieces that pass a test.
func health(g *storage.Generation, test func(storage.Piece) bool) storage.Health {
	return g.HealthBy(func(p storage.Piece, _ uint8) bool { return test(p) })
}

// proves reports whether the catalog would free staged copies on the strength of a piece.
func (p *picture) proves(piece storage.Piece) bool { return p.node(piece.Node).Proves(piece) }

// keeps reports whether one of g's shards can stay as it is. While g takes up
// staging, which uploads wait for, any shard that would not free it is replaced.
func (p *picture) keeps(g *storage.Generation, shard storage.Piece) bool {
	if len(g.Copies) > 0 {
		return p.proves(shard)
	}
	return p.holds(shard)
}

// reachable lists the nodes of a role that an inventory can ask.
func (p *picture) reachable(role storage.Role) (nodes []storage.Node) {
	for _, n := range p.nodes {
		if n.Role == role && n.up && !n.Lost && n.BootID != 0 {
			nodes = append(nodes, n.Node)
		}
	}
	return nodes
}

// calm reports whether every node that has started, and is not lost, is up.
func (p *picture) calm() bool {
	return !slices.ContainsFunc(p.nodes, func(n standing) bool { return n.BootID != 0 && !n.Lost && !n.up })
}

func (p *picture) names(ids map[catalog.NodeID]bool) []string {
	names := []string{}
	for _, n := range p.nodes {
		if ids[n.ID] {
			names = append(names, n.Name)
		}
	}
	return names
}

// answeringTargets counts the hosts that can take shards and answer the leader.
// picture.hosts can be higher: while most hosts are silent, they all stay targets.
func (p *picture) answeringTargets() (hosts int) {
	for _, n := range p.nodes {
		if n.Role == storage.Host && n.target && n.up {
			hosts++
		}
	}
	return hosts
}
