package shardio

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/dev/sim/flip"
	"granary/internal/format/erasure"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// Check reads one whole shard from its host, authenticates it, and returns its fingerprints. Use Damaged to tell
// whether an error means that the shard is bad.
func (f *Fleet) Check(ctx context.Context, g storage.Generation, index int) (erasure.Fingerprints, error) {
	return f.Gather(ctx, g, index, nil)
}

// Gather is like Check. If stored is not nil and the shard is a data shard, it also copies the shard's bytes to
// their places in stored.
func (f *Fleet) Gather(ctx context.Context, g storage.Generation, index int, stored []byte) (got erasure.Fingerprints, err error) {
	err = f.fetch(ctx, g, index, func(r io.Reader) (err error) {
		got, err = erasure.NewCoder(g.Ref, g.Key).Gather(stored, r, shardOf(shardName(g, index)))
		return err
	})
	return got, err
}

// Copy reads one shard, authenticates it and places it on another host. That reads a tenth as much as rebuilding
// the shard would. If Damaged is true of the error, the shard that was read is bad.
func (f *Fleet) Copy(ctx context.Context, g storage.Generation, attempt uint64, index int) (Placement, error) {
	write, err := f.reseal(ctx, g, attempt, index)
	if err != nil {
		return Placement{}, err
	}
	return f.place(ctx, g, attempt, []int{index}, write)
}

// CopyToStager is like Copy, but gives the shard to a stager to hold.
func (f *Fleet) CopyToStager(ctx context.Context, g storage.Generation, attempt uint64, index int, to remote.Member) (Placement, error) {
	write, err := f.reseal(ctx, g, attempt, index)
	if err != nil {
		return Placement{}, err
	}
	s := &stagerWrite{fleet: f, to: to, gen: g, attempt: attempt, indexes: []int{index}, write: write}
	err = s.Run(ctx)
	return s.sent, err
}

// reseal reads and authenticates one shard, and seals it with the given attempt's key. It returns a function that
// writes the result.
func (f *Fleet) reseal(ctx context.Context, g storage.Generation, attempt uint64, index int) (func(io.Writer, int) error, error) {
	coder, shard := erasure.NewCoder(g.Ref, g.Key), bytes.NewBuffer(make([]byte, 0, erasure.ShardLen(g.Ref)))
	if err := f.fetch(ctx, g, index, func(r io.Reader) error {
		return coder.CopyShard(shard, r, shardOf(shardName(g, index)), sealingKey(g, attempt))
	}); err != nil {
		return nil, err
	}
	flip.Draw(flip.Sealed).At(flip.Sealed, shard.Bytes())
	return func(w io.Writer, _ int) error {
		return writeSealed(w, coder, shard.Bytes(), erasure.Shard{Index: index, Attempt: attempt})
	}, nil
}

// writeSealed writes a shard that lies sealed in memory, and then makes sure that it has not changed there.
func writeSealed(w io.Writer, coder *erasure.Coder, sealed []byte, shard erasure.Shard) error {
	if _, err := w.Write(sealed); err != nil {
		return err
	}
	if _, err := coder.CheckShard(bytes.NewReader(sealed), shard); err != nil {
		return erasure.ErrMemory
	}
	return nil
}

// fetch requests one whole shard, and calls read with the stream.
func (f *Fleet) fetch(ctx context.Context, g storage.Generation, index int, read func(io.Reader) error) error {
	size := erasure.ShardLen(g.Ref)
	return f.withHost(ctx, g, index, size, func(ctx context.Context, host rpc.Peer) error {
		body, err := f.client.Get(ctx, host, shardName(g, index), 0, size)
		if err != nil {
			return err
		}
		defer body.Close()
		began, counted := time.Now(), &io.LimitedReader{R: body, N: size + 1} // the extra byte lets read see a shard that is too long
		err = read(counted)
		f.gets.paces.note(host.Name, size+1-counted.N, time.Since(began).Seconds())
		if err != nil {
			return fmt.Errorf("%s: %w", host.Name, err)
		}
		bytesTotal.WithLabelValues("check").Add(float64(size))
		return nil
	})
}

// withHost calls call with the host of a shard, and a deadline that is long enough to read size bytes.
func (f *Fleet) withHost(ctx context.Context, g storage.Generation, index int, size int64, call func(context.Context, rpc.Peer) error) error {
	host, ok := hostOf(f.roster(), g, index)
	if !ok {
		return fmt.Errorf("no known host has shard %d of generation %d", index, g.Ref.Gen)
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeToRead(size))
	defer cancel()
	ctx, stop := piece.UntilSilent(ctx, cmp.Or(f.silence, longestSilence))
	defer stop()
	ctx, stopPacing := piece.UntilSlowerThan(ctx, LeastRate(size))
	defer stopPacing()
	ctx, unwatch := piece.WatchSocket(ctx)
	defer unwatch()
	err := call(ctx, host.Peer())
	if errors.Is(err, context.Canceled) {
		return fmt.Errorf("%s: %w", host.Name, cmp.Or(context.Cause(ctx), err))
	}
	return err
}

// SpotCheck reads and authenticates a shard's last block. That is usually only a few kilobytes, and a host that has
// lost the shard cannot make them up. Use Damaged to tell whether an error means that the shard is bad.
func (f *Fleet) SpotCheck(ctx context.Context, g storage.Generation, index int) error {
	return f.withHost(ctx, g, index, 0, func(ctx context.Context, host rpc.Peer) error {
		return f.readLastBlock(ctx, erasure.NewCoder(g.Ref, g.Key), host, shardName(g, index))
	})
}

func (f *Fleet) readLastBlock(ctx context.Context, coder *erasure.Coder, host rpc.Peer, name piece.Name) error {
	blocks, err := f.readBlocks(ctx, coder, host, name, coder.Stripes()-1, coder.Stripes())
	for _, b := range blocks {
		b.Free()
	}
	return err
}

// readBlocks reads and authenticates a shard's blocks of the stripes [first, end).
// It tries a few times, so that a byte flipped in transit does not get a good shard blamed.
func (f *Fleet) readBlocks(ctx context.Context, coder *erasure.Coder, host rpc.Peer, name piece.Name, first, end int) (blocks []*erasure.Block, err error) {
	off := coder.ShardOffset(first)
	size := coder.ShardOffset(end) - off
	read := func() error {
		body, err := f.client.Get(ctx, host, name, off, size)
		if err != nil {
			return err
		}
		defer body.Close()
		blocks = make([]*erasure.Block, end-first)
		for i := range blocks {
			if blocks[i], err = coder.ReadBlock(body, shardOf(name), first+i); err != nil {
				return fmt.Errorf("%s: %w", host.Name, err)
			}
		}
		return nil
	}
	for range 3 {
		if err = read(); err == nil {
			bytesTotal.WithLabelValues("check").Add(float64(size))
			return blocks, nil
		} else if errors.Is(err, piece.ErrNotFound) || ctx.Err() != nil {
			break
		}
	}
	return nil, err
}
