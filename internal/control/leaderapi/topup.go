package leaderapi

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/rpc"
)

// TopUpMethod has the missing shards of some generations rebuilt ahead of other repairs. It is safe to repeat.
const TopUpMethod rpc.Method[TopUp, ToppedUp] = "/v2/keeper/top-up"

// MaxTopUp is the most generations that one TopUp may name.
const MaxTopUp = 4096

// TopUp names the generations that a user's push builds on.
type TopUp struct {
	User catalog.UserID
	Gens []uint64
	// Wait delays the answer until none is pending or one is stuck, for a second at most.
	Wait bool
}

// ToppedUp lists the generations that a commit cannot rest on yet.
type ToppedUp struct {
	Pending []uint64 // their shards are on the way
	Stuck   []uint64 // the hosts cannot make them durable now
}

// GiveUpDownShards has the catalog stop counting the bundles' shards on hosts that are down. It does so for those
// that are weak for no other reason, for which a top-up would otherwise find nothing to do.
func GiveUpDownShards(ctx context.Context, c *remote.Client, short []storage.Bundle) error {
	const perCommand = 128
	var exposed []xet.Hash
	for _, b := range short {
		if b.Standing() == storage.Exposed {
			exposed = append(exposed, b.Ref.Hash)
		}
	}
	for batch := range slices.Chunk(exposed, perCommand) {
		if _, err := remote.Do(remote.InAnyOrder(ctx), c, storage.DemandTopUps{Hashes: batch}); err != nil {
			return err
		}
	}
	return nil
}

// AwaitTopUps asks the leader to rebuild the generations' missing shards, and waits for that. It returns the generations
// that will not get their shards soon. It gives up once stall answers in a row have shown no progress.
func AwaitTopUps(ctx context.Context, c *remote.Client, user catalog.UserID, gens []uint64, stall int) (stuck []uint64, _ error) {
	for stalled := 0; len(gens) > 0 && stalled < stall; {
		left, err := remote.Call(ctx, c, TopUpMethod, TopUp{User: user, Gens: gens, Wait: true})
		if err != nil {
			return nil, err
		}
		stalled++
		if len(left.Pending) < len(gens) {
			stalled = 0
		}
		gens, stuck = left.Pending, append(stuck, left.Stuck...)
	}
	return append(stuck, gens...), nil
}
