// Package host is the role that stores encrypted shards. A host is trusted with nothing and calls nobody, so it is
// just a piece store.
package host

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"granary/internal/clock"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

// checkDiskEvery is small beside the hour after which a host is lost.
const checkDiskEvery = 30 * time.Second

// Store is a piece.Store or a piece.ObjectStore.
type Store interface {
	Register(*http.ServeMux)
	Health() (rpc.Health, error)
	Probe(context.Context) (rpc.Health, error)
	WatchDisk(ctx context.Context, every time.Duration)
	Recount() error
}

// Host serves the shards in one store. Register adds its routes.
type Host struct{ Store }

// Run watches the disk until ctx ends.
func (h *Host) Run(ctx context.Context) error {
	go h.recountWhileFull(ctx) // nothing waits for it, since it may be waiting for the disk
	h.WatchDisk(ctx, checkDiskEvery)
	return nil
}

// recountWhileFull gives back the room of shards that the disk has lost. A count reads every shard's size, so it is
// made only when the room matters, and for at most a hundredth of the time.
func (h *Host) recountWhileFull(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		if health, err := h.Health(); err == nil && shardio.IsFull(health) {
			if err := h.Recount(); err != nil {
				slog.Warn("cannot count the shards", "error", err)
			}
		}
		clock.Sleep(ctx, max(clock.Rest(began, 100, 4*time.Hour), 5*time.Second))
	}
}

// StoredBytes is the room that shards take or have reserved, or 0 if the disk does not answer.
func (h *Host) StoredBytes() int64 {
	health, _ := h.Health()
	return health.Used
}
