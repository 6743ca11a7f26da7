package dedup

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
)

// WillReuse tells the leader that a user's upload is building on these bundles. The leader starts to
// rebuild any shards that they lack, and repairs them ahead of others from then on. A failure is
// ignored, since it only makes a push wait a little longer.
func (d *Finder) WillReuse(ctx context.Context, user catalog.UserID, refs []bundle.Ref) {
	gens := make([]uint64, len(refs))
	for i, ref := range refs {
		gens[i] = ref.Gen
	}
	slices.Sort(gens)
	for batch := range slices.Chunk(slices.Compact(gens), leaderapi.MaxTopUp) {
		if _, err := remote.Call(ctx, d.cluster, leaderapi.TopUpMethod, leaderapi.TopUp{User: user, Gens: batch}); err != nil {
			return
		}
	}
}
