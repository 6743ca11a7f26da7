package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/consensus"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

// TakeMethod has the leader take a backup now. Call it with remote.CallLong.
const TakeMethod rpc.Method[struct{}, storage.Backup] = "/v1/backup"

// RenewMethod has the leader replace backups that have outlived the grace, so that cleanup can free the bundles
// that only they need. Call it with remote.CallLong.
const RenewMethod rpc.Method[struct{}, struct{}] = "/v1/backup/renew"

const (
	usualPeriod = time.Hour
	retryAfter  = 10 * time.Minute // the longest pause after a failure, and also the wait before a cluster's first backup
	searchWait  = 30 * time.Second
	searchPause = 250 * time.Millisecond
)

var lastBackup = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_backup_timestamp_seconds",
	Help: "When the newest catalog backup was taken, as far as this node saw while leading."})

// Config connects a Writer to its control node.
type Config struct {
	Keys    Keys
	Cluster *remote.Client
	View    func(func(pebble.Reader) error) error
	// Check is consensus.Node.CheckCatalog.
	Check func(context.Context) error
	// GCGrace is how long backups are kept.
	GCGrace time.Duration
}

// Writer takes backups on the leader, keeps their shards whole, and deletes them when they have expired. It is safe for
// concurrent use.
type Writer struct {
	cfg    Config
	fleet  *shardio.Fleet
	store  piece.Client
	taking sync.Mutex // lets one backup be taken, or the list of backups be settled, at a time

	writing atomic.Bool // a backup's shards are being placed
	report  atomic.Pointer[Report]
	mending sync.Mutex       // lets one mending run at a time, and guards indexes
	indexes map[uint64]index // of the kept backups, as of the last mending
}

// NewWriter returns a Writer. It takes backups by itself only during Lead.
func NewWriter(cfg Config) *Writer {
	return &Writer{cfg: cfg, fleet: shardio.NewWithRoster(cfg.Cluster.RPC, cfg.Cluster.Roster), store: piece.Client{RPC: cfg.Cluster.RPC}}
}

// Register adds TakeMethod and RenewMethod.
func (w *Writer) Register(mux *http.ServeMux) {
	TakeMethod.Handle(mux, func(ctx context.Context, _ struct{}) (storage.Backup, error) {
		b, err := w.Take(ctx)
		return b, conflict(err)
	})
	RenewMethod.Handle(mux, w.renew)
}

// conflict gives an error a status that keeps the caller from sending the request again, unless the next leader can serve it.
func conflict(err error) error {
	if errors.Is(err, consensus.ErrDiffers) {
		return remote.ErrNotLeader
	} else if err != nil {
		err = rpc.Errorf(http.StatusConflict, "the backup failed: %v", err)
	}
	return err
}

// read runs f on this node's catalog.
func (w *Writer) read(f func(*catalog.View) error) error {
	return w.cfg.View(func(r pebble.Reader) error { return f(catalog.NewView(r)) })
}

// local reads the list of backups from this node's catalog, and also the hosts if any backup is kept.
func (w *Writer) local() (state storage.Backups, hosts []storage.Node, err error) {
	err = w.read(func(v *catalog.View) (err error) {
		state = storage.ReadBackups(v)
		if len(state.Kept) > 0 {
			hosts, err = storage.ListNodes{}.Run(v)
		}
		return err
	})
	return state, slices.DeleteFunc(hosts, func(n storage.Node) bool { return n.Role != storage.Host }), err
}

// Lead takes backups and looks after them until ctx ends.
func (w *Writer) Lead(ctx context.Context) {
	var tending sync.WaitGroup
	defer w.report.Store(nil)
	defer tending.Wait()
	tending.Go(func() { w.tend(ctx) })
	tending.Go(func() { w.noteSwaps(ctx) })
	tending.Go(func() { w.redoLostSwaps(ctx) })
	if w.period() >= time.Minute { // with a grace of only minutes, backups would expire as soon as they were taken
		tending.Go(func() { w.replaceLost(ctx) })
		w.takeOnSchedule(ctx)
	}
}

// Take writes a backup that has everything committed before the call. Just after the control nodes have started, it
// first waits up to searchWait until the hosts have said which backups they have.
func (w *Writer) Take(ctx context.Context) (b storage.Backup, err error) {
	giveUpAt := time.Now().Add(searchWait)
	for range clock.Tries(ctx, clock.Forever, clock.Steady(searchPause)) {
		if b, err = w.settleAndTake(ctx); !errors.Is(err, errUnsearched) || time.Now().After(giveUpAt) {
			break
		}
	}
	return b, err
}

func (w *Writer) settleAndTake(ctx context.Context) (storage.Backup, error) {
	w.taking.Lock()
	defer w.taking.Unlock()
	if _, err := w.settle(ctx); err != nil {
		return storage.Backup{}, err
	}
	return w.take(ctx)
}

// take is Take for a caller that has locked w.taking and has run settle.
func (w *Writer) take(ctx context.Context) (storage.Backup, error) {
	w.writing.Store(true)
	defer w.writing.Store(false)
	state, err := remote.Do(ctx, w.cfg.Cluster, storage.BeginBackup{KeepFor: w.cfg.GCGrace})
	if catalog.CodeOf(err) == storage.AttemptClosed { // a gap has been left since settle looked
		return storage.Backup{}, errUnsearched
	} else if err != nil {
		return storage.Backup{}, err
	}
	defer w.prune(ctx)
	x := index{Backup: storage.Backup{ID: state.Latest, Time: clock.Now().UTC().Truncate(time.Second)}}
	err = w.cfg.View(func(r pebble.Reader) error {
		v := catalog.NewView(r)
		if storage.ReadBackups(v).Latest != x.ID {
			return consensus.ErrNotLeader
		}
		x.LastID, x.EarlierIDs, x.LastCommand = v.Meta().LastID, v.Meta().EarlierIDs, v.Meta().LastCommand
		return w.writeSegments(ctx, r, &x)
	})
	if err == nil { // a backup with no index is never restored
		err = w.cfg.Check(ctx)
	}
	if err != nil {
		return x.Backup, err
	}
	var up []storage.Node
	x.Hosts, up = w.hosts()
	if n := w.spread(ctx, x, up); n < storage.Shards {
		return x.Backup, fmt.Errorf("only %d hosts took the index, and it needs %d", n, storage.Shards)
	}
	if _, err = remote.Do(ctx, w.cfg.Cluster, storage.FinishBackup{Backup: x.Backup, KeepFor: w.cfg.GCGrace}); err == nil {
		slog.Info("catalog backed up", "id", x.ID, "bytes", x.Bytes, "took", clock.Now().Sub(x.Time))
		lastBackup.Set(float64(x.Time.Unix()))
	}
	return x.Backup, err
}

// hosts lists all hosts, and those that answer.
func (w *Writer) hosts() (all, up []storage.Node) {
	for _, m := range w.cfg.Cluster.Roster().WithRole(storage.Host) {
		all = append(all, m.Node)
		if m.Up {
			up = append(up, m.Node)
		}
	}
	return all, up
}

// spread gives hosts the index, so that a restore can start from any, and returns how many took it.
func (w *Writer) spread(ctx context.Context, x index, hosts []storage.Node) int {
	sealed := x.seal(w.cfg.Keys)
	return successes(onEach(ctx, hosts, func(ctx context.Context, host storage.Node) error {
		return w.put(ctx, host, indexName(x.ID), sealed)
	}))
}

// put gives a host an index or a note.
func (w *Writer) put(ctx context.Context, host storage.Node, name piece.Name, sealed []byte) error {
	return persist(ctx, func() error {
		_, err := w.store.Put(ctx, host.Peer(), piece.Put{Name: name, Len: int64(len(sealed)), Repair: true},
			func(w io.Writer) error { _, err := w.Write(sealed); return err }, func(int64) {})
		return err
	})
}
