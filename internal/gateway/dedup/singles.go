package dedup

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
)

// RefusedSingles picks out the bundles of one chunk that the user's manifests may not name: see repos.MayUseSingles.
func (d *Finder) RefusedSingles(ctx context.Context, user catalog.UserID, refs []bundle.Ref) (map[xet.Hash]bool, error) {
	const hashesPerQuery = 4096
	var singles []xet.Hash
	for _, ref := range refs {
		if ref.TableLen == uint32(bundle.TableLen(1)) {
			singles = append(singles, ref.Hash)
		}
	}
	refused := map[xet.Hash]bool{}
	for batch := range slices.Chunk(singles, hashesPerQuery) {
		allowed, err := remote.ReadEach(ctx, d.cluster, batch, func(some []xet.Hash) catalog.Query[[]bool] {
			return repos.MayUseSingles{User: user, Hashes: some}
		})
		if err != nil {
			return nil, err
		}
		for i, ok := range allowed {
			if !ok {
				refused[batch[i]] = true
			}
		}
	}
	return refused, nil
}

// withoutRefusedSingles drops the terms that a manifest would be refused for. The user can read them, but the catalog
// searches only so many of a bundle's files for a readable one. A client that is not offered the chunk sends it.
func (d *Finder) withoutRefusedSingles(ctx context.Context, user catalog.UserID, l fileread.Layout) (fileread.Layout, error) {
	refused, err := d.RefusedSingles(ctx, user, l.Refs)
	if err != nil || len(refused) == 0 {
		return l, err
	}
	terms := slices.DeleteFunc(slices.Clone(l.Terms), func(t files.Term) bool { return refused[l.Refs[t.Bundle].Hash] })
	return fileread.Layout{Refs: l.Refs, Terms: terms}, nil
}
