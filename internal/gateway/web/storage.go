package web

import (
	"fmt"

	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// storageLine describes those of a file's bundles that are in one condition.
type storageLine struct{ Badge, Class, Text string }

// The conditions of a bundle, the worst first.
const (
	lost = iota
	unreadable
	exposed
	degraded
	uncounted // degraded, but the leader has not said how many shards are within reach
	staged
	placed
	conditions
)

func conditionOf(b leaderapi.BundleInfo) int {
	switch {
	case b.State == "lost":
		return lost
	case b.State == "placed":
		return placed
	case b.Reach == nil && b.State == "degraded":
		return uncounted
	case b.Reach == nil:
		return staged
	case !storage.Health(*b.Reach).Readable():
		return unreadable
	case b.State == "degraded":
		return degraded
	case !storage.Health(*b.Reach).Durable():
		return exposed
	}
	return staged
}

// describeStorage says how a file's bundles are, the worst first, and whether all can be read now.
func describeStorage(bundles []leaderapi.BundleInfo) (lines []storageLine, readable bool) {
	var counts [conditions]int
	fewest := storage.Shards // the fewest shards that a degraded bundle has within reach
	var patched, whole, stored int64
	for _, b := range bundles {
		if b.Patch != nil {
			patched, whole, stored = patched+1, whole+b.Size, stored+b.Patch.Size
		}
		condition := conditionOf(b)
		counts[condition]++
		if condition == degraded {
			fewest = min(fewest, storage.Health(*b.Reach).AllShards())
		}
	}
	for condition, line := range [conditions]storageLine{
		lost: {"lost", "bad", "which cannot be rebuilt unless hosts return"},
		unreadable: {"unreadable", "bad", fmt.Sprintf("which cannot be read until nodes return: no staged copy and fewer than %d shards are within reach",
			storage.ShardsNeeded)},
		exposed: {"exposed", "bad", fmt.Sprintf("in staging with fewer than %d copies within reach", storage.Copies)},
		degraded: {"degraded", "warn", fmt.Sprintf("of which the weakest has %d of its %d shards within reach, and can lose %d more",
			fewest, storage.Shards, fewest-storage.ShardsNeeded)},
		uncounted: {"degraded", "warn", "short of one or more shards"},
		staged:    {"staged", "", "in staging on their way to the hosts"},
		placed:    {"placed", "good", fmt.Sprintf("each on %d hosts", storage.Shards)},
	} {
		if counts[condition] > 0 {
			line.Text = fmt.Sprintf("%d of %d bundles, %s", counts[condition], len(bundles), line.Text)
			lines = append(lines, line)
		}
	}
	if patched > 0 {
		lines = append(lines, storageLine{"patched", "", fmt.Sprintf("%d of %d bundles, stored as their differences from another version, in %.1f%% of their size. "+
			"That includes any other files in those bundles",
			patched, len(bundles), 100*float64(stored)/float64(whole))})
	}
	return lines, counts[lost]+counts[unreadable] == 0
}
