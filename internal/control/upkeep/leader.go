package upkeep

import (
	"context"
	"log/slog"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/backup"
	"granary/internal/control/consensus"
	"granary/internal/control/leaderapi"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// Config connects a Service to its control node.
type Config struct {
	Name    string // of this control node
	Cluster *remote.Client
	// View runs a function on a snapshot of the local catalog.
	View func(func(*catalog.View) error) error
	// Applied returns a channel that is closed once a further entry has been applied.
	Applied func() <-chan struct{}
	// Feed tells of the changes that the local catalog applies.
	Feed    *catalog.Feed
	Backups *backup.Writer
	// Rotating reports whether this node's key file has two secrets. It may be nil.
	Rotating func() bool
	// Clocks reports on the control nodes' clocks. It may be nil.
	Clocks func() consensus.Clocks
	Settings
}

// Service does a control node's upkeep while that node leads.
type Service struct {
	cfg     Config
	current atomic.Pointer[leader]
}

// New returns a Service that does not lead yet.
func New(cfg Config) *Service {
	cfg.Settings = cfg.withDefaults()
	return &Service{cfg: cfg}
}

// leader is the working state of one tenure: one unbroken time as leader.
type leader struct {
	Config
	ctx      context.Context
	work     sync.WaitGroup
	stores   piece.Client
	cores    *semaphore.Weighted // see readInTurn
	doubting *semaphore.Weighted // see doubtsAtOnce
	began    time.Time
	index    *index

	picture    atomic.Pointer[picture]
	refreshing sync.Mutex // held while a picture is made, so that they are published in order
	census     atomic.Pointer[census]
	counting   chan struct{} // held during a census
	cleaning   chan struct{} // held during a cleanup pass
	rescuing   chan struct{} // held during a round of rescues
	planning   chan struct{} // held during a dry run
	space      spaceCounts
	compactor  *compactor // of the last pass; only a pass uses this field
	orphans    *orphans
	listed     sync.Map // the ids of the nodes that are known to have had an inventory since the last roll call

	marks                       atomic.Int64 // grows whenever pieces are marked or cleared, which makes the last census out of date
	spares                      atomic.Int64 // grows whenever an inventory spares pieces
	surveyTook                  atomic.Int64 // the duration of the last survey of chunks
	rebuilt, audited, badPieces atomic.Int64

	mu       sync.Mutex
	live     *liveness
	queue    *queue
	searches int       // hosts that are being searched for bad shards
	busyAt   time.Time // when a push or a pull was last seen
}

func newLeader(ctx context.Context, cfg Config) *leader {
	now, cores := time.Now(), semaphore.NewWeighted(int64(spareCores()))
	return &leader{Config: cfg, ctx: ctx, stores: piece.Client{RPC: cfg.Cluster.RPC, Cores: cores}, cores: cores, began: now, busyAt: now,
		doubting: semaphore.NewWeighted(doubtsAtOnce),
		counting: make(chan struct{}, 1), cleaning: make(chan struct{}, 1), rescuing: make(chan struct{}, 1), orphans: newOrphans(),
		planning: make(chan struct{}, 1),
		index:    &index{built: make(chan struct{}), buckets: map[uint64]*bucket{}},
		live:     newLiveness(cfg.Settings), queue: newQueue(cfg.HostLostAfter / 2)}
}

// Register adds the leader's routes.
func (k *Service) Register(mux *http.ServeMux) {
	handle(k, mux, remote.HeartbeatMethod, (*leader).heartbeat)
	handle(k, mux, leaderapi.PollMethod, (*leader).poll)
	handle(k, mux, leaderapi.DoneMethod, (*leader).done)
	handle(k, mux, leaderapi.TopUpMethod, (*leader).topUp)
	handle(k, mux, leaderapi.SuspectMethod, (*leader).suspect)
	handle(k, mux, leaderapi.DiscardMethod, (*leader).discard)
	handle(k, mux, leaderapi.StatusMethod, (*leader).status)
	handle(k, mux, leaderapi.InspectMethod, (*leader).inspect)
	handle(k, mux, leaderapi.GCMethod, (*leader).gc)
	handle(k, mux, leaderapi.GCWithoutBackupMethod, (*leader).gcWithoutBackup)
	handle(k, mux, leaderapi.FsckMethod, (*leader).fsck)
	handle(k, mux, leaderapi.FreeableMethod, (*leader).freeable)
	handle(k, mux, leaderapi.DryRunMethod, (*leader).dryRun)
}

// handle serves m during a tenure, and sends the caller elsewhere if the tenure ends first.
func handle[Req, Resp any](k *Service, mux *http.ServeMux, m rpc.Method[Req, Resp], serve func(*leader, context.Context, Req) (Resp, error)) {
	m.Handle(mux, func(ctx context.Context, in Req) (out Resp, err error) {
		l := k.current.Load()
		if l == nil {
			return out, remote.ErrNotLeader
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(l.ctx, cancel)()
		out, err = serve(l, ctx, in)
		if l.ctx.Err() != nil {
			err = remote.ErrNotLeader
		}
		return out, err
	})
}

// Lead does the leader's work until ctx ends.
func (k *Service) Lead(ctx context.Context) {
	l := newLeader(ctx, k.cfg)
	if clock.Retry(ctx, clock.Forever, clock.Steady(tick), l.refresh) != nil {
		return
	}
	k.current.Store(l)
	defer k.current.CompareAndSwap(l, nil)

	l.every(tick, "indexing shards", l.keepIndex)
	l.every(tick, "probing", l.startProbes)
	l.every(tick, "recording nodes", l.recordNodes)
	l.every(tick, "handing out jobs", func() error { l.dispatch(); return nil })
	l.every(tick, "starting inventories", l.startInventories())
	l.every(5*tick, "counting bundles", func() error { _, err := l.recount(ctx); return err })
	l.every(time.Second, "repairing pushed bundles", paced(l.pushedRepairs()))
	l.every(tick, "recording hosts' keys", l.recordKeys)
	l.every(time.Second, "respelling failure domains", l.respellDomains)
	l.every(time.Second, "closing stale attempts", l.closeStaleAttempts)
	l.every(time.Second, "releasing references", l.releaser())
	l.every(time.Second, "cleaning up", l.cleanIfDue)
	l.every(time.Second, "searching stagers for orphans", paced(func() error { return l.searchForOrphans(storage.Stager) }))
	l.every(time.Second, "searching hosts for orphans", paced(func() error { return l.searchForOrphans(storage.Host) }))
	l.every(time.Second, "adopting orphans", paced(func() error { return l.adoptOrphans(ctx) }))
	l.every(5*tick, "rescuing lost bundles", l.rescuer())
	l.every(time.Second, "looking for other catalogs", l.findOtherBackups)
	l.every(time.Second, "auditing", l.auditor())
	l.every(time.Second, "auditing sick hosts", l.auditSuspects)
	l.every(time.Second, "publishing metrics", l.publishMetrics)
	l.work.Go(l.watchStaged)
	l.work.Go(func() { newExaminer(l).run(ctx) })
	l.work.Wait()
	clearMetrics()
}

const tick = 100 * time.Millisecond

// every runs step again and again, with a pause between, until the tenure ends.
func (l *leader) every(pause time.Duration, what string, step func() error) {
	l.work.Go(func() {
		for {
			wait := pause
			if l.failed(what, step()) {
				wait = max(pause, time.Second)
			}
			if clock.Sleep(l.ctx, wait) != nil {
				return
			}
		}
	})
}

// failed logs an error of background work, which is always tried again.
func (l *leader) failed(what string, err error) bool {
	if err != nil && l.ctx.Err() == nil {
		slog.Warn(what+" failed", "error", err)
	}
	return err != nil
}

// read is View for a function that cannot fail.
func (l *leader) read(f func(*catalog.View)) error {
	return l.View(func(v *catalog.View) error { f(v); return nil })
}

// spareCores is how many cores work in the background may keep busy.
func spareCores() int { return max(runtime.GOMAXPROCS(0)/2, 1) }

// fewItems is how many pieces or files may be looked up without waiting for a turn.
const fewItems = 16

// readInTurn is read for work that hundreds of goroutines may have at once, each with some number of items to look up.
// If they all ran, Raft's own goroutines would wait behind them for so long that this node lost its place, and the
// next leader would start the same work.
func (l *leader) readInTurn(ctx context.Context, items int, f func(*catalog.View)) error {
	if items > fewItems {
		if err := l.cores.Acquire(ctx, 1); err != nil {
			return err
		}
		defer l.cores.Release(1)
	}
	return l.read(f)
}

func (l *leader) meta() (m catalog.Meta, err error) {
	err = l.read(func(v *catalog.View) { m = *v.Meta() })
	return m, err
}

// withVitals runs f on a node's vitals under the lock, unless the node has been removed.
func (l *leader) withVitals(id catalog.NodeID, f func(*vitals)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if v := l.live.nodes[id]; v != nil {
		f(v)
	}
}

// confirm makes sure that the local catalog and the picture hold everything
// committed so far, which a deposed leader's may not.
func (l *leader) confirm(ctx context.Context) error {
	latest, err := l.Cluster.Versions(ctx)
	if err != nil {
		return err
	}
	if m, err := l.meta(); err != nil || m.LastCommand < latest.LastCommand {
		return remote.ErrNotLeader
	}
	return l.refresh()
}

// acquire takes a place in a semaphore, unless ctx ends first.
func acquire(ctx context.Context, places chan<- struct{}) error {
	select {
	case places <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
