// Package upkeep is the leader's background work. It probes nodes, hands jobs
// to stagers, compares what nodes hold with the catalog, and runs cleanup.
//
// One spell as leader hands the next only how long hosts have been silent. Safety rests on
// none of its state: only the catalog accepts or condemns a piece. So a deposed leader
// that wakes with old plans can waste work, but not data.
//
// The decisions are in liveness.go, plan.go and queue.go, which do no I/O.
package upkeep

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// Config connects a Keeper to its control node.
type Config struct {
	Name    string // the control node's
	Cluster *remote.Client
	// View runs a function on a snapshot of the local catalog.
	View func(func(*catalog.View) error) error
	// Applied returns a channel that is closed once a further entry has been applied.
	Applied func() <-chan struct{}
	Settings
}

// Keeper does nothing outside Lead.
type Keeper struct {
	cfg     Config
	current atomic.Pointer[spell]
}

// New returns a Keeper that does not lead yet.
func New(cfg Config) *Keeper {
	cfg.Settings = cfg.withDefaults()
	return &Keeper{cfg: cfg}
}

// spell is the state of one unbroken time as leader.
type spell struct {
	Config
	ctx    context.Context
	work   sync.WaitGroup
	stores piece.Client
	began  time.Time

	picture    atomic.Pointer[picture]
	refreshing sync.Mutex // orders pictures
	census     atomic.Pointer[census]
	counting   chan struct{} // held during a census
	cleaning   chan struct{} // held during a cleanup pass
	orphans    *orphans

	marks                       atomic.Int64 // counts changes to pieces that a census must see
	rebuilt, audited, badPieces atomic.Int64

	mu       sync.Mutex
	live     *liveness
	queue    *queue
	searches int       // of hosts for bad shards
	busyAt   time.Time // when a push or a pull was last seen
}

func newSpell(ctx context.Context, cfg Config) *spell {
	now := time.Now()
	return &spell{Config: cfg, ctx: ctx, stores: piece.Client{RPC: cfg.Cluster.RPC}, began: now, busyAt: now,
		counting: make(chan struct{}, 1), cleaning: make(chan struct{}, 1), orphans: newOrphans(),
		live: newLiveness(cfg.Settings), queue: newQueue(cfg.HostLostAfter / 2)}
}

// Register adds the leader's routes.
func (k *Keeper) Register(mux *http.ServeMux) {
	handle(k, mux, remote.HeartbeatMethod, (*spell).heartbeat)
	handle(k, mux, PollMethod, (*spell).poll)
	handle(k, mux, DoneMethod, (*spell).done)
	handle(k, mux, SuspectMethod, (*spell).suspect)
	handle(k, mux, StatusMethod, (*spell).status)
	handle(k, mux, InspectMethod, (*spell).inspect)
	handle(k, mux, GCMethod, (*spell).gc)
	handle(k, mux, FsckMethod, (*spell).fsck)
}

// handle serves m during a spell, and sends the caller elsewhere if the spell ends first.
func handle[Req, Resp any](k *Keeper, mux *http.ServeMux, m rpc.Method[Req, Resp], serve func(*spell, context.Context, Req) (Resp, error)) {
	m.Handle(mux, func(ctx context.Context, in Req) (out Resp, err error) {
		s := k.current.Load()
		if s == nil {
			return out, remote.ErrNotLeader
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(s.ctx, cancel)()
		if out, err = serve(s, ctx, in); s.ctx.Err() != nil {
			err = remote.ErrNotLeader
		}
		return out, err
	})
}

// Lead does the leader's work until ctx ends.
func (k *Keeper) Lead(ctx context.Context) {
	s := newSpell(ctx, k.cfg)
	if clock.Retry(ctx, clock.Forever, clock.Steady(tick), s.refresh) != nil {
		return
	}
	k.current.Store(s)
	defer k.current.CompareAndSwap(s, nil)

	s.every(tick, "probing", s.startProbes)
	s.every(tick, "recording nodes", s.recordNodes)
	s.every(tick, "handing out jobs", func() error { s.dispatch(); return nil })
	s.every(tick, "starting inventories", s.startInventories())
	s.every(5*tick, "counting bundles", func() error { _, err := s.recount(ctx); return err })
	s.every(tick, "recording hosts' keys", s.recordKeys)
	s.every(time.Second, "respelling failure domains", s.respellDomains)
	s.every(time.Second, "closing stale attempts", s.closeStaleAttempts)
	s.every(time.Second, "releasing references", s.releaser())
	s.every(time.Second, "cleaning up", s.cleanIfDue)
	s.every(time.Second, "searching stagers for orphans", paced(func() error { return s.searchForOrphans(catalog.Stager) }))
	s.every(time.Second, "searching hosts for orphans", paced(func() error { return s.searchForOrphans(catalog.Host) }))
	s.every(time.Second, "adopting orphans", paced(func() error { return s.adoptOrphans(ctx) }))
	s.every(time.Second, "auditing", s.auditor())
	s.every(time.Second, "auditing sick hosts", s.auditSuspects)
	s.every(time.Second, "publishing metrics", s.publishMetrics)
	s.work.Go(s.watchStaged)
	s.work.Wait()
	clearMetrics()
}

const tick = 100 * time.Millisecond

// every runs step again and again, with a pause between, until the spell ends.
func (s *spell) every(pause time.Duration, what string, step func() error) {
	s.work.Go(func() {
		for {
			wait := pause
			if s.failed(what, step()) {
				wait = max(pause, time.Second)
			}
			if clock.Sleep(s.ctx, wait) != nil {
				return
			}
		}
	})
}

// failed logs an error of background work, which is always tried again.
func (s *spell) failed(what string, err error) bool {
	if err != nil && s.ctx.Err() == nil {
		slog.Warn(what+" failed", "error", err)
	}
	return err != nil
}

// read is View for a function that cannot fail.
func (s *spell) read(f func(*catalog.View)) error {
	return s.View(func(v *catalog.View) error { f(v); return nil })
}

func (s *spell) meta() (m catalog.Meta, err error) {
	err = s.read(func(v *catalog.View) { m = *v.Meta() })
	return m, err
}

// confirm makes sure that the local catalog and the picture hold everything
// committed so far, which a deposed leader's may not.
func (s *spell) confirm(ctx context.Context) error {
	latest, err := s.Cluster.Versions(ctx)
	if err != nil {
		return err
	}
	if m, err := s.meta(); err != nil || m.Step < latest.Step {
		return remote.ErrNotLeader
	}
	return s.refresh()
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
