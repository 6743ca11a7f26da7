package recode

import (
	"context"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
)

// topUpStall is how many of the leader's answers, a second apart, may show no progress before a base is given up.
const topUpStall = 10

// These say whether a pack waits for its bases' missing shards.
const basesAsTheyAre, basesToppedUp = false, true

// strengthenBases has the missing shards of the patches' bases written again, and returns the bases as they then are.
func (p *Packer) strengthenBases(ctx context.Context, user catalog.UserID, patches []Patch, topUp bool) (map[xet.Hash]storage.Bundle, error) {
	named := map[xet.Hash]bool{}
	for _, patch := range patches {
		for _, b := range patch.Bases() {
			named[b.Hash] = true
		}
	}
	hashes := slices.Collect(maps.Keys(named))
	bases, err := lookUp(ctx, p.cluster, hashes)
	var short []storage.Bundle
	var gens []uint64
	for _, base := range bases {
		for _, b := range base.Plain() {
			if s := b.Standing(); s >= storage.ToRead && s < storage.ToKeepSent && !slices.Contains(gens, b.Ref.Gen) {
				short, gens = append(short, b), append(gens, b.Ref.Gen)
			}
		}
	}
	if len(short) == 0 || !topUp {
		return bases, err
	}
	if err := leaderapi.GiveUpDownShards(ctx, p.cluster, short); err != nil {
		return nil, err
	}
	if _, err := leaderapi.AwaitTopUps(ctx, p.cluster, user, gens, topUpStall); err != nil {
		return nil, err
	}
	return lookUp(ctx, p.cluster, hashes)
}

func lookUp(ctx context.Context, c *remote.Client, hashes []xet.Hash) (map[xet.Hash]storage.Bundle, error) {
	found, err := remote.ReadEach(ctx, c, hashes, func(some []xet.Hash) catalog.Query[[]storage.Bundle] {
		return storage.GetBundles{Hashes: some}
	})
	if err != nil {
		return nil, err
	}
	bundles := make(map[xet.Hash]storage.Bundle, len(found))
	for i, b := range found {
		bundles[hashes[i]] = b
	}
	return bundles, nil
}
