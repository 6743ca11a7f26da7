package shardio

import (
	"bytes"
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
	"granary/internal/hedge"
	"granary/internal/piece"
	"granary/internal/pool"
)

const (
	// spareStagerAfter is the least time that Hold waits before it asks each further stager.
	spareStagerAfter = 150 * time.Millisecond
	// spareStagers is the most spares that Hold runs at once. It is enough to get past any two stalled stagers.
	spareStagers = 2
	holdWithin   = 5 * time.Second
)

// Hold codes the shards of g at indexes, and syncs all of them on each of three stagers, which hold them until
// hosts take them. See storage.HeldShard. It reads stored as PlaceFrom does. The caller should record the
// Placement even if there is an error.
//
// No spare starts until one stager has finished, since only that shows that the others are late. If they are all
// equally busy, spares would just make them busier.
func (f *Fleet) Hold(ctx context.Context, g storage.Generation, attempt uint64, stored io.ReaderAt, indexes []int) (held Placement, _ error) {
	coder, shardLen := erasure.NewCoder(g.Ref, g.Key), erasure.ShardLen(g.Ref)
	encoder, err := coder.NewEncoder(stored, indexes, sealingKey(g, attempt))
	if err != nil {
		return held, err
	}
	// Each shard goes to three stagers, so it is coded once, into memory.
	var shards [erasure.Shards][]byte
	for _, index := range indexes {
		room, release := pool.Bytes(shardLen)
		defer release()
		shards[index] = room
		if err := encoder.WriteShard(bytes.NewBuffer(room[:0]), index); err != nil {
			return held, err
		}
	}
	write := func(w io.Writer, index int) error {
		return writeSealed(w, coder, shards[index], erasure.Shard{Index: index, Attempt: attempt})
	}
	ctx, cancel := context.WithTimeout(ctx, holdWithin)
	defer cancel()
	q := hedge.NewQuorum(storage.Copies, f.holdingStagers(), func(to remote.Member) *stagerWrite {
		return &stagerWrite{fleet: f, to: to, gen: g, attempt: attempt, indexes: indexes, write: write}
	})
	askAnother := func() {
		if ctx.Err() == nil {
			q.Start(ctx)
		}
	}
	began := time.Now()
	for range storage.Copies {
		askAnother()
	}
	var late <-chan time.Time // it starts to tick when the first stager has finished
	for q.Missing() > 0 && q.InFlight() > 0 {
		select {
		case <-late:
			if q.InFlight() < q.Missing()+spareStagers {
				askAnother()
			}
		case o := <-q.Ended():
			q.Settle(o)
			held.Add(o.Transfer.sent)
			if o.Err != nil {
				err = errors.Join(err, o.Err)
				askAnother()
			} else if late == nil {
				late = time.Tick(max(time.Since(began), spareStagerAfter))
			}
		}
	}
	for _, o := range q.Stop() {
		held.Add(o.Transfer.sent)
	}
	if q.Missing() > 0 {
		return held, errors.Join(fmt.Errorf("only %d stagers hold the shards of generation %d", storage.Copies-q.Missing(), g.Ref.Gen), err)
	}
	return held, nil
}

// holdingStagers lists the stagers that can take a shard, in random order.
func (f *Fleet) holdingStagers() []remote.Member {
	stagers := slices.DeleteFunc(f.roster().WithRole(storage.Stager), func(m remote.Member) bool { return !m.Up || m.Avoided || m.Lost || m.Draining })
	rand.Shuffle(len(stagers), func(i, j int) { stagers[i], stagers[j] = stagers[j], stagers[i] })
	return stagers
}

// stagerWrite sends shards to one stager, which is to hold them.
type stagerWrite struct {
	fleet   *Fleet
	to      remote.Member
	gen     storage.Generation
	attempt uint64
	indexes []int
	write   func(w io.Writer, index int) error

	sent Placement // what Run has written, even if it failed
}

// Run implements hedge.Transfer. It sends the shards one after another, and stops at the first failure.
func (s *stagerWrite) Run(ctx context.Context) error {
	for _, index := range s.indexes {
		at := storage.Location{Node: s.to.ID, Gen: s.gen.Ref.Gen, Attempt: s.attempt, Index: uint8(index)}
		receipt, err := s.fleet.client.Put(ctx, s.to.Peer(), piece.Put{Name: piece.NameAt(at), Len: erasure.ShardLen(s.gen.Ref), Repair: true},
			func(w io.Writer) error { return s.write(w, index) }, func(int64) {})
		if err == nil && receipt.Boot != s.to.BootID {
			err = fmt.Errorf("%s: %w", s.to.Name, errOtherBoot)
		}
		if err != nil {
			s.sent.Strays = append(s.sent.Strays, at)
			return err
		}
		s.sent.Receipts = append(s.sent.Receipts, storage.Receipt{Node: s.to.ID, BootID: receipt.Boot, Index: at.Index})
	}
	return nil
}
