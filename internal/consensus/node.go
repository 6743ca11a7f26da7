// Package consensus replicates a deterministic state machine over the control
// nodes with Raft, keeping the log and the state in one Pebble store.
package consensus

import (
	"context"
	"errors"
	"net/http"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/rpc"
)

// ErrNotLeader means that this node does not lead, or stopped leading during
// the call. A proposal that fails with it may still commit.
var ErrNotLeader = errors.New("this control node is not the leader")

// Config describes one control node.
type Config struct {
	Dir       string
	Self      string
	Peers     []rpc.Peer // all control nodes, self included
	Bootstrap bool       // one-time founding, on the first start only
	RPC       *rpc.Client
	Machine   Machine
	CacheSize int64
}

// Machine is the replicated state. It owns every key whose first byte is 0x10 or more.
type Machine interface {
	// Apply runs one command against an indexed batch. It must be deterministic.
	Apply(b *pebble.Batch, index uint64, cmd []byte) (result []byte)
}

// Status is one node's view of the group.
type Status struct {
	Self    string   `json:"self"`
	Leader  string   `json:"leader"`
	Term    uint64   `json:"term"`
	Applied uint64   `json:"applied"`
	Members []Member `json:"members"`
	Waiting string   `json:"waiting,omitempty"` // why there is no service, and what ends the wait
}

// Member is a control node and what it is doing.
type Member struct {
	rpc.Peer
	State string `json:"state"`
}

// Node is one member of the group.
type Node struct{}

// Open opens the node's folder.
func Open(Config) (*Node, error) { return nil, errors.ErrUnsupported }

// Register adds the routes that other control nodes call.
func (n *Node) Register(*http.ServeMux) {}

// Run takes part in the group until ctx ends.
func (n *Node) Run(ctx context.Context) error { return errors.ErrUnsupported }

// Propose commits and applies cmd on the leader, and returns its result.
func (n *Node) Propose(ctx context.Context, cmd []byte) ([]byte, error) { return nil, ErrNotLeader }

// Confirm returns once the leader's state holds everything committed before the call.
func (n *Node) Confirm(ctx context.Context) error { return ErrNotLeader }

// View runs f on a consistent snapshot of the local state.
func (n *Node) View(f func(pebble.Reader) error) error { return ErrNotLeader }

// Applied returns a channel that is closed at the next applied entry.
func (n *Node) Applied() <-chan struct{} { return nil }

// Lead runs f for each spell as leader, until ctx ends.
func (n *Node) Lead(ctx context.Context, f func(ctx context.Context)) {}

// Status reports this node's view of the group.
func (n *Node) Status() Status { return Status{} }
