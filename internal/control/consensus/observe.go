package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	leading        = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_raft_leading", Help: "1 while this node leads."})
	appliedIndex   = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_raft_applied_index", Help: "The last log entry applied."})
	tenures        = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_raft_elections_won_total", Help: "Times this node became leader."})
	damagedStores  = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_raft_damaged_total", Help: "Times this node found its files damaged and started empty."})
	replicasDiffer = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_raft_replicas_differ", Help: "Control nodes whose state differed from the others' when this node last compared them."})
	snapshotBytes  = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_raft_snapshot_sent_bytes_total", Help: "Bytes of catalog sent to nodes that were too far behind."})
	syncSeconds    = promauto.NewHistogram(prometheus.HistogramOpts{Name: "granary_raft_sync_seconds", Help: "Time to sync the log.", Buckets: latencies})
	applySeconds   = promauto.NewHistogram(prometheus.HistogramOpts{Name: "granary_raft_apply_seconds", Help: "Time to run one catalog command.", Buckets: latencies})

	latencies = prometheus.ExponentialBuckets(0.0001, 4, 9)
)

// raftLogger passes on the library's warnings. Its narration of each election is left out.
type raftLogger struct{}

func (raftLogger) Debug(...any)                {}
func (raftLogger) Debugf(string, ...any)       {}
func (raftLogger) Info(...any)                 {}
func (raftLogger) Infof(string, ...any)        {}
func (raftLogger) Warning(v ...any)            { slog.Warn("raft: " + fmt.Sprint(v...)) }
func (raftLogger) Warningf(f string, v ...any) { slog.Warn("raft: " + fmt.Sprintf(f, v...)) }
func (raftLogger) Error(v ...any)              { slog.Error("raft: " + fmt.Sprint(v...)) }
func (raftLogger) Errorf(f string, v ...any)   { slog.Error("raft: " + fmt.Sprintf(f, v...)) }
func (raftLogger) Fatal(v ...any)              { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }
func (raftLogger) Panic(v ...any)              { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }

type pebbleLogger struct{ raftLogger }

func (pebbleLogger) Errorf(f string, v ...any) { slog.Error("pebble: " + fmt.Sprintf(f, v...)) }

// Fatalf must not return. A disk that fails a write is no bug, so that ends the process with its reason and no panic.
func (l pebbleLogger) Fatalf(f string, v ...any) {
	for _, arg := range v {
		if err, ok := arg.(error); ok && errors.As(err, new(syscall.Errno)) {
			slog.Error("the catalog cannot be written; exiting", "err", fmt.Sprintf(f, v...))
			os.Exit(1)
		}
	}
	l.raftLogger.Fatalf(f, v...)
}
