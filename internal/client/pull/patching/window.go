package patching

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"granary/internal/client/pull/parts"
)

// windowLen is how many bytes of patches a pull has on their way from the hub. It fills 3 Gb/s at a round trip of 80 ms. With more,
// all the pieces of a step would share a slower link and arrive at its end, while the cores waited.
const windowLen = 32 << 20

// window bounds the requests that all of a pull's sets make to the hub. It expects a piece to shrink as those before it did.
type window struct {
	room *semaphore.Weighted

	mu         sync.Mutex
	data, wire int64
}

func newWindow() *window {
	const firstData, firstWire = 100, 1 // as a step of reinforcement learning
	return &window{room: semaphore.NewWeighted(windowLen), data: firstData, wire: firstWire}
}

// fetch calls get, for pieces with so many bytes of data, once there is room.
func (w *window) fetch(ctx context.Context, data int, get func() ([]byte, error)) ([]byte, error) {
	w.mu.Lock()
	expected := int64(float64(data) * float64(w.wire) / float64(w.data))
	w.mu.Unlock()
	expected = min(max(expected, windowLen/parts.MostPatchesAtOnce), windowLen)
	if err := w.room.Acquire(ctx, expected); err != nil {
		return nil, err
	}
	defer w.room.Release(expected)
	wire, err := get()
	if err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.data, w.wire = w.data+int64(data), w.wire+int64(len(wire))
	}
	return wire, err
}
