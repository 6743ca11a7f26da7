package upkeep

import (
	"context"
	"net/http"
	"sync/atomic"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/backup"
	"granary/internal/control/consensus"
	"granary/internal/control/leaderapi"
	"granary/internal/control/recovery"
	"granary/internal/control/upkeep/cleanup"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/health"
	"granary/internal/control/upkeep/patching"
	"granary/internal/control/upkeep/repair"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/control/upkeep/verify"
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
	current atomic.Pointer[Chores]
}

// New returns a Service that does not lead yet.
func New(cfg Config) *Service {
	cfg.Settings = cfg.withDefaults()
	return &Service{cfg: cfg}
}

// Lead does the leader's work until ctx ends.
func (s *Service) Lead(ctx context.Context) {
	c := NewChores(ctx, s.cfg)
	if clock.Retry(ctx, clock.Forever, clock.Steady(tenure.Tick), func() error { return c.Health.FirstLook(ctx) }) != nil {
		return
	}
	s.current.Store(c)
	defer s.current.CompareAndSwap(c, nil)
	c.run(s.cfg)
	clearMetrics()
}

// ConfirmPieces is called before a command is proposed. Soon after the catalog has lost commands, it checks that the
// pieces on which the command rests are still there: see recovery.Confirmer.
func (s *Service) ConfirmPieces(ctx context.Context, command any) error {
	c := s.current.Load()
	if preparing, ok := command.(recovery.Preparing); ok && c != nil {
		c.Confirmer.AskEarly(preparing)
	}
	resting, ok := command.(recovery.Resting)
	if !ok {
		return nil
	}
	if c == nil || c.Tenure.Context().Err() != nil {
		return remote.ErrNotLeader
	}
	return c.Confirmer.Confirm(ctx, resting)
}

// AwaitRestarts is called before a command is proposed. It holds one that would give up the shards of hosts that are only restarting.
// That command judges its bundles when it is applied, and so does nothing if the hosts are back.
func (s *Service) AwaitRestarts(ctx context.Context, command any) error {
	if _, givesUp := command.(storage.DemandTopUps); !givesUp {
		return nil
	} else if c := s.current.Load(); c != nil {
		return c.Health.AwaitRestarts(ctx)
	}
	return nil
}

// Down lists, in order, the stagers and hosts that this leader takes for down and has not given up. It reports false
// unless this node leads and has had its first look at them.
func (s *Service) Down() (ids []catalog.NodeID, known bool) {
	c := s.current.Load()
	if c == nil || c.Tenure.Context().Err() != nil {
		return nil, false
	}
	return c.Health.Down(), true
}

// Register adds the leader's routes.
func (s *Service) Register(mux *http.ServeMux) {
	monitor := func(c *Chores) *health.Monitor { return c.Health }
	dispatcher := func(c *Chores) *dispatch.Dispatcher { return c.Dispatcher }
	topUps := func(c *Chores) *repair.TopUps { return c.TopUps }
	leading := func(c *Chores) *tenure.Tenure { return c.Tenure }
	history := func(c *Chores) *patching.History { return c.History }
	auditor := func(c *Chores) *verify.Auditor { return c.Auditor }
	fsck := func(c *Chores) *verify.Fsck { return c.Fsck }
	cleaner := func(c *Chores) *cleanup.Cleaner { return c.Cleaner }
	estimator := func(c *Chores) *cleanup.Estimator { return c.Estimator }
	reporter := func(c *Chores) *Reporter { return c.Reporter }

	handle(s, mux, remote.HeartbeatMethod, monitor, (*health.Monitor).Heartbeat)
	handle(s, mux, leaderapi.PollMethod, dispatcher, (*dispatch.Dispatcher).Poll)
	handle(s, mux, leaderapi.DoneMethod, dispatcher, (*dispatch.Dispatcher).Done)
	handle(s, mux, leaderapi.TopUpMethod, topUps, (*repair.TopUps).Serve)
	handle(s, mux, leaderapi.ApproveMethod, leading, patching.Approve)
	handle(s, mux, leaderapi.PatchFirstMethod, history, (*patching.History).PatchFirst)
	handle(s, mux, leaderapi.OldCommitMethod, history, (*patching.History).NextCommit)
	handle(s, mux, leaderapi.OldPlansMethod, history, (*patching.History).TakePlans)
	handle(s, mux, leaderapi.SuspectMethod, auditor, (*verify.Auditor).Suspect)
	handle(s, mux, leaderapi.FsckMethod, fsck, (*verify.Fsck).Run)
	handle(s, mux, leaderapi.DiscardMethod, cleaner, (*cleanup.Cleaner).Discard)
	handle(s, mux, leaderapi.GCMethod, cleaner, (*cleanup.Cleaner).Pass)
	handle(s, mux, leaderapi.GCWithoutBackupMethod, cleaner, (*cleanup.Cleaner).PassWithoutBackup)
	handle(s, mux, leaderapi.FreeableMethod, estimator, (*cleanup.Estimator).Freeable)
	handle(s, mux, leaderapi.DryRunMethod, estimator, (*cleanup.Estimator).DryRun)
	handle(s, mux, leaderapi.StatusMethod, reporter, (*Reporter).Status)
	handle(s, mux, leaderapi.InspectMethod, reporter, (*Reporter).Inspect)
	handle(s, mux, leaderapi.GraceMethod, reporter, (*Reporter).Grace)
}

// handle serves m with a method of one of the current tenure's chores. It sends the caller elsewhere if this node does
// not lead, or stops leading before the answer is ready.
func handle[Chore, Req, Resp any](s *Service, mux *http.ServeMux, m rpc.Method[Req, Resp],
	pick func(*Chores) Chore, serve func(Chore, context.Context, Req) (Resp, error)) {
	m.Handle(mux, func(ctx context.Context, in Req) (out Resp, err error) {
		c := s.current.Load()
		if c == nil {
			return out, remote.ErrNotLeader
		}
		leading := c.Tenure.Context()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(leading, cancel)()
		out, err = serve(pick(c), ctx, in)
		if leading.Err() != nil {
			err = remote.ErrNotLeader
		}
		return out, err
	})
}
