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
	"granary/internal/parallel"
	"granary/internal/upload"
)

// topUpStall is how many of the leader's answers, a second apart, may show no progress before a base is given up.
const topUpStall = 10

// topUpRounds is how often a pack has its bases topped up while hosts keep going down.
const topUpRounds = 6

// These say whether a pack waits for its bases' missing shards.
const basesAsTheyAre, basesToppedUp = false, true

// strengthenBases has the missing shards of the patches' bases written again, and returns the bases as they then are.
func (p *packer) strengthenBases(ctx context.Context, flow upload.Flow, patches []Patch) (map[xet.Hash]storage.Bundle, error) {
	named := map[xet.Hash]bool{}
	for _, patch := range patches {
		for _, b := range patch.Bases() {
			named[b.Hash] = true
		}
	}
	hashes := slices.Collect(maps.Keys(named))
	look := func() (map[xet.Hash]storage.Bundle, error) { return lookUp(ctx, p.cluster, hashes) }
	return topUpUntilWhole(look, func(short map[uint64]storage.Bundle) ([]uint64, error) {
		if err := p.giveUpDownPieces(ctx, flow, short); err != nil {
			return nil, err
		}
		return leaderapi.AwaitTopUps(ctx, p.cluster, flow.User, slices.Sorted(maps.Keys(short)), topUpStall)
	})
}

// beginTopUps has weak bases topped up while their patches are coded. If that fails, the pack asks again.
func (p *packer) beginTopUps(ctx context.Context, flow upload.Flow, weak map[xet.Hash]storage.Bundle) {
	short := shortOfShards(weak)
	if len(short) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, leaderapi.PackWithin)
	defer cancel()
	if p.giveUpDownPieces(ctx, flow, short) == nil {
		_, _ = remote.Call(ctx, p.cluster, leaderapi.TopUpMethod, leaderapi.TopUp{User: flow.User, Gens: slices.Sorted(maps.Keys(short))})
	}
}

// giveUpDownPieces leaves the carriers either safe, or short of shards that a top-up can write. One that rests on staged copies, as
// the last step's pack often does, gets new copies from here: the leader replaces those of a stager only once that is lost.
func (p *packer) giveUpDownPieces(ctx context.Context, flow upload.Flow, short map[uint64]storage.Bundle) error {
	all := slices.Collect(maps.Values(short))
	if err := leaderapi.GiveUpDownShards(ctx, p.cluster, all); err != nil {
		return err
	}
	thin := slices.DeleteFunc(all, func(b storage.Bundle) bool { return !lacksCopies(b) })
	return parallel.For(ctx, len(thin), restagesAtOnce, func(ctx context.Context, i int) error {
		done := p.restaging.DoChan(thin[i].Ref.Hash.String(), func() (any, error) { return nil, p.restage(flow, thin[i].Ref.Hash) })
		select {
		case result := <-done:
			return result.Err
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func lacksCopies(b storage.Bundle) bool {
	return b.Standing() == storage.Understaged || b.Standing() == storage.Short && b.Health.Copies > 0
}

// restagesAtOnce bounds the memory for carriers that are being staged again.
const restagesAtOnce = 2

// restage gives a carrier three copies on stagers that are up, unless it has no more need of them.
func (p *packer) restage(flow upload.Flow, hash xet.Hash) error {
	ctx, cancel := context.WithTimeout(context.Background(), leaderapi.PackWithin)
	defer cancel()
	if err := p.restages.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.restages.Release(1)
	now, err := lookUp(ctx, p.cluster, []xet.Hash{hash})
	if err != nil || !lacksCopies(now[hash]) {
		return err
	}
	ref := now[hash].Ref
	table, err := p.bundles.Table(ctx, ref)
	if err != nil {
		return err
	}
	return p.staging.Restage(remote.InAnyOrder(ctx), flow, ref, table, func(body []byte) error {
		return p.bundles.Read(ctx, ref, table, 0, [][]byte{body}, nil)
	})
}

// topUpUntilWhole tops up the bases that lack shards, given by generation. Another host may go down meanwhile, so it looks and
// tops up again, until all are whole or the leader finds one stuck.
func topUpUntilWhole(look func() (map[xet.Hash]storage.Bundle, error),
	topUp func(short map[uint64]storage.Bundle) (stuck []uint64, _ error),
) (map[xet.Hash]storage.Bundle, error) {
	var stuck []uint64
	for round := 0; ; round++ {
		bases, err := look()
		short := shortOfShards(bases)
		if err != nil || len(short) == 0 || len(stuck) > 0 || round == topUpRounds {
			return bases, err
		}
		if stuck, err = topUp(short); err != nil {
			return nil, err
		}
	}
}

func shortOfShards(bases map[xet.Hash]storage.Bundle) map[uint64]storage.Bundle {
	short := map[uint64]storage.Bundle{}
	for _, base := range bases {
		for _, b := range base.Plain() {
			if s := b.Standing(); s >= storage.ToRead && s < storage.ToKeepSent {
				short[b.Ref.Gen] = b
			}
		}
	}
	return short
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
