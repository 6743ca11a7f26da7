// Package host is the role that stores encrypted shards. A host is trusted with nothing and calls nobody, so it is
// just a piece store.
package host

import (
	"context"
	"log/slog"
	"time"

	"granary/internal/clock"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// checkDiskEvery is small beside the hour after which a host is lost.
const checkDiskEvery = 30 * time.Second

// Host serves the shards in one folder. Register adds its routes.
type Host struct{ *piece.Store }

// New opens the host's folder. A capacity of 0 means the whole disk.
func New(folder piece.Folder, capacity int64) (*Host, error) {
	s, err := piece.OpenFolder(folder, capacity)
	if err != nil {
		return nil, err
	}
	return &Host{s}, nil
}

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
