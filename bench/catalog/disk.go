package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"granary/internal/catalog/storage"
	"granary/internal/parallel"
)

// diskDir is the first host's folder.
func (s shape) diskDir() string { return filepath.Join(s.Dir, "host-0") }

// fillDisk gives the first host a sparse file for each of its shards, so that computing its digests takes as long as on
// a real host.
func (s shape) fillDisk(ctx context.Context) error {
	return s.eachBucket(ctx, func(bucket, from, to uint64) error {
		dir := filepath.Join(s.diskDir(), "pieces-v1", fmt.Sprintf("%012x", bucket))
		err := os.MkdirAll(dir, 0o700)
		for gen := from; gen < to && err == nil; gen++ {
			if shard, ok := shardOn(0, gen); ok && s.hasShards(gen-firstGen) {
				path := filepath.Join(dir, shard.Name.String())
				err = errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, shard.Size))
			}
		}
		return err
	})
}

const bucketBits = 16

// eachBucket calls do with the loaded generations of each bucket, several at once.
func (s shape) eachBucket(ctx context.Context, do func(bucket, from, to uint64) error) error {
	end := firstGen + s.numbers()
	return parallel.For(ctx, int(end>>bucketBits)+1, 16, func(_ context.Context, i int) error {
		b := uint64(i)
		return do(b, max(b<<bucketBits, firstGen), min((b+1)<<bucketBits, end))
	})
}

// bareRows visits the rows of the generations that --bare adds. Their numbers follow those of the repositories'
// bundles.
func (s shape) bareRows(visit func(key, value []byte) error) error {
	for i := uint64(s.Repos * bundlesPerRepo); i < s.plainNumbers(); i += uint64(s.Apart) {
		c := upload(firstGen+i, bundleHash(i))
		g := storage.Generation{Ref: c.Ref, Key: c.Key, Placed: true, Shards: make(storage.Pieces, storage.Shards)}
		for _, r := range c.Receipts {
			g.Shards[r.Index] = storage.Piece{Node: r.Node, Attempt: c.Ref.Gen, NodeStarts: 1}
		}
		if err := visit(storage.RowOfGeneration(g)); err != nil {
			return err
		}
	}
	return nil
}
