package patching

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"granary/internal/client/pull/parts"
	"granary/internal/format/patch"
)

// windowLen is how many bytes of patches a pull has on their way from the hub. It fills 3 Gb/s at a round trip of 80 ms. With more,
// all the pieces of a step would share a slower link and arrive at its end, while the cores waited.
const windowLen = 32 << 20

// Density is what a process's recent pieces have shrunk to. The zero value guesses a step of reinforcement learning.
type Density struct {
	mu    sync.Mutex
	share float64
}

func (d *Density) expect(data int) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return int64(float64(data) * cmp.Or(d.share, 0.01))
}

// note gives a piece the more weight the longer it is. Two whole records nearly replace what was known.
func (d *Density) note(data, wire int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	share, weight := float64(wire)/float64(data), min(0.75*float64(data)/patch.MaxRecordLen, 1)
	d.share = cmp.Or(d.share, share)*(1-weight) + share*weight
}

// window bounds the requests that all of a pull's sets make to the hub. It expects a piece to shrink as those before it did.
type window struct {
	room    *semaphore.Weighted
	density *Density
}

func newWindow(d *Density) *window { return &window{semaphore.NewWeighted(windowLen), d} }

// fetch calls get, for pieces with so many bytes of data, once there is room.
func (w *window) fetch(ctx context.Context, data int, get func() ([]byte, error)) ([]byte, error) {
	expected := min(max(w.density.expect(data), windowLen/parts.MostPatchesAtOnce), windowLen)
	if err := w.room.Acquire(ctx, expected); err != nil {
		return nil, err
	}
	defer w.room.Release(expected)
	wire, err := get()
	if err == nil {
		w.density.note(data, len(wire))
	}
	return wire, err
}
