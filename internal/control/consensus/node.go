// Package consensus replicates a deterministic state machine over the control
// nodes with Raft, keeping the log and the state in one Pebble store.
//
// A node cannot tell that its disk is old, so it trusts nothing across a restart. Each start takes a new Raft id
// and waits for a seat (rejoin.go). A leader seats it as a learner, and makes it a voter in place of its dead
// predecessor once it has caught up (members.go). Raft therefore sees only nodes that stop for good, and never a
// log that shrinks.
//
// With too few voters left for that, every member must answer a roll call (rollcall.go), and the newest log wins.
// That starts a new era. It is the only way in which the state can go back, which it does if most of the disks
// were old or empty. A log of another history takes no part in it (histories.go).
//
// Each node checks its own files (scrub.go), and the leader compares the replicas (compare.go). A node that is
// damaged sets its store aside (damage.go), starts empty and catches up. One that differs keeps its log, and takes
// another's state (mend.go). One whose disk fails a read waits to see whether that passes (unreadable.go).
// A leader whose disk is full or lags hands over (handover.go).
package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/clock"
	"granary/internal/fsync"
	"granary/internal/rpc"
)

const (
	// MaxCommand bounds one command.
	MaxCommand   = 64 << 20
	maxProposals = 16 << 10
)

var (
	// ErrNotLeader means that this node does not lead, or stopped leading during
	// the call. A proposal that fails with it may still commit.
	ErrNotLeader = errors.New("this control node is not the leader")
	// ErrBusy means that too many proposals are waiting to commit. This one was not made.
	ErrBusy = rpc.Errorf(http.StatusServiceUnavailable, "too many catalog changes are waiting to commit")
	// ErrDiskFull means that the leader, or too many others, have no room for the proposal, which was not made.
	ErrDiskFull = rpc.Errorf(http.StatusInsufficientStorage, "a control node's disk is full")
)

// Config describes one control node.
type Config struct {
	Dir       string
	Self      string
	Peers     []rpc.Peer // all control nodes, self included; the stored membership overrides it
	Bootstrap bool       // found a cluster if every node is empty; for the first start only
	RPC       *rpc.Client
	Machine   Machine
	CacheSize int64
	// AfterRollCall, if set, may return commands that each leader of an era proposes before all others. Commits may
	// be missing after any roll call but a new cluster's first, since an old disk cannot be told from a current one.
	// loss is zero unless the operator has accepted one, in this era or an earlier one.
	AfterRollCall func(era uint64, loss Loss, state pebble.Reader) [][]byte
	// Lineage, if set, describes a state's past. It returns nil for a state that does not record that.
	Lineage func(state pebble.Reader) *Lineage

	compareEvery  time.Duration
	rangeBytes    int
	unreadableFor time.Duration
	youngBatch    time.Duration
	testTicksLag  bool // the test advances the lag meter
	fs            vfs.FS
	keepLog       int64 // the most bytes of applied log to keep for slow nodes, except while a snapshot is sent
}

// Machine is the replicated state. It owns every key whose first byte is from 0x10 to 0xfe.
type Machine interface {
	// Apply runs one command against an indexed batch, which may have the writes of earlier ones. It must be
	// deterministic, and must panic rather than go on after a failed read.
	Apply(b *pebble.Batch, index uint64, cmd []byte) (result []byte)
	// Refuse stands in for Apply, for a command that panics on every replica.
	Refuse(b *pebble.Batch, cmd []byte) (result []byte)
	// Forget says that the next command may not find the state that the last one left: that was replaced, or its writes were
	// dropped. The machine must drop whatever it remembers of the state.
	Forget()
	// Version is the version of the state, from 1 to rpc.Supported. It never falls.
	// The store and every copy of the state carry it, so an older release refuses them.
	Version(pebble.Reader) int
}

// Node is one member of the group.
type Node struct {
	cfg      Config
	lock     io.Closer
	disk     *patientFS
	lag      lagMeter
	opened   chan error // gets the outcome of open
	founding bool

	store        atomic.Pointer[store]
	group        atomic.Pointer[group]  // while it has a seat
	waiting      atomic.Pointer[report] // while it has no seat
	declarations atomic.Pointer[declarations]
	replacements replacements
	leaderless   atomic.Pointer[Status]
	restEnds     atomic.Pointer[time.Time]

	applied, elected signal
	timeKnown        atomic.Bool // clock.Now comes from an agreed time

	hashing   atomic.Pointer[hashing]    // for the newest order
	comparing sync.Mutex                 // lets one comparison run at a time
	disputed  chan struct{}              // says that the operator's comparison has found a difference
	donors    atomic.Pointer[[]rpc.Peer] // the nodes whose state this one must take, while it has that order
}

// Open opens the node's folder. Run closes it.
func Open(cfg Config) (*Node, error) {
	if !slices.ContainsFunc(cfg.Peers, func(p rpc.Peer) bool { return p.Name == cfg.Self }) {
		return nil, fmt.Errorf("%s is not among the control nodes", cfg.Self)
	}
	cfg.fs, cfg.keepLog = cmp.Or(cfg.fs, vfs.Default), cmp.Or(cfg.keepLog, 64<<20)
	cfg.compareEvery, cfg.unreadableFor = cmp.Or(cfg.compareEvery, compareEvery), cmp.Or(cfg.unreadableFor, unreadableFor)
	cfg.rangeBytes, cfg.youngBatch = cmp.Or(cfg.rangeBytes, rangeBytes), cmp.Or(cfg.youngBatch, youngBatch)
	n := &Node{cfg: cfg, disk: &patientFS{FS: withDescriptors(cfg.fs)}, opened: make(chan error, 1), disputed: make(chan struct{}, 1), founding: cfg.Bootstrap}
	n.cfg.fs = timedFS{n.disk, &n.lag}
	n.store.Store(unopenedStore())
	n.declarations.Store(&declarations{})
	n.leaderless.Store(&Status{Waiting: "Looking for the other control nodes."})

	// On a full disk the opening goes on in the background, so that the node can say why it waits.
	go func() { n.opened <- n.open() }()
	impatient, cancel := context.WithCancel(context.Background())
	cancel()
	if done, err := n.disk.await(impatient, n.opened); err != nil {
		return nil, err
	} else if done {
		n.opened <- nil
	}
	return n, nil
}

func (n *Node) open() (err error) {
	if n.lock, err = lockDir(n.cfg.fs, n.cfg.Dir); err != nil {
		return err
	}
	if err := n.openStore(); err != nil {
		return errors.Join(err, n.lock.Close())
	}
	return nil
}

// openStore opens the store. After a read error it leaves one that has failed with it, for run to deal with.
func (n *Node) openStore() error {
	return n.disk.retry(func() error {
		s, err := openStore(n.cfg.fs, n.cfg.Dir, n.cfg.CacheSize)
		if failed, ok := errors.AsType[*readError](err); ok {
			s, err = unopenedStore(), nil
			s.fail(failed)
		}
		if err == nil {
			n.store.Store(s)
		}
		return err
	})
}

// lockDir claims dir and clears away any half-received snapshot.
func lockDir(fs vfs.FS, dir string) (io.Closer, error) {
	if err := makeDir(fs, dir); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("another process is using %s: %w", dir, err)
	}
	if err := fs.RemoveAll(fs.PathJoin(dir, "incoming")); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// makeDir creates dir and its parents so that they survive a power cut.
func makeDir(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := cmp.Or(makeDir(fs, fs.PathDir(dir)), fs.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	return fsync.Dir(fs, fs.PathDir(dir))
}

// Register adds the routes that other control nodes and the operator's commands call.
func (n *Node) Register(mux *http.ServeMux) {
	deliver.Handle(mux, n.receive)
	ask.Handle(mux, n.report)
	join.Handle(mux, n.admit)
	reconfigure.Handle(mux, n.reconfigure)
	Skip.Handle(mux, n.orderSkip)
	CompareRange.Handle(mux, n.compareOnRequest)
	fetchDigest.Handle(mux, n.awaitDigest)
	mendFrom.Handle(mux, n.orderMending)
	ReadStatus.Handle(mux, func(context.Context, struct{}) (Status, error) { return n.Status(), nil })
	mux.HandleFunc("POST "+snapshotPath, n.receiveSnapshot)
	mux.HandleFunc("GET "+statePath, n.donateState)
}

// Run takes part in the group until ctx ends. A leader then hands over, which
// is quickest if the node's routes are served until Run returns.
func (n *Node) Run(ctx context.Context) error {
	ended := make(chan error, 1)
	go func() { ended <- n.run(ctx) }()
	_, err := n.disk.await(ctx, ended)
	return err
}

func (n *Node) run(ctx context.Context) error {
	if err := <-n.opened; err != nil {
		return err
	}
	defer n.lock.Close()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { n.Lead(ctx, n.keepComparing) })
	background.Go(func() { n.passOn(ctx) })
	if !n.cfg.testTicksLag {
		background.Go(func() { n.lag.run(ctx) })
	}
	for {
		s := n.store.Load()
		err := context.Cause(s.ctx)
		if err == nil {
			err = n.runOn(ctx, s)
		}
		s.fail(nil) // ends any copy of the state that is being sent
		s.close()
		if failed, ok := errors.AsType[*readError](err); ok {
			err = n.outlast(ctx, failed)
		}
		if ctx.Err() != nil {
			return nil
		}
		switch {
		case errors.Is(err, errDamaged):
			if err := setAside(n.cfg.fs, n.cfg.Dir, err); err != nil {
				return err
			}
		case err != nil && !isFull(err): // a full disk, which installing a snapshot can meet, only means opening the store again
			return err
		}
		if err := n.openStore(); err != nil {
			return err
		}
		n.founding = false
	}
}

// runOn takes one seat after another, until ctx ends or the store fails.
func (n *Node) runOn(ctx context.Context, s *store) error {
	var scrubber sync.WaitGroup
	defer scrubber.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	checking, checked := context.WithCancel(ctx)
	defer checked()
	scrubber.Go(func() { s.scrub(ctx, checked) })
	clock.Sleep(checking, startupScrub)
	for ctx.Err() == nil && s.ctx.Err() == nil {
		id, conf, err := n.findSeat(ctx, s)
		if err != nil {
			return cmp.Or(context.Cause(s.ctx), err)
		}
		g, err := startGroup(n, s, id, conf)
		if err != nil {
			return cmp.Or(context.Cause(s.ctx), err)
		}
		n.leaderless.Store(&Status{Waiting: "An election is under way."})
		n.group.Store(g)
		n.watch(ctx, g)
		g.resign()
		n.group.Store(nil)
		g.close()
		n.mendIfOrdered(ctx, s)
	}
	return context.Cause(s.ctx)
}

// View runs f on a consistent snapshot of the local state. It fails with
// ErrNotLeader on a node that has not caught up since it started.
func (n *Node) View(f func(pebble.Reader) error) error {
	g := n.group.Load()
	if g == nil || !g.current.Load() {
		return ErrNotLeader
	}
	return g.store.view(f)
}

// Era names the roll call that formed this node's group. The state can go back only when it changes. It is zero
// while the node has no seat.
func (n *Node) Era() uint64 {
	if g := n.group.Load(); g != nil {
		return g.era
	}
	return 0
}

// Applied returns a channel that is closed at the next applied entry.
func (n *Node) Applied() <-chan struct{} { return n.applied.next() }

// Version is the version of this node's state, even if it has not caught up.
func (n *Node) Version() int { return int(n.store.Load().version.Load()) }
