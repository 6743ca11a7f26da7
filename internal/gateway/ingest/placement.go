package ingest

import (
	"context"
	"slices"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/xet"
	"granary/internal/gateway/dedup"
)

// placementShare is the part of an upload's own time that it may go on waiting for the hosts.
const placementShare = 0.02

// leastPlacementWait is too short for a bundle to be coded, sent and recorded, so a shorter wait would be for nothing.
const leastPlacementWait = 150 * time.Millisecond

// AwaitPlacement waits for the new bundles of an added manifest to reach the hosts. Staging keeps them safe
// either way, so the wait is too short to feel. It ends PlacementWait after the manifest arrived, which
// counts the SHA-256 check as waiting, or sooner if it would add more than its share to the upload's time.
func (s *Store) AwaitPlacement(ctx context.Context, manifest []xet.File, uploadBegan, manifestArrived time.Time) {
	const pollEvery = 25 * time.Millisecond
	began := time.Now()
	defer func() { stageSeconds.WithLabelValues("placement").Observe(time.Since(began).Seconds()) }()
	wait := min(s.placementWait-began.Sub(manifestArrived), time.Duration(placementShare*float64(began.Sub(uploadBegan))))
	if wait < leastPlacementWait {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for hashes := newBundles(manifest); len(hashes) > 0 && ctx.Err() == nil; {
		batch := hashes[:min(len(hashes), dedup.SumsPerQuery)]
		found, err := remote.Peek(ctx, s.cluster, storage.GetBundles{Hashes: batch})
		if err == nil && !slices.ContainsFunc(found, func(b storage.Bundle) bool { return !b.Placed }) {
			hashes = hashes[len(batch):]
		} else {
			clock.Sleep(ctx, pollEvery)
		}
	}
}

// newBundles lists the bundles that were sent with a manifest, once each.
func newBundles(manifest []xet.File) (hashes []xet.Hash) {
	seen := map[xet.Hash]bool{}
	for _, f := range manifest {
		for _, t := range f.Terms {
			if t.Listed && !seen[t.Bundle] {
				seen[t.Bundle], hashes = true, append(hashes, t.Bundle)
			}
		}
	}
	return hashes
}
