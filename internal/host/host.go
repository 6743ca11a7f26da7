// Package host is the role that stores encrypted shards. A host is trusted with nothing and calls nobody, so it is
// just a piece store.
package host

import (
	"context"
	"time"

	"granary/internal/piece"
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
	h.WatchDisk(ctx, checkDiskEvery)
	return nil
}

// StoredBytes is the room that shards take or have reserved, or 0 if the disk does not answer.
func (h *Host) StoredBytes() int64 {
	health, _ := h.Health()
	return health.Used
}
