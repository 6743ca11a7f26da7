package repair

// This file rebuilds a patched bundle whose carriers are lost, from the chunks that are found of them.

import (
	"context"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
)

// patchOf returns the chunks that a bundle's patch can still rebuild. It returns nil if the bundle is plain, or its index is lost.
func (s *salvage) patchOf(ctx context.Context, hash xet.Hash) *source {
	var g storage.Generation
	if s.tenure.Read(func(v *catalog.View) { g = storage.CurrentGeneration(v, hash) }) != nil || g.Patch == nil {
		return nil
	}
	carriers := &standIns{bundles: map[xet.Hash]*standIn{}, find: func(hash xet.Hash) *remains { return s.copiesOf(ctx, hash) }, ctx: ctx}
	x, err := pack.Open(carriers, g.Ref, g.Patch.Pack().Hash, pack.Place(g.Patch.Place))
	if err != nil {
		return nil
	}
	x = x.WithPlain(carriers.betterFound(x))
	return newSource(x.Table, carriers.rebuildable(x), 1, func(_ context.Context, from, to int, dst []byte) error {
		needs, err := x.Needs(carriers, from, to)
		if err != nil {
			return err
		}
		for _, need := range needs {
			if err := carriers.load(need.Hash, need.Chunks); err != nil {
				return err
			}
		}
		return x.Rebuild(carriers, from, to, dst)
	})
}

// standIns is a pack.Source of bundles that have only the chunks which were found. It serves one step of a salvage.
type standIns struct {
	ctx     context.Context
	find    func(xet.Hash) *remains
	bundles map[xet.Hash]*standIn
}

// standIn looks like a bundle from which compaction has dropped the chunks that were not found.
type standIn struct {
	*remains
	table  bundle.Table
	loaded bundle.ChunkSet
	frames map[int][]byte
}

func (s *standIns) get(hash xet.Hash) *standIn {
	if s.bundles[hash] == nil {
		r := s.find(hash)
		s.bundles[hash] = &standIn{remains: r, table: r.layOut(), frames: map[int][]byte{}}
	}
	return s.bundles[hash]
}

// betterFound lists the intermediates, at any depth, of which as much is found as their own patches give.
func (s *standIns) betterFound(x *pack.Index) (found []xet.Hash) {
	intermediates, _ := x.Intermediates(s) // one whose index is lost gives nothing
	for _, base := range x.Bases {
		inner, isIntermediate := intermediates[base.Hash]
		if inner != nil {
			below := s.betterFound(inner)
			if base.Chunks.Minus(s.rebuildable(inner.WithPlain(below))).Len() < base.Chunks.Minus(s.get(base.Hash).chunks).Len() {
				found = append(found, below...)
				continue
			}
		}
		if isIntermediate {
			found = append(found, base.Hash)
		}
	}
	return found
}

// rebuildable lists the chunks of those blocks of a patch for which nothing is lacking.
func (s *standIns) rebuildable(x *pack.Index) (chunks bundle.ChunkSet) {
	for _, base := range x.Bases {
		b := s.get(base.Hash)
		b.alignWith(x, base)
		b.table = b.layOut()
	}
	for at := 0; at < x.Table.Chunks(); {
		first, end := x.Widen(at, at+1)
		if _, err := x.Needs(s, first, end); err == nil {
			chunks.Add(first, end)
		}
		at = end
	}
	return chunks
}

// load reads those of the chunks that are not in memory yet.
func (s *standIns) load(hash xet.Hash, chunks bundle.ChunkSet) error {
	b := s.get(hash)
	chunks = chunks.Minus(b.loaded)
	if len(chunks) == 0 {
		return nil
	}
	frames, err := b.read(s.ctx, chunks)
	if err != nil {
		return err
	}
	for i, frame := range frames {
		if frame != nil {
			b.frames[i] = frame
			b.loaded.Add(i, i+1)
		}
	}
	return nil
}

// Table implements pack.Source.
func (s *standIns) Table(hash xet.Hash) (bundle.Table, error) { return s.get(hash).table, nil }

// Frames implements pack.Source.
func (s *standIns) Frames(hash xet.Hash, from, to int) ([]byte, error) {
	err := s.load(hash, bundle.Chunks(from, to))
	return s.get(hash).frames[from], err
}

// Index implements pack.Source.
func (*standIns) Index(xet.Hash) (*pack.Index, error) { return nil, nil }

// ExpectFrames implements pack.Source. The chunks have been loaded by then.
func (*standIns) ExpectFrames([]pack.Base) {}

// LoadTables implements pack.Source. Each table is made when it is first asked for.
func (*standIns) LoadTables([]xet.Hash) error { return nil }
