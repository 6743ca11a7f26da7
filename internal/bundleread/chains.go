package bundleread

// Each index of a chain names the next. Opening them in turn would take two round trips for each, so this file fetches them side by side.

import (
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
)

// openChain opens the indexes below x, which is g's, if there are several levels of them. Whoever needs one that fails meets the error again.
func (s *Source) openChain(g storage.Generation, x *pack.Index) {
	if x.Depth() <= 2 || x.IsOpen() {
		return
	}
	// The catalog knows only where each patch ends. Its index is about as long as the bundle's own.
	indexLen := int(g.Patch.Place.End-g.Patch.Place.Index) + 1
	var hashes []xet.Hash
	var indexes []pack.Base
	for _, c := range g.Patch.Bases() {
		hashes = append(hashes, c.Hash)
		for from, to := range c.Chunks.Runs() {
			if c.Pack {
				indexes = append(indexes, pack.Base{Hash: c.Hash, Chunks: bundle.Chunks(max(from, to-indexLen), to)})
			}
		}
	}
	own := s.Fork()
	defer own.Close()
	if own.LoadTables(hashes) == nil && own.Load(indexes) == nil {
		intermediatesOf(own, x)
	}
}

// intermediatesOf lists those at every depth, as far down as their indexes can be read.
func intermediatesOf(src *Source, x *pack.Index) (hashes []xet.Hash) {
	opened, _ := x.Intermediates(src)
	for hash, inner := range opened {
		hashes = append(hashes, hash)
		if inner != nil {
			hashes = append(hashes, intermediatesOf(src, inner)...)
		}
	}
	return hashes
}
