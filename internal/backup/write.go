package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/bundle"
	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/cluster"
	"granary/internal/consensus"
	"granary/internal/fleet"
	"granary/internal/rpc"
	"granary/internal/store"
)

// TakeMethod has the leader take a backup now. Call it with cluster.CallLong.
const TakeMethod rpc.Method[struct{}, catalog.Backup] = "/v1/backup"

const (
	usualPeriod = time.Hour
	retryAfter  = 10 * time.Minute // also the age at which a new cluster takes its first
)

var lastBackup = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_backup_timestamp_seconds",
	Help: "When the newest catalog backup was taken, as far as this node saw while leading."})

// Config connects a Writer to its control node.
type Config struct {
	Secret  rpc.Secret
	Cluster *cluster.Client
	View    func(func(pebble.Reader) error) error
	// GCGrace bounds a backup's useful life: after it, cleanup may have deleted bundles that it names.
	GCGrace time.Duration
}

// Writer takes backups on the leader.
type Writer struct {
	cfg    Config
	fleet  *fleet.Fleet
	store  store.Client
	taking sync.Mutex
}

// NewWriter returns a Writer that takes none by itself outside Lead.
func NewWriter(cfg Config) *Writer {
	return &Writer{cfg: cfg, fleet: fleet.NewWithRoster(cfg.Cluster.RPC, cfg.Cluster.Roster), store: store.Client{RPC: cfg.Cluster.RPC}}
}

// Register adds TakeMethod.
func (w *Writer) Register(mux *http.ServeMux) {
	TakeMethod.Handle(mux, func(ctx context.Context, _ struct{}) (catalog.Backup, error) {
		b, err := w.Take(ctx)
		if err != nil {
			err = rpc.Errorf(http.StatusConflict, "the backup failed: %v", err)
		}
		return b, err
	})
}

// Lead takes backups on schedule until ctx ends. With a grace of minutes they
// would be out of date as soon as taken, so there is then no schedule.
func (w *Writer) Lead(ctx context.Context) {
	period := min(usualPeriod, w.cfg.GCGrace/4)
	if period < time.Minute {
		return
	}
	first := time.Now().Add(min(period, retryAfter))
	for {
		state, err := cluster.Read(ctx, w.cfg.Cluster, catalog.GetBackups{})
		due := first
		if n := len(state.Kept); n > 0 {
			lastBackup.Set(float64(state.Kept[n-1].Time.Unix()))
			due = state.Kept[n-1].Time.Add(period)
		}
		wait := min(time.Until(due), period)
		if err == nil && (wait <= 0 || state.Restored) {
			_, err = w.Take(ctx)
			wait = 0
		}
		if err != nil && ctx.Err() == nil {
			slog.Error("catalog backup failed", "err", err)
			wait = min(period, retryAfter)
		}
		if clock.Sleep(ctx, wait) != nil {
			return
		}
	}
}

// Take writes a backup that holds everything committed before the call.
func (w *Writer) Take(ctx context.Context) (catalog.Backup, error) {
	w.taking.Lock()
	defer w.taking.Unlock()
	state, err := cluster.Do(ctx, w.cfg.Cluster, catalog.BeginBackup{KeepFor: w.cfg.GCGrace})
	if err != nil {
		return catalog.Backup{}, err
	}
	defer func() { w.prune(ctx, state) }()
	x := index{Backup: catalog.Backup{ID: state.Latest, Time: time.Now().UTC().Truncate(time.Second)}}
	err = w.cfg.View(func(r pebble.Reader) error {
		if local, _ := (catalog.GetBackups{}).Run(catalog.NewView(r)); local.Latest != x.ID {
			return consensus.ErrNotLeader
		}
		out := bufio.NewWriterSize(&segments{ctx, w, &x}, segmentSize)
		return cmp.Or(consensus.WriteState(out, r), out.Flush())
	})
	if err == nil {
		err = w.spread(ctx, x)
	}
	if err != nil {
		return x.Backup, err
	}
	if state, err = cluster.Do(ctx, w.cfg.Cluster, catalog.FinishBackup{Backup: x.Backup, KeepFor: w.cfg.GCGrace}); err == nil {
		slog.Info("catalog backed up", "id", x.ID, "bytes", x.Bytes, "took", time.Since(x.Time))
		lastBackup.Set(float64(x.Time.Unix()))
	}
	return x.Backup, err
}

// segments places what is written to it, and notes each segment in the index.
type segments struct {
	ctx context.Context
	w   *Writer
	x   *index
}

func (s *segments) Write(p []byte) (n int, err error) {
	for n < len(p) {
		part := p[n:min(n+segmentSize, len(p))]
		if err := s.place(part); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

func (s *segments) place(data []byte) error {
	g := catalog.Generation{Ref: bundle.Ref{Gen: Reserved | s.x.ID, BodyLen: uint32(len(data))}, Shards: make(catalog.Pieces, catalog.Shards)}
	rand.Read(g.Key[:])
	attempt := segmentAttempt(len(s.x.Segments))
	err := persist(s.ctx, func() error {
		if err := s.w.cfg.Cluster.Refresh(s.ctx); err != nil {
			return err
		}
		var open []int
		for i, p := range g.Shards {
			if p.Node == 0 {
				open = append(open, i)
			}
		}
		placed, err := s.w.fleet.Place(s.ctx, g, attempt, data, open)
		for _, r := range placed.Receipts {
			host, _ := s.w.cfg.Cluster.Roster().Member(r.Node)
			g.Shards[r.Index] = catalog.Piece{Node: r.Node, Attempt: attempt, Life: host.Life}
		}
		return err
	})
	s.x.Segments = append(s.x.Segments, g)
	s.x.Bytes += int64(len(data))
	return err
}

// hosts lists all hosts, and those that answer.
func (w *Writer) hosts() (all, up []catalog.Node) {
	for _, m := range w.cfg.Cluster.Roster().WithRole(catalog.Host) {
		if all = append(all, m.Node); m.Up {
			up = append(up, m.Node)
		}
	}
	return all, up
}

// spread gives every host the index, so that a restore can start from any.
func (w *Writer) spread(ctx context.Context, x index) error {
	var up []catalog.Node
	x.Hosts, up = w.hosts()
	sealed := x.seal(w.cfg.Secret)
	var stored atomic.Int64
	each(up, func(_ int, host catalog.Node) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		err := persist(ctx, func() error {
			_, err := w.store.Put(ctx, host.Peer(), store.Put{Name: indexName(x.ID), Len: int64(len(sealed)), Repair: true},
				func(w io.Writer) error { _, err := w.Write(sealed); return err }, func(int64) {})
			return err
		})
		if err == nil {
			stored.Add(1)
		}
	})
	if n := stored.Load(); n < catalog.Shards {
		return fmt.Errorf("only %d hosts took the index, and it needs %d", n, catalog.Shards)
	}
	return nil
}

// prune deletes condemned backups. A host that misses it catches up at the next.
func (w *Writer) prune(ctx context.Context, state catalog.Backups) {
	_, up := w.hosts()
	each(up, func(_ int, host catalog.Node) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		pieces, _ := list(ctx, w.store, host.Peer(), allBackups)
		var names []store.Name
		for _, p := range pieces {
			if id := p.Name.Gen &^ Reserved; id > host.Unexplained && state.Condemned(id) {
				names = append(names, p.Name)
			}
		}
		_ = w.store.Delete(ctx, host.Peer(), names)
	})
}
