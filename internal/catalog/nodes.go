package catalog

import (
	"regexp"
	"strings"

	"granary/internal/rpc"
)

// NodeID names a stager, gateway or host. It is never zero and never reused.
type NodeID uint32

// Role is what a node does.
type Role string

// The roles of the nodes that the catalog lists. Control nodes are Raft's business.
const (
	Stager  Role = "stager"
	Gateway Role = "gateway"
	Host    Role = "host"
)

// Node is a member of the cluster.
type Node struct {
	ID     NodeID
	Name   string
	Role   Role
	URL    string
	Domain string // failure domain; a host without one is a domain of its own

	// Boot is the incarnation from which receipts are accepted.
	Boot uint64
	// Life advances at every restart, doubt and return from being lost. Until an
	// inventory has made the node Verified, only pieces from this life count, and
	// those from as many lives before it as are Carried.
	Life     uint32
	Verified bool
	Lost     bool // absent for so long that its pieces do not count; undone if it returns
	Draining bool // takes no new pieces, and its shards are being moved

	// Disk is the id in the stamp of the node's folder, or zero if it has none.
	Disk uint64 `cbor:",omitzero" since:"2"`
	// Carried is how many earlier lives left pieces on this disk that still count.
	Carried uint32 `cbor:",omitzero" since:"2"`
	// Unexplained is the highest attempt number that pieces of unknown origin on the node can have. See KeepUnexplained.
	Unexplained uint64 `cbor:",omitzero" since:"2"`
	// Key is the serial of the earliest key that a host may have.
	Key uint64 `cbor:",omitzero" since:"2"`
}

// Peer is where to call the node.
func (n Node) Peer() rpc.Peer { return rpc.Peer{Name: n.Name, URL: n.URL, Key: n.Key} }

var (
	nodes       = newTable[Node](0x13)   // id
	nodesByName = newTable[NodeID](0x14) // name

	nodeName = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]{0,61}[a-z0-9])?$`)
)

func init() {
	registerCommand(V1, "AddNodes", AddNodes{})
	registerCommand(V1, "NodesBooted", NodesBooted{})
	registerCommand(V1, "NodesLost", NodesLost{})
	registerCommand(V1, "NodesDoubted", NodesDoubted{})
	registerCommand(V1, "NodesVerified", NodesVerified{})
	registerCommand(V1, "DrainNode", DrainNode{})
	registerCommand(V1, "RemoveNode", RemoveNode{})
	registerCommand(V2, "KeepUnexplained", KeepUnexplained{})
	registerQuery(V1, "ListNodes", ListNodes{})
}

// Node returns the zero Node if there is none with that id.
func (v *View) Node(id NodeID) Node {
	n, ok := v.nodes[id]
	if !ok {
		n, _ = nodes.get(v, key{}.u64(uint64(id)))
		v.nodes[id] = n
	}
	return n
}

func (v *View) nodeNamed(name string) (Node, error) {
	id, ok := nodesByName.get(v, key(name))
	if !ok {
		return Node{}, refuse(NotFound, "there is no node named %q", name)
	}
	return v.Node(id), nil
}

func (tx *Tx) putNode(n Node) {
	tx.nodes[n.ID] = n
	nodes.put(tx, key{}.u64(uint64(n.ID)), n)
}

// updateDomainCap picks the tightest cap from 8 up that leaves a placement a few spare hosts.
func (tx *Tx) updateDomainCap() {
	const tightest, wanted = 8, Shards + 6
	sizes, usable := map[string]int{}, 0
	for _, n := range nodes.scan(tx.View, nil, nil) {
		if n.Role == Host && !n.Lost && !n.Draining {
			usable++
			if n.Domain != "" {
				sizes[n.Domain]++
			}
		}
	}
	for tx.meta.DomainCap = tightest; tx.meta.DomainCap < Shards; tx.meta.DomainCap++ {
		room := usable
		for _, size := range sizes {
			room -= max(size-tx.meta.DomainCap, 0)
		}
		if room >= min(wanted, usable) {
			return
		}
	}
}

// AddNodes registers nodes by Name, Role, URL and Domain, or updates the last
// two. A node that adds itself also gives its Boot and Disk.
type AddNodes struct{ Nodes []Node }

// Apply returns the nodes as recorded.
func (c AddNodes) Apply(tx *Tx) ([]Node, error) {
	var added []Node
	for _, in := range c.Nodes {
		if !nodeName.MatchString(in.Name) {
			return nil, refuse(Invalid, "node name %q must be 1 to 63 lower-case letters, digits, dots or dashes", in.Name)
		}
		if in.Role != Stager && in.Role != Gateway && in.Role != Host {
			return nil, refuse(Invalid, "unknown role %q", in.Role)
		}
		if !strings.HasPrefix(in.URL, "http://") && !strings.HasPrefix(in.URL, "https://") {
			return nil, refuse(Invalid, "node address %q must start with https:// or http://", in.URL)
		}
		n, err := tx.nodeNamed(in.Name)
		if err != nil {
			tx.meta.LastNode++
			n = Node{ID: tx.meta.LastNode, Name: in.Name, Role: in.Role, Key: tx.HostKeys(in.Name).Least}
			nodesByName.put(tx, key(n.Name), n.ID)
		} else if n.Role != in.Role {
			return nil, refuse(Exists, "%s is already a %s", n.Name, n.Role)
		}
		n.URL, n.Domain = strings.TrimRight(in.URL, "/"), in.Domain
		if in.Boot != 0 {
			n.booted(in.Boot, in.Disk)
		}
		tx.putNode(n)
		added = append(added, n)
	}
	tx.updateDomainCap()
	return added, nil
}

// NodesBooted records the incarnations that probes found. It also brings lost nodes back.
type NodesBooted struct {
	Boots map[NodeID]uint64
	Disks map[NodeID]uint64 `cbor:",omitzero" since:"2"` // of those whose folders have a stamp
}

// Apply implements Command.
func (c NodesBooted) Apply(tx *Tx) (struct{}, error) {
	for id, boot := range c.Boots {
		if n := tx.Node(id); n.ID != 0 && boot != 0 {
			n.booted(boot, c.Disks[id])
			tx.putNode(n)
		}
	}
	tx.updateDomainCap()
	return struct{}{}, nil
}

// NodesLost stops counting the nodes' pieces. It condemns none of them.
type NodesLost struct{ IDs []NodeID }

// Apply implements Command.
func (c NodesLost) Apply(tx *Tx) (struct{}, error) {
	for _, id := range c.IDs {
		if n := tx.Node(id); n.ID != 0 {
			n.Lost = true
			tx.putNode(n)
		}
	}
	tx.updateDomainCap()
	return struct{}{}, nil
}

// NodesDoubted stops counting what the nodes hold until their next inventory, as
// a new disk would. Unlike NodesLost it lets them take new pieces.
type NodesDoubted struct{ IDs []NodeID }

// Apply implements Command.
func (c NodesDoubted) Apply(tx *Tx) (struct{}, error) {
	for _, id := range c.IDs {
		if n := tx.Node(id); n.ID != 0 {
			n.Life, n.Carried, n.Verified = n.Life+1, 0, false
			tx.putNode(n)
		}
	}
	return struct{}{}, nil
}

// NodesVerified says that each node's inventory, taken in the given life, has
// been compared with every generation and what it lacks has been marked missing.
type NodesVerified struct{ Lives map[NodeID]uint32 }

// Apply ignores a node that has restarted since.
func (c NodesVerified) Apply(tx *Tx) (struct{}, error) {
	for id, life := range c.Lives {
		if n := tx.Node(id); n.ID != 0 && n.Life == life {
			n.Verified = true
			tx.putNode(n)
		}
	}
	return struct{}{}, nil
}

// KeepUnexplained notes that a node's folder has no stamp, and holds pieces of no stored bundle
// and nothing that shows whose it is. They were deleted here, or they are another cluster's.
// So they are never swept, while the node works on with higher numbers.
type KeepUnexplained struct{ ID NodeID }

// Apply implements Command.
func (c KeepUnexplained) Apply(tx *Tx) (struct{}, error) {
	if n := tx.Node(c.ID); n.ID != 0 {
		n.Unexplained = tx.meta.LastID
		tx.putNode(n)
	}
	return struct{}{}, nil
}

// DrainNode starts or stops emptying a node.
type DrainNode struct {
	Name     string
	Draining bool
}

// Apply implements Command.
func (c DrainNode) Apply(tx *Tx) (Node, error) {
	n, err := tx.nodeNamed(c.Name)
	if err != nil {
		return n, err
	}
	n.Draining = c.Draining
	tx.putNode(n)
	tx.updateDomainCap()
	return n, nil
}

// RemoveNode forgets a node, and with it any piece that it still holds.
type RemoveNode struct{ Name string }

// Apply implements Command.
func (c RemoveNode) Apply(tx *Tx) (struct{}, error) {
	n, err := tx.nodeNamed(c.Name)
	if err != nil {
		return struct{}{}, err
	}
	nodes.delete(tx, key{}.u64(uint64(n.ID)))
	nodesByName.delete(tx, key(n.Name))
	tx.updateDomainCap()
	return struct{}{}, nil
}

// ListNodes lists every node, by id.
type ListNodes struct{}

// Run implements Query.
func (ListNodes) Run(v *View) (all []Node, _ error) {
	for _, n := range nodes.scan(v, nil, nil) {
		all = append(all, n)
	}
	return all, nil
}
