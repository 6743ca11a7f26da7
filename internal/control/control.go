// Package control is the control role. It runs the catalog on Raft and serves it to the other nodes. Upkeep and
// backups run on whichever control node leads.
package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	_ "granary/internal/catalog/complete" // the machine needs every operation
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/backup"
	"granary/internal/control/consensus"
	"granary/internal/control/upkeep"
	"granary/internal/rpc"
)

var requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{Name: "granary_catalog_request_seconds",
	Help: "Time to answer a catalog command or query.", Buckets: prometheus.ExponentialBuckets(0.0005, 4, 8)}, []string{"op"})

// Config describes a control node.
type Config struct {
	Raft   consensus.Config // Machine and AfterRollCall are filled in
	Upkeep upkeep.Settings
	// BackupKeys and Rotating follow the key file.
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
	provider Provider
	controls []rpc.Peer // as configured
	callers  sync.Map   // name to lastCall
}

// Open opens the node's folder.
func Open(cfg Config) (*Node, error) {
	feed := &catalog.Feed{}
	cfg.Raft.Machine, cfg.Raft.AfterRollCall = catalog.Machine{Feed: feed}, leaveGap
	raft, err := consensus.Open(cfg.Raft)
	if err != nil {
		return nil, err
	}
	client := remote.New(cfg.Raft.RPC, cfg.Raft.Peers)
	n := &Node{Raft: raft, client: client, turns: newTurns(), provider: cfg.Provider, controls: cfg.Raft.Peers}
	n.backups = backup.NewWriter(backup.Config{Keys: cfg.BackupKeys, Cluster: client, View: raft.View,
		GCGrace: cmp.Or(cfg.Upkeep.GCGrace, upkeep.DefaultGCGrace)})
	n.upkeep = upkeep.New(upkeep.Config{Name: cfg.Raft.Self, Cluster: client,
		View: n.view, Applied: raft.Applied, Feed: feed, Backups: n.backups, Rotating: cfg.Rotating, Clocks: raft.Clocks, Settings: cfg.Upkeep})
	return n, nil
}

// leaveGap returns the commands that skip the numbers which lost commands may have issued.
func leaveGap(era uint64, lossy bool, state pebble.Reader) (entries [][]byte) {
	gap := storage.LeaveGap{Era: era, Lossy: lossy}
	commands := []any{gap}
	if v := catalog.NewView(state); v.Version() < catalog.V2 {
		commands = gap.AtV1(v)
	}
	for _, command := range commands {
		const neverStale = 1 << 62
		e := catalog.Entry{Request: catalog.NewRequest(command), After: neverStale, Time: clock.Now().UTC()}
		rand.Read(e.ID[:])
		entries = append(entries, catalog.Marshal(e))
	}
	return entries
}

// Routes serves the other nodes and the operator's commands.
func (n *Node) Routes() http.Handler {
	mux := http.NewServeMux()
	n.Raft.Register(mux)
	n.upkeep.Register(mux)
	n.backups.Register(mux)
	remote.ProposeMethod.Handle(mux, n.propose)
	remote.QueryMethod.Handle(mux, n.query)
	remote.PeekMethod.Handle(mux, n.peek)
	remote.ClaimMethod.Handle(mux, n.claim)
	remote.UpgradeMethod.Handle(mux, n.upgrade)
	return n.checkCallers(n.checkOperators(mux))
}

// Run serves until ctx ends.
func (n *Node) Run(ctx context.Context) error {
	defer n.client.Close()
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return n.Raft.Run(ctx) })
	g.Go(func() error { n.Raft.Lead(ctx, n.upkeep.Lead); return nil })
	g.Go(func() error { n.Raft.Lead(ctx, n.backups.Lead); return nil })
	g.Go(func() error { n.Raft.Lead(ctx, n.raiseVersion); return nil })
	g.Go(func() error { n.Raft.Lead(ctx, n.noteControls); return nil })
	g.Go(func() error { n.Raft.Lead(ctx, n.lapseGroupRoles); return nil })
	return g.Wait()
}

func (n *Node) view(f func(*catalog.View) error) error {
	return n.Raft.View(func(r pebble.Reader) error { return f(catalog.NewView(r)) })
}

func (n *Node) claim(context.Context, struct{}) (remote.Claim, error) {
	s := n.Raft.Status()
	claim := remote.Claim{Leading: s.Leader == s.Self, Term: s.Term}
	for _, m := range s.Members {
		claim.Controls = append(claim.Controls, m.Peer)
	}
	return claim, nil
}

func (n *Node) propose(ctx context.Context, e catalog.Entry) (reply catalog.Reply, _ error) {
	var version catalog.Version
	if err := n.view(func(v *catalog.View) (err error) {
		version = v.Version()
		if err = e.Admit(version); err == nil {
			e.Request, err = n.permit(v, rpc.From(ctx), e.Request)
		}
		if rpc.Status(err) == http.StatusForbidden {
			err = catalog.Refuse(catalog.Forbidden, "%v", err)
		}
		if err != nil {
			reply = v.Reply(nil, err)
		}
		return nil
	}); err != nil || reply.Err != nil {
		return reply, elsewhere(err)
	}
	if refusal, err := n.checkUser(ctx, e); refusal != nil || err != nil {
		return *cmp.Or(refusal, &reply), err
	}
	checked, err := n.checkSignIn(ctx, version, e.Request)
	if err != nil {
		return n.refuse(err)
	}
	e.Request = checked
	defer prometheus.NewTimer(requestSeconds.WithLabelValues(e.Op)).ObserveDuration()
	era := n.Raft.Era()
	if err := n.upkeep.ConfirmPieces(ctx, e.Decoded()); err != nil {
		return reply, elsewhere(err)
	}
	try := func(ctx context.Context, allowance catalog.Work) (reply catalog.Reply, _ error) {
		if n.Raft.Era() != era { // the pieces were confirmed before another roll call
			return reply, consensus.ErrNotLeader
		}
		e.TimeGuessed = n.Raft.TimeGuessed() && version >= catalog.V2 // read first, as it is cleared after the time is set
		e.Time, e.Allowance = clock.Now().UTC().Truncate(time.Millisecond), allowance
		raw, err := n.Raft.Propose(ctx, catalog.Marshal(e))
		if err == nil {
			err = catalog.Unmarshal(raw, &reply)
		}
		return reply, err
	}
	if version < catalog.V2 {
		reply, err = try(ctx, 0)
	} else {
		reply, err = n.turns.command(ctx, e, try)
	}
	return reply, elsewhere(err)
}

// refuse answers with the error as the catalog's own refusal if it is one, and otherwise has the caller try again.
func (n *Node) refuse(refusal error) (reply catalog.Reply, _ error) {
	if catalog.CodeOf(refusal) == "" {
		return reply, elsewhere(refusal)
	}
	err := n.view(func(v *catalog.View) error {
		reply = v.Reply(nil, refusal)
		return nil
	})
	return reply, elsewhere(err)
}

func (n *Node) query(ctx context.Context, req catalog.Request) (reply catalog.Reply, _ error) {
	if err := mayAsk(rpc.From(ctx), req.Op); err != nil {
		return reply, err
	}
	defer prometheus.NewTimer(requestSeconds.WithLabelValues(req.Op)).ObserveDuration()
	if err := n.Raft.Confirm(ctx); err != nil {
		return reply, elsewhere(err)
	}
	return n.peek(ctx, req)
}

func (n *Node) peek(ctx context.Context, req catalog.Request) (catalog.Reply, error) {
	if err := mayAsk(rpc.From(ctx), req.Op); err != nil {
		return catalog.Reply{}, err
	}
	reply, err := n.turns.query(ctx, req, func(_ context.Context, allowance catalog.Work) (reply catalog.Reply, err error) {
		err = n.view(func(v *catalog.View) error { reply = catalog.AnswerWithin(v, req, allowance); return nil })
		return reply, err
	})
	reply.Era = n.Raft.Era()
	return reply, elsewhere(err)
}

// elsewhere turns an error into one that makes the caller try again, since another control node may be able to
// serve it.
func elsewhere(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, consensus.ErrNotLeader):
		return remote.ErrNotLeader
	}
	return rpc.Errorf(http.StatusServiceUnavailable, "%v", err)
}
