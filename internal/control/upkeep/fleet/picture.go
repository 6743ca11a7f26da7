// Package fleet defines the Picture: how every node stands at one moment, and what follows from that for the pieces on
// the nodes. Package health makes the pictures, and all other background work reads them. This package does no I/O.
package fleet

import (
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/rpc"
)

// These say how long the leader waits for a node to answer a simple request.
const (
	HostPatience = 10 * time.Second // for a host, which may take seconds and not be down
	HubPatience  = 2 * time.Second  // for a stager or a gateway
)

// Node is the catalog's record of a node, together with the leader's judgement of it.
type Node struct {
	storage.Node
	Up      bool // it answers probes, or has not been probed yet
	Sick    bool // it has lost or damaged a shard, and is not trusted again yet
	Gone    bool // it is lost, or has been silent for long enough to be, even if that silence is excused
	Target  bool // it can take a new piece
	Awaited bool // an inventory will soon say which of its pieces count, so repair waits for that
	Listed  bool // it has given this leader a whole listing, and has not been down since

	LacksRoom   bool // it is a host, and is full by its last probe: see shardio.IsFull
	Unwritable  bool // its disk fails or hangs on writes
	SlowToDrain bool // it has been draining for longer than a stager usually needs

	DiskNow uint64 // the id of its disk as the last probe found it, which the record may not have yet
	Site    string // the name of its failure domain, in the canonical spelling
	// WrongFolder says why its folder does not match the catalog. It is empty if the folder does.
	WrongFolder string
}

// State sums the node up in one word.
func (n *Node) State() leaderapi.NodeState {
	switch {
	case n.Lost:
		return leaderapi.Lost
	case !n.Up || n.BootID == 0:
		return leaderapi.Down
	case n.WrongFolder != "":
		return leaderapi.WrongFolder
	case !n.Verified:
		return leaderapi.Verifying
	case n.Unwritable:
		return leaderapi.Unwritable
	case n.Sick:
		return leaderapi.Sick
	}
	return leaderapi.Up
}

// Picture is the leader's judgement of every node at one moment. It is never modified once it has been published, so
// any goroutine may read it, and a long piece of work can judge every bundle by the same one.
type Picture struct {
	Nodes     []Node         // indexed by id; the entry of a removed node is zero
	Roster    *remote.Roster // what stagers and gateways are told about the nodes
	DomainCap int            // the most shards of one bundle that a failure domain may take
	CutOff    bool           // so many hosts are silent that the hub itself may be cut off
	Rejoining bool           // it is, or was so lately that silent hosts may only be waiting for their next probe
	Bundles   int64          // how many bundles the catalog had
	Version   int            // differs from the previous picture's if any Node or the DomainCap does

	TargetHosts     int              // how many hosts can take a new shard
	TargetsByDomain map[string]int   // the same hosts, counted by failure domain
	ReadOnlyHosts   int              // how many more are up, such as those that are full, sick or draining
	TargetStagers   []catalog.NodeID // the stagers that can take a new copy

	// Tight has the figures of the target hosts that lack the room for some shards. They do not count for the Version.
	Tight map[catalog.NodeID]rpc.Health

	largestShare int // the result of mostInOneDomain
}

// NewPicture returns a picture of the nodes, which are indexed by id, with its targets counted.
func NewPicture(nodes []Node, domainCap int) *Picture {
	p := &Picture{Nodes: nodes, DomainCap: domainCap, TargetsByDomain: map[string]int{}}
	for i := range nodes {
		switch n := &nodes[i]; {
		case n.Target && n.Role == storage.Host:
			p.TargetHosts++
			p.TargetsByDomain[n.Domain]++
		case n.Role == storage.Host && n.Up && !n.Lost && !n.Gone:
			p.ReadOnlyHosts++
		case n.Target && n.Role == storage.Stager:
			p.TargetStagers = append(p.TargetStagers, n.ID)
		}
	}
	p.largestShare = p.mostInOneDomain()
	return p
}

// newcomer stands for a node that joined after the picture was taken.
var newcomer = Node{Node: storage.Node{ID: ^catalog.NodeID(0), Verified: true}, Up: true}

// Node returns the node with this id. One that joined after the picture was taken is assumed to be well.
func (p *Picture) Node(id catalog.NodeID) *Node {
	if int(id) >= len(p.Nodes) {
		return &newcomer
	}
	return &p.Nodes[id]
}

// Reachable lists the nodes of a role that have started, are not lost, and answer.
func (p *Picture) Reachable(role storage.Role) (nodes []storage.Node) {
	for _, n := range p.Nodes {
		if n.Role == role && n.Up && !n.Lost && n.BootID != 0 {
			nodes = append(nodes, n.Node)
		}
	}
	return nodes
}

// AllUp reports whether every node that has started, and is not lost, is up.
func (p *Picture) AllUp() bool {
	return !slices.ContainsFunc(p.Nodes, func(n Node) bool { return n.BootID != 0 && !n.Lost && !n.Up })
}

// AnswersWithSameDisk reports whether a node is up, and has not changed disks since this record of it was made.
func (p *Picture) AnswersWithSameDisk(then storage.Node) bool {
	n := p.Node(then.ID)
	return n.Up && (then.Disk == 0 || n.DiskNow == 0 || n.DiskNow == then.Disk)
}

// Names returns the names of the given nodes, in the order of their ids.
func (p *Picture) Names(ids map[catalog.NodeID]bool) []string {
	names := []string{}
	for _, n := range p.Nodes {
		if ids[n.ID] {
			names = append(names, n.Name)
		}
	}
	return names
}
