package stager

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/erasure"
	"granary/internal/parallel"
	"granary/internal/piece"
)

// hold syncs each missing shard on three stagers and records it, so that a push need not wait for a host.
// It is an experiment: the catalog lists only the first of the three, so it keeps no promise.
func (s *Stager) hold(ctx context.Context, g storage.Generation, stored []byte, indexes []int) (spare []storage.Location, _ error) {
	stagers := slices.DeleteFunc(s.Cluster.Roster().WithRole(storage.Stager), func(m remote.Member) bool { return !m.Up })
	if len(stagers) < max(storage.Copies, len(indexes)) {
		return nil, errors.New("too few stagers")
	}
	rand.Shuffle(len(stagers), func(i, j int) { stagers[i], stagers[j] = stagers[j], stagers[i] })
	opened, err := remote.Do(ctx, s.Cluster, storage.OpenAttempts{Owner: s.Cluster.Self().ID, Gens: []uint64{g.Ref.Gen}})
	if err != nil || len(opened) == 0 {
		return nil, err
	}
	o := storage.Outcome{Attempt: opened[0].Attempt, Gen: g.Ref.Gen}
	encoder, err := erasure.NewCoder(g.Ref, g.Key).NewEncoder(stored, indexes, o.Attempt)
	if err != nil {
		return nil, err
	}
	for n, index := range indexes {
		var shard bytes.Buffer
		shard.Grow(int(erasure.ShardLen(g.Ref)))
		if err := encoder.WriteShard(&shard, index); err != nil {
			return spare, err
		}
		put := piece.Put{Name: piece.Name{Gen: o.Gen, Attempt: o.Attempt, Index: uint8(index)}, Len: int64(shard.Len()), Repair: true}
		holder := func(i int) remote.Member { return stagers[(n+i)%len(stagers)] }
		spare = append(spare, put.Name.On(holder(1).ID), put.Name.On(holder(2).ID))
		if err := parallel.For(ctx, storage.Copies, storage.Copies, func(ctx context.Context, i int) error {
			_, err := s.stores.Put(ctx, holder(i).Peer(), put, func(w io.Writer) error { _, err := w.Write(shard.Bytes()); return err }, func(int64) {})
			return err
		}); err != nil {
			return spare, err
		}
		o.Receipts = append(o.Receipts, storage.Receipt{Node: holder(0).ID, BootID: holder(0).BootID, Index: uint8(index)})
	}
	_, err = remote.Do(ctx, s.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{o}})
	return spare, err
}
