package push

import (
	"context"
	"sync"
	"time"

	"granary/internal/client/xetupload"
	"granary/internal/format/xet"
)

// timeline notes when each stage of a push was last reached, in seconds from its start.
type timeline struct {
	start   time.Time
	mu      sync.Mutex
	seconds map[string]float64
	first   sync.Once
}

func newTimeline() *timeline { return &timeline{start: time.Now(), seconds: map[string]float64{}} }

func (t *timeline) reach(stage string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.seconds[stage] = float64(time.Since(t.start).Milliseconds()) / 1000
}

// sending is called as a bundle leaves, and its result once the hub has answered.
func (t *timeline) sending() (answered func()) {
	t.first.Do(func() { t.reach("first_sent") })
	t.reach("last_sent")
	return func() { t.reach("stored") }
}

// timedHub is a hub whose requests are noted in a timeline.
type timedHub struct {
	xetupload.OwnHub
	*timeline
}

func (h timedHub) SendBundle(ctx context.Context, bundle xet.Hash, body [][]byte) error {
	defer h.sending()()
	return h.OwnHub.SendBundle(ctx, bundle, body)
}

func (h timedHub) SendPatched(ctx context.Context, bundle xet.Hash, body [][]byte) (bool, error) {
	defer h.sending()()
	return h.OwnHub.SendPatched(ctx, bundle, body)
}
