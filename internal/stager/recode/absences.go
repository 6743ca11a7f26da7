package recode

// A step cannot be saved while one of its carriers counts a host that is down. So between steps, the stager that stored a bundle's
// last patch has its carriers topped up. If that is lost or late, the next step does it.

import (
	"context"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/upload"
)

const (
	// absentFor is how long a host is down before it is taken for more than a restart.
	absentFor = 2 * time.Second
	// stepExpectedFor is how long after a step its carriers are topped up. Later, most hosts would be back before the next.
	stepExpectedFor = 10 * time.Minute
)

// absences has the time from which each host has been down, which is zero once that has been dealt with.
type absences map[catalog.NodeID]time.Time

func (a absences) note(roster *remote.Roster, now time.Time) {
	for _, m := range roster.Members {
		_, isKnown := a[m.ID]
		if m.Role != storage.Host || m.Up {
			delete(a, m.ID)
		} else if !isKnown {
			a[m.ID] = now
		}
	}
}

// takeDue reports whether a host has newly been absent for long.
func (a absences) takeDue(now time.Time) (isDue bool) {
	for id, since := range a {
		if !since.IsZero() && now.Sub(since) >= absentFor {
			a[id], isDue = time.Time{}, true
		}
	}
	return isDue
}

// topUp begins the top-ups that the next versions of this stager's patches would need.
func (h *holdings) topUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, fillWithin)
	defer cancel()
	byFlow := map[upload.Flow][]xet.Hash{}
	for _, b := range h.live.Values() {
		if b.Maker == h.coder.cluster.Self().ID && time.Since(b.made) < stepExpectedFor {
			byFlow[b.Flow] = append(byFlow[b.Flow], b.Hash)
		}
	}
	for flow, hashes := range byFlow {
		if bundles, err := lookUp(ctx, h.coder.cluster, hashes); err == nil {
			h.coder.packer.beginTopUps(ctx, flow, bundles)
		}
	}
}
