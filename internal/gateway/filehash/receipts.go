package filehash

// This file keeps the receipts of bundles that `granary push` has sent as patches, until their files' manifests come.

import (
	"context"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/memory"
	"granary/internal/sha256lanes"
	"granary/internal/stager/hashrelay"
)

// receiptKey has the repository, so that nobody's false waypoints take the place of another's true ones.
type receiptKey struct {
	repo   catalog.RepoID
	bundle xet.Hash
}

// newShortcuts returns a cache in which nil says that a bundle's receipt is not worth asking for.
func newShortcuts(size int64) *memory.Cache[receiptKey, *sha256lanes.Shortcut] {
	return memory.NewCache(size, func(_ receiptKey, s *sha256lanes.Shortcut) int64 {
		if s == nil {
			return 0
		}
		return int64(s.EncodedLen() + s.Overhead())
	})
}

// TakeReceipt keeps what a stager has said of a bundle that it has stored as a patch.
func (s *Hasher) TakeReceipt(repo catalog.RepoID, ref bundle.Ref, r hashrelay.Receipt) {
	if table, err := bundle.ParseTable(ref, r.Table); err == nil { // the hub may have had the bundle already, in other frames
		s.Cache.AddTable(ref, table)
	}
	shortcut, _ := sha256lanes.ParseShortcut(r.Shortcut)
	s.shortcuts.Keep(receiptKey{repo, ref.Hash}, shortcut)
}

// CollectReceipts fetches those of a manifest's receipts that have gone to other gateways.
func (s *Hasher) CollectReceipts(ctx context.Context, repo catalog.RepoID, sent []xet.Hash, bundles map[xet.Hash]storage.Bundle) {
	mainBases := map[xet.Hash]uint64{}
	for _, hash := range sent {
		if _, known := s.shortcuts.LookUp(receiptKey{repo, hash}); !known && bundles[hash].Carriers != nil {
			mainBases[hash] = bundles[hash].MainBase()
		}
	}
	if len(mainBases) > 0 && s.Cluster.Has(catalog.PatchesHaveReceipts) {
		s.Relay.Collect(ctx, mainBases, func(hash xet.Hash, r hashrelay.Receipt) { s.TakeReceipt(repo, bundles[hash].Ref, r) })
	}
}

// HasShortcut reports whether a bundle can be hashed from its receipt.
func (s *Hasher) HasShortcut(repo catalog.RepoID, hash xet.Hash) bool {
	shortcut, _ := s.shortcuts.LookUp(receiptKey{repo, hash})
	return shortcut != nil
}

func (s *Hasher) useShortcuts(repo catalog.RepoID, legs []hashrelay.Leg) {
	hashrelay.UseShortcuts(legs, func(hash xet.Hash) *sha256lanes.Shortcut {
		shortcut, _ := s.shortcuts.LookUp(receiptKey{repo, hash})
		return shortcut
	})
}

// join sets the SHA-256 of each file whose receipts lead to what its client claims, and returns the other files.
func (s *Hasher) join(repo catalog.RepoID, all []File, progress *Progress) (left []File) {
	for _, f := range all {
		s.useShortcuts(repo, f.Legs)
		if state, ok := hashrelay.Join(hashrelay.Start, f.Legs...); !ok || state.Sum() != f.Claim {
			left = append(left, f)
			continue
		}
		f.SHA256 = f.Claim
		progress.Total.Add(f.Size)
		progress.Done.Add(f.Size)
		sumBytes.WithLabelValues("joined").Add(float64(f.Size))
	}
	return left
}
