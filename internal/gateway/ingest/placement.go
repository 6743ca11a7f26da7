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
	"granary/internal/upload"
)

// placementShare limits the wait for the hosts to this fraction of the time that the upload has taken.
const placementShare = 0.02

// leastPlacementWait is the shortest wait that is worth starting. No bundle can be coded, sent and recorded in less.
const leastPlacementWait = 150 * time.Millisecond

// AwaitPlacement waits briefly for the new bundles of an added manifest to reach the hosts. They are safe in
// staging either way, so the wait is kept too short to notice. It ends Config.PlacementWait after the manifest
// arrived, so time spent on the SHA-256 check counts towards it. It also takes no more than placementShare of the
// upload's time. A step that came as patches does not wait, since servers are waiting for it.
func (s *Store) AwaitPlacement(ctx context.Context, to upload.Target, manifest []xet.File, uploadBegan, manifestArrived time.Time) {
	const pollEvery = 25 * time.Millisecond
	began := time.Now()
	defer func() { stageSeconds.WithLabelValues("placement").Observe(time.Since(began).Seconds()) }()
	wait := min(s.placementWait-began.Sub(manifestArrived), time.Duration(placementShare*float64(began.Sub(uploadBegan))))
	if wait < leastPlacementWait || s.isAllPatches(to, manifest...) {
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
