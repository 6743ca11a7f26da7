package pushedblocks

// This file reads the blocks that notices name.

import (
	"context"
	"errors"
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/gateway/memory"
)

// ErrNotInFeed says that the feed does not have a notice's blocks.
var ErrNotInFeed = errors.New("the feed does not have this patch")

// EachEarly is Each for the blocks of a notice, all of which it visits unless it fails. They reveal nothing but the notice's base.
func (s *Store) EachEarly(ctx context.Context, n Notice, visit func(pushed.Block) error) error {
	found := map[uint32]*search{}
	s.find(n.Record.Repo, []xet.Hash{n.Record.Bundle}, 0, false, found)
	blocks, err := placeEarly(ctx, n, found[0])
	if err != nil {
		return err
	}
	if err := memory.Use(ctx, perBlock*int64(len(blocks))); err != nil {
		return err
	}
	left := len(blocks)
	err = s.read(ctx, blocks, func(b pushed.Block) error {
		left--
		return visit(b)
	})
	if err == nil && left > 0 {
		return ErrNotInFeed
	}
	return err
}

// Expect starts to read the blocks of a repository's notices, which a follower is about to ask for.
func (s *Store) Expect(repo catalog.RepoID, notices []Notice) {
	var bundles []xet.Hash
	for _, n := range notices[:min(len(notices), manySought)] {
		bundles = append(bundles, n.Record.Bundle)
	}
	found := map[uint32]*search{}
	s.find(repo, bundles, 0, true, found)
	go func() {
		for i := range bundles {
			found[uint32(i)].wasEarly.Store(true)
			blocks, _ := placeEarly(context.Background(), notices[i], found[uint32(i)])
			s.fetchAhead(byPage(blocks))
		}
	}()
}

// placeEarly checks that the record's blocks are those of the notice, since the bundle may have been pushed again with others.
func placeEarly(ctx context.Context, n Notice, found *search) (blocks []placed, _ error) {
	record, err := found.wait(ctx)
	if err != nil {
		return nil, err
	} else if record == nil || n.First < 0 || n.First+n.Count > len(record.Blocks) {
		return nil, ErrNotInFeed
	}
	rest := n.Request
	for i := n.First; i < n.First+n.Count && len(rest) > 0; i++ {
		b := placed{&record.Blocks[i], record, rest[0].Offset}
		var own patch.Request
		if own, rest = rest.Split(b.Request.Len()); !slices.Equal(pullpatch.Pairing(b.request()), patch.Plan(own)) {
			return nil, ErrNotInFeed
		}
		blocks = append(blocks, b)
	}
	if len(rest) > 0 {
		return nil, ErrNotInFeed
	}
	return blocks, nil
}
