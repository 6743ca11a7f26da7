package shardio

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/erasure"
	"granary/internal/piece"
)

const (
	// spareStagerAfter is the least that a hold waits before it asks each further stager.
	spareStagerAfter = 150 * time.Millisecond
	// spareStagers is enough to get past any two that are stalled.
	spareStagers = 2
	holdWithin   = 5 * time.Second
)

// Hold codes the shards of g at indexes, and syncs all of them on each of three stagers. See storage.HeldShard.
// stored is the body and then the table. The caller should record the Placement even if there is an error.
//
// A stager is late only by comparison with the first that finished. When all are busy, spares would make them busier.
func (f *Fleet) Hold(ctx context.Context, g storage.Generation, attempt uint64, stored []byte, indexes []int) (held Placement, _ error) {
	encoder, err := erasure.NewCoder(g.Ref, g.Key).NewEncoder(stored, indexes, f.keyOf(attempt))
	if err != nil {
		return held, err
	}
	ctx, cancel := context.WithTimeout(ctx, holdWithin)
	defer cancel()
	type outcome struct {
		Placement
		err error
	}
	untried, outcomes, running, whole := f.holdingStagers(), make(chan outcome), 0, 0
	ask := func() {
		if len(untried) == 0 || ctx.Err() != nil {
			return
		}
		to := untried[0]
		untried, running = untried[1:], running+1
		go func() {
			sent, err := f.sendToStager(ctx, to, g, attempt, encoder.WriteShard, indexes)
			outcomes <- outcome{sent, err}
		}()
	}
	began := time.Now()
	for range storage.Copies {
		ask()
	}
	for late := (<-chan time.Time)(nil); running > 0; {
		select {
		case <-late:
			if whole+running < storage.Copies+spareStagers {
				ask()
			}
		case o := <-outcomes:
			held.Receipts, held.Strays, running = append(held.Receipts, o.Receipts...), append(held.Strays, o.Strays...), running-1
			if o.err != nil {
				err = errors.Join(err, o.err)
				ask()
			} else if whole++; whole == 1 {
				late = time.Tick(max(time.Since(began), spareStagerAfter))
			} else if whole == storage.Copies {
				cancel()
			}
		}
	}
	if whole < storage.Copies {
		return held, errors.Join(fmt.Errorf("only %d stagers hold the shards of generation %d", whole, g.Ref.Gen), err)
	}
	return held, nil
}

// holdingStagers lists the stagers that can take a shard, in random order.
func (f *Fleet) holdingStagers() []remote.Member {
	stagers := slices.DeleteFunc(f.roster().WithRole(storage.Stager), func(m remote.Member) bool { return !m.Up || m.Lost || m.Draining })
	rand.Shuffle(len(stagers), func(i, j int) { stagers[i], stagers[j] = stagers[j], stagers[i] })
	return stagers
}

func (f *Fleet) sendToStager(ctx context.Context, to remote.Member, g storage.Generation, attempt uint64, write func(io.Writer, int) error, indexes []int) (sent Placement, _ error) {
	for _, index := range indexes {
		at := storage.Location{Node: to.ID, Gen: g.Ref.Gen, Attempt: attempt, Index: uint8(index)}
		receipt, err := f.client.Put(ctx, to.Peer(), piece.Put{Name: piece.NameAt(at), Len: erasure.ShardLen(g.Ref), Repair: true},
			func(w io.Writer) error { return write(w, index) }, func(int64) {})
		if err == nil && receipt.Boot != to.BootID {
			err = fmt.Errorf("%s: %w", to.Name, errOtherBoot)
		}
		if err != nil {
			sent.Strays = append(sent.Strays, at)
			return sent, err
		}
		sent.Receipts = append(sent.Receipts, storage.Receipt{Node: to.ID, BootID: receipt.Boot, Index: at.Index})
	}
	return sent, nil
}
