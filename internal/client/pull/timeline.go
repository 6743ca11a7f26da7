package pull

import (
	"context"
	"sync"
	"time"

	"granary/internal/client/pull/parts"
)

// Seconds says when each stage of a pull ended, counted from its start. A stage that was not needed has 0.
type Seconds struct {
	Listed    float64 `json:"listed"`
	Planned   float64 `json:"planned"`
	Fetched   float64 `json:"fetched"`
	Checked   float64 `json:"checked"`
	Confirmed float64 `json:"confirmed"` // a follower has asked the hub whether the commit is still wanted
	Switched  float64 `json:"switched"`
}

// timeline is the Seconds of a pull that is under way.
type timeline struct {
	Seconds
	start time.Time
	mu    sync.Mutex
}

// reach notes the time in one of the timeline's fields.
func (t *timeline) reach(stage *float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	*stage = float64(time.Since(t.start).Milliseconds()) / 1000
}

// timedFetcher notes when the last part has arrived.
type timedFetcher struct {
	parts.Fetcher
	times *timeline
}

func (f timedFetcher) Fetch(ctx context.Context, s parts.Set) (parts.Received, error) {
	if len(s.Wanted()) > 0 {
		defer f.times.reach(&f.times.Fetched)
	}
	return f.Fetcher.Fetch(ctx, s)
}
