// Package control is the control role. It runs the catalog on Raft and serves it to the other nodes. Upkeep and
// backups run on whichever control node leads.
package control

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	_ "granary/internal/catalog/complete" // the machine needs every operation
	"granary/internal/catalog/remote"
	"granary/internal/control/backup"
	"granary/internal/control/consensus"
	"granary/internal/control/recovery"
	"granary/internal/control/upkeep"
	"granary/internal/rpc"
)

// Config describes a control node.
type Config struct {
	Raft   consensus.Config // Machine, AfterRollCall and Lineage are filled in
	Upkeep upkeep.Settings
	// BackupKeys and Rotating are functions because the key file can change while the node runs.
	BackupKeys backup.Keys
	Rotating   func() bool
	Provider   Provider
}

// Node is one control node.
type Node struct {
	Raft     *consensus.Node
	upkeep   *upkeep.Service
	backups  *backup.Writer
	client   *remote.Client
	turns    *turns
	topics   topics
	provider Provider
	controls []rpc.Peer                // as configured
	callers  sync.Map                  // name to lastCall
	elected  atomic.Pointer[time.Time] // when this node began to lead; nil unless it leads and the version can still rise

	handedOver atomic.Pointer[handOvers]
	unanswered sync.Map // a caller's name to its latest remote.ClaimRequest.Unanswered
}

// Open opens the node's folder.
func Open(cfg Config) (*Node, error) {
	feed := &catalog.Feed{}
	cfg.Raft.Machine = catalog.Machine{Feed: feed, Recent: catalog.NewRecentRows(max(int(cfg.Raft.CacheSize/16), 4<<20))}
	cfg.Raft.AfterRollCall, cfg.Raft.Lineage = recovery.LeaveGap, lineage
	raft, err := consensus.Open(cfg.Raft)
	if err != nil {
		return nil, err
	}
	client := remote.New(cfg.Raft.RPC, cfg.Raft.Peers)
	n := &Node{Raft: raft, client: client, turns: newTurns(), provider: cfg.Provider, controls: cfg.Raft.Peers}
	n.handedOver.Store(&handOvers{})
	n.backups = backup.NewWriter(backup.Config{Keys: cfg.BackupKeys, Cluster: client, View: raft.View, Check: raft.CheckCatalog,
		GCGrace: cmp.Or(cfg.Upkeep.GCGrace, upkeep.DefaultGCGrace)})
	n.upkeep = upkeep.New(upkeep.Config{Name: cfg.Raft.Self, Cluster: client,
		View: n.view, Applied: raft.Applied, Feed: feed, Backups: n.backups, Rotating: cfg.Rotating, Clocks: raft.Clocks, Settings: cfg.Upkeep})
	return n, nil
}

// Routes serves the other nodes and the operator's commands.
func (n *Node) Routes() http.Handler {
	background := http.NewServeMux()
	n.upkeep.Register(background)
	n.backups.Register(background)

	mux := http.NewServeMux()
	mux.Handle("/", n.routesFromFloor(background))
	n.Raft.Register(mux)
	remote.ProposeMethod.Handle(mux, n.propose)
	remote.QueryMethod.Handle(mux, n.query)
	remote.BatchMethod.Handle(mux, n.queryBatch)
	remote.PeekMethod.Handle(mux, n.peek)
	remote.AwaitMethod.Handle(mux, n.await)
	remote.ClaimMethod.Handle(mux, n.claim)
	remote.UpgradeMethod.Handle(mux, n.upgrade)
	reachMethod.Handle(mux, n.reportReach)
	return n.checkCallers(n.checkOperators(mux))
}

// Run serves until ctx ends.
func (n *Node) Run(ctx context.Context) error {
	defer n.client.Close()
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return n.Raft.Run(ctx) })
	g.Go(func() error { n.Raft.Lead(ctx, n.raiseVersion); return nil })
	g.Go(func() error { n.Raft.Lead(ctx, n.warnBelowFloor); return nil })
	for _, work := range []func(context.Context){n.upkeep.Lead, n.backups.Lead, n.noteControls, n.lapseGroupRoles, n.yieldIfCutOff} {
		g.Go(func() error { n.leadFromFloor(ctx, work); return nil })
	}
	return g.Wait()
}

func (n *Node) view(f func(*catalog.View) error) error {
	return n.Raft.View(func(r pebble.Reader) error { return f(catalog.NewView(r)) })
}

// viewAsLeader is for every reply but a peek's: see consensus.Node.Confirm.
func (n *Node) viewAsLeader(f func(*catalog.View) error) error {
	return n.Raft.ViewAsLeader(func(r pebble.Reader) error { return f(catalog.NewView(r)) })
}

// claim tells a node that is looking for the leader whether this one leads, and which control nodes there are.
func (n *Node) claim(ctx context.Context, request remote.ClaimRequest) (remote.Claim, error) {
	n.unanswered.Store(ctx.Value(callerKey{}), request.Unanswered)
	s := n.Raft.Status()
	claim := remote.Claim{Leading: s.Leader == s.Self, Term: s.Term}
	for _, m := range s.Members {
		claim.Controls = append(claim.Controls, m.Peer)
	}
	return claim, nil
}
