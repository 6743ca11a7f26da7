package storage

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/rpc"
)

// Role is what a node does.
type Role string

// The roles of the nodes that the catalog lists. The list of control nodes is kept by package consensus.
const (
	Stager  Role = "stager"
	Gateway Role = "gateway"
	Host    Role = "host"
)

// Node is a member of the cluster.
type Node struct {
	ID     catalog.NodeID
	Name   string
	Role   Role
	URL    string
	Domain string // failure domain; a host without one is a domain of its own

	// BootID names the node's present process. Receipts from any other are refused.
	BootID uint64 `cbor:"Boot"`
	// Starts counts the node's starts. NodesDoubted, and returning from being lost, each count as one too.
	// The node may have lost pieces at any start. So until an inventory has made it Verified again, a piece
	// counts only if it was recorded since the last start, or since one of the Carried starts before that.
	Starts   uint32 `cbor:"Life"`
	Verified bool
	Lost     bool // absent for so long that its pieces do not count; undone if it returns
	Draining bool // takes no new pieces, and its shards are being moved

	// Disk is the id in the stamp of the node's folder, or zero if it has none.
	Disk uint64 `cbor:",omitzero" since:"2"`
	// Carried is how many earlier starts were on this same disk, so that their pieces still count.
	Carried uint32 `cbor:",omitzero" since:"2"`
	// Unexplained protects pieces on the node that may be another catalog's. A piece of no stored generation is not deleted if
	// its attempt number is at most this. See KeepUnexplained and Meta.EarlierIDs.
	Unexplained uint64 `cbor:",omitzero" since:"2"`
	// Key is the lowest serial number of a key that is still accepted from the host. It is a copy of HostKeys.Least.
	Key uint64 `cbor:",omitzero" since:"2"`
	// Trial is a host's latest trial, or zero if it has never lost a shard.
	Trial Trial `cbor:",omitzero" since:"3"`
	// Full means that the host has had no room for the shards of new bundles lately. See NoteFullHosts.
	Full bool `cbor:",omitzero" since:"5"`
}

// Peer is where to call the node.
func (n Node) Peer() rpc.Peer { return rpc.Peer{Name: n.Name, URL: n.URL, Key: n.Key} }

var (
	nodes       = catalog.NewTable[Node](0x13)           // id
	nodesByName = catalog.NewTable[catalog.NodeID](0x14) // name
	// Judging one bundle's health reads 30 nodes' rows, and a step of a large commit reads them all.
	nodeRows = nodes.Share(catalog.V4, func(m *catalog.Meta) *uint64 { return &m.NodesDigest })

	nodeName = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]{0,61}[a-z0-9])?$`)
)

func init() {
	catalog.RegisterCommand(catalog.V1, "AddNodes", AddNodes{})
	catalog.RegisterCommand(catalog.V1, "NodesBooted", NodesBooted{})
	catalog.RegisterCommand(catalog.V1, "NodesLost", NodesLost{})
	catalog.RegisterCommand(catalog.V1, "NodesDoubted", NodesDoubted{})
	catalog.RegisterCommand(catalog.V1, "NodesVerified", NodesVerified{})
	catalog.RegisterCommand(catalog.V1, "DrainNode", DrainNode{})
	catalog.RegisterCommand(catalog.V1, "RemoveNode", RemoveNode{})
	catalog.RegisterCommand(catalog.V2, "KeepUnexplained", KeepUnexplained{})
	catalog.RegisterQuery(catalog.V1, "ListNodes", ListNodes{})
}

// NodeByID returns the zero Node if there is none with that id.
func NodeByID(v *catalog.View, id catalog.NodeID) Node { return *sharedNode(v, id) }

// sharedNode is NodeByID without a copy, for the loops over a bundle's 30 shards. The caller must not change the node.
func sharedNode(v *catalog.View, id catalog.NodeID) *Node {
	known := catalog.Memo[catalog.NodeID, *Node](v)
	n, ok := known[id]
	if !ok {
		n = nodeRows.Get(v, uint64(id))
		known[id] = n
	}
	return n
}

func nodeNamed(v *catalog.View, name string) (Node, error) {
	id, ok := nodesByName.Get(v, catalog.Key(name))
	if !ok {
		return Node{}, catalog.Refuse(catalog.NotFound, "there is no node named %q", name)
	}
	return NodeByID(v, id), nil
}

func putNode(tx *catalog.Tx, n Node) {
	noteNodeChange(tx, NodeByID(tx.View, n.ID), n)
	catalog.Memo[catalog.NodeID, *Node](tx.View)[n.ID] = &n
	nodes.Put(tx, catalog.IDKey(n.ID), n)
}

// changeNodes calls change on each of the nodes that exists, and stores it.
func changeNodes(tx *catalog.Tx, ids []catalog.NodeID, change func(*Node)) {
	for _, id := range ids {
		if n := NodeByID(tx.View, id); n.ID != 0 {
			change(&n)
			putNode(tx, n)
		}
	}
}

// AddNodes registers nodes by Name, Role, URL and Domain, or updates the last
// two. A node that adds itself also gives its BootID and Disk.
type AddNodes struct{ Nodes []Node }

// Apply returns the nodes as recorded.
func (c AddNodes) Apply(tx *catalog.Tx) ([]Node, error) {
	var added []Node
	for _, in := range c.Nodes {
		if !nodeName.MatchString(in.Name) {
			return nil, catalog.Refuse(catalog.Invalid, "node name %q must be 1 to 63 lower-case letters, digits, dots or dashes", in.Name)
		}
		if in.Role != Stager && in.Role != Gateway && in.Role != Host {
			return nil, catalog.Refuse(catalog.Invalid, "unknown role %q", in.Role)
		}
		if !strings.HasPrefix(in.URL, "http://") && !strings.HasPrefix(in.URL, "https://") {
			return nil, catalog.Refuse(catalog.Invalid, "node address %q must start with https:// or http://", in.URL)
		}
		n, err := nodeNamed(tx.View, in.Name)
		if err != nil {
			tx.Meta().LastNode++
			n = Node{ID: tx.Meta().LastNode, Name: in.Name, Role: in.Role, Key: HostKeysOf(tx.View, in.Name).Least, Unexplained: tx.Meta().EarlierIDs}
			nodesByName.Put(tx, catalog.Key(n.Name), n.ID)
		} else if n.Role != in.Role {
			return nil, catalog.Refuse(catalog.Exists, "%s is already a %s", n.Name, n.Role)
		}
		n.URL, n.Domain = strings.TrimRight(in.URL, "/"), in.Domain
		if in.BootID != 0 {
			n.booted(in.BootID, in.Disk)
		}
		putNode(tx, n)
		added = append(added, n)
	}
	updateDomainCap(tx)
	return added, nil
}

// NodesBooted records the boot ids that probes found. It also brings lost nodes back.
type NodesBooted struct {
	BootIDs map[catalog.NodeID]uint64 `cbor:"Boots"`
	Disks   map[catalog.NodeID]uint64 `cbor:",omitzero" since:"2"` // of those whose folders have a stamp
}

// Apply implements Command.
func (c NodesBooted) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, id := range slices.Sorted(maps.Keys(c.BootIDs)) {
		if n := NodeByID(tx.View, id); n.ID != 0 && c.BootIDs[id] != 0 {
			n.booted(c.BootIDs[id], c.Disks[id])
			putNode(tx, n)
		}
	}
	updateDomainCap(tx)
	return struct{}{}, nil
}

// NodesLost stops counting the nodes' pieces. It condemns none of them.
type NodesLost struct{ IDs []catalog.NodeID }

// Apply implements Command.
func (c NodesLost) Apply(tx *catalog.Tx) (struct{}, error) {
	changeNodes(tx, c.IDs, func(n *Node) { n.Lost = true })
	updateDomainCap(tx)
	return struct{}{}, nil
}

// NodesDoubted stops counting the nodes' pieces until their next inventory, as
// a new disk would. Unlike NodesLost it lets them take new pieces.
type NodesDoubted struct{ IDs []catalog.NodeID }

// Apply implements Command.
func (c NodesDoubted) Apply(tx *catalog.Tx) (struct{}, error) {
	changeNodes(tx, c.IDs, (*Node).doubt)
	return struct{}{}, nil
}

// NodesVerified says that each node's inventory has been compared with every generation, and
// what it lacks has been marked missing. NodeStarts is from before the inventories.
type NodesVerified struct {
	NodeStarts map[catalog.NodeID]uint32 `cbor:"Lives"`
}

// Apply ignores a node that has restarted since.
func (c NodesVerified) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, id := range slices.Sorted(maps.Keys(c.NodeStarts)) {
		if n := NodeByID(tx.View, id); n.ID != 0 && n.Starts == c.NodeStarts[id] {
			n.Verified = true
			putNode(tx, n)
		}
	}
	return struct{}{}, nil
}

// KeepUnexplained protects the pieces in a folder that nothing shows to be this cluster's: it has no stamp, and none of its
// pieces belongs to a stored bundle. They may be another cluster's, so they are never deleted as strays. The node's new pieces
// have higher attempt numbers, and are not protected.
type KeepUnexplained struct{ ID catalog.NodeID }

// Apply implements Command.
func (c KeepUnexplained) Apply(tx *catalog.Tx) (struct{}, error) {
	changeNodes(tx, []catalog.NodeID{c.ID}, func(n *Node) { n.Unexplained = tx.Meta().LastID })
	return struct{}{}, nil
}

// DrainNode starts or stops emptying a node.
type DrainNode struct {
	Name     string
	Draining bool
}

// Apply implements Command.
func (c DrainNode) Apply(tx *catalog.Tx) (Node, error) {
	n, err := nodeNamed(tx.View, c.Name)
	if err != nil {
		return n, err
	}
	n.Draining = c.Draining
	putNode(tx, n)
	updateDomainCap(tx)
	return n, nil
}

// RemoveNode forgets a node, and with it any piece that it still has.
type RemoveNode struct{ Name string }

// Apply implements Command.
func (c RemoveNode) Apply(tx *catalog.Tx) (struct{}, error) {
	n, err := nodeNamed(tx.View, c.Name)
	if err != nil {
		return struct{}{}, err
	}
	noteNodeChange(tx, n, Node{})
	nodes.Delete(tx, catalog.IDKey(n.ID))
	nodesByName.Delete(tx, catalog.Key(n.Name))
	updateDomainCap(tx)
	return struct{}{}, nil
}

// ListNodes lists every node, by id.
type ListNodes struct{}

// Run implements Query.
func (ListNodes) Run(v *catalog.View) (all []Node, _ error) {
	for _, n := range nodes.Scan(v, nil, nil) {
		all = append(all, n)
	}
	return all, nil
}
