package repair

// This file finds what is left of a bundle.

import (
	"context"
	"errors"
	"maps"
	"slices"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/parallel"
)

// runsAtOnce is how many runs of one generation's chunks are read at a time.
const runsAtOnce = 8

var errNotLeft = errors.New("some of the chunks are nowhere to be found")

// source has some chunks of one generation.
type source struct {
	table  bundle.Table
	chunks bundle.ChunkSet
	// body returns the generation's body, in which at least the given chunks are filled in.
	body func(context.Context, bundle.ChunkSet) ([]byte, error)
}

// foundChunk is a source's chunk with that number.
type foundChunk struct {
	in     *source
	number int
}

func (c foundChunk) entry() bundle.Entry { return c.in.table.Entry(c.number) }

// remains says where the chunks of one bundle can be had.
type remains struct {
	found  map[int]foundChunk // by their numbers in that bundle
	chunks bundle.ChunkSet    // those numbers
	sizes  []files.Term       // the runs of chunks, found or not, whose decoded size is known
}

func (r *remains) has(chunks bundle.ChunkSet) bool { return len(chunks.Minus(r.chunks)) == 0 }

// take notes that the n chunks from the given one on are those of a source from its chunk first on.
func (r *remains) take(from, n int, in *source, first int) {
	for k := range min(n, in.table.Chunks()-first) {
		i, c := from+k, foundChunk{in, first + k}
		if r.chunks.Has(i) {
			continue
		}
		r.sizes = append(r.sizes, files.Term{Start: uint32(i), End: uint32(i + 1), Size: uint32(c.entry().Len)})
		if in.chunks.Has(c.number) {
			r.found[i] = c
			r.chunks.Add(i, i+1)
		}
	}
}

// read returns the frames of some chunks, checked against their sources' tables. Each is at its number, and the others are nil.
func (r *remains) read(ctx context.Context, chunks bundle.ChunkSet) ([][]byte, error) {
	if !r.has(chunks) {
		return nil, errNotLeft
	}
	asked := map[*source]bundle.ChunkSet{}
	for i, c := range r.found {
		if chunks.Has(i) {
			of := asked[c.in]
			of.Add(c.number, c.number+1)
			asked[c.in] = of
		}
	}
	frames := make([][]byte, 8*len(chunks))
	for in, of := range asked {
		body, err := in.body(ctx, of)
		if err != nil {
			return nil, err
		}
		for i, c := range r.found {
			if c.in == in && chunks.Has(i) {
				frames[i] = slices.Clone(body[in.table.Offset(c.number):in.table.Offset(c.number+1)])
				if err := in.table.Check(c.number, c.number+1, frames[i]); err != nil {
					return nil, err
				}
			}
		}
	}
	return frames, nil
}

func remainsIn(sources []*source) *remains {
	r := &remains{found: map[int]foundChunk{}}
	for _, in := range sources {
		r.take(0, in.table.Chunks(), in, 0)
	}
	return r
}

// remainsOf looks everywhere for a bundle's chunks.
func (s *salvage) remainsOf(ctx context.Context, hash xet.Hash) *remains {
	r := s.copiesOf(ctx, hash)
	if patch := s.patchOf(ctx, hash); patch != nil {
		r.take(0, patch.table.Chunks(), patch, 0)
	}
	return r
}

// copiesOf finds those chunks of a bundle that can be read without a lost patch, from the bundle itself or from another.
func (s *salvage) copiesOf(ctx context.Context, hash xet.Hash) *remains {
	r, seen := remainsIn(s.sourcesOf(ctx, hash)), map[uint64]bool{}
	for _, use := range s.uses[hash] {
		if digest := use.Digest(); !seen[digest] && !r.has(use.Chunks()[slices.Index(use.Bundles, hash)]) {
			seen[digest] = true
			s.addUploadsOf(ctx, use.File, hash, r)
		}
	}
	return r
}

// addUploadsOf adds the chunks that a file has in a bundle, wherever its other recipes have them.
func (s *salvage) addUploadsOf(ctx context.Context, f files.File, hash xet.Hash, r *remains) {
	var others []files.Recipe
	if s.tenure.Read(func(v *catalog.View) { others = files.RecipesOf(v, f.Hash) }) != nil {
		return
	}
	sought, position := map[int]files.Term{}, 0 // by how many of the file's chunks come before
	for _, t := range s.termsOf(ctx, f.Recipe) {
		if f.Bundles[t.Bundle] == hash {
			sought[position], r.sizes = t, append(r.sizes, t)
		}
		position += int(t.End - t.Start)
	}
	for _, other := range others {
		terms, start := s.termsOf(ctx, other), 0 // start is the position of terms[0]
		for _, first := range slices.Sorted(maps.Keys(sought)) {
			t := sought[first]
			for at, end := first, first+int(t.End-t.Start); at < end && len(terms) > 0; {
				there := terms[0]
				next := start + int(there.End-there.Start)
				if next <= at {
					terms, start = terms[1:], next
					continue
				}
				for _, in := range s.sourcesOf(ctx, other.Bundles[there.Bundle]) {
					r.take(int(t.Start)+at-first, min(end, next)-at, in, int(there.Start)+at-start)
				}
				at = min(end, next)
			}
		}
	}
}

// termsOf returns a recipe's real terms, or nil if they lie in bundles and cannot be read.
func (s *salvage) termsOf(ctx context.Context, r files.Recipe) []files.Term {
	terms, _ := bundleread.RealTerms(r, func(t files.Term) ([][]byte, error) {
		frames, err := remainsIn(s.sourcesOf(ctx, r.Bundles[t.Bundle])).read(ctx, bundle.Chunks(int(t.Start), int(t.End)))
		if err != nil {
			return nil, err
		}
		return frames[t.Start:t.End], nil
	})
	return terms
}

// sourcesOf lists what can be read of a bundle's generations.
func (s *salvage) sourcesOf(ctx context.Context, hash xet.Hash) []*source {
	const mostRemembered = 1024
	sources, known := s.sources[hash]
	if known {
		return sources
	}
	var gens []storage.Bundle
	if s.tenure.Read(func(v *catalog.View) {
		gens = append(gens, storage.BundleByHash(v, hash))
		for _, gen := range s.superseded[hash] {
			g, _ := storage.GenerationByID(v, gen)
			gens = append(gens, storage.Assess(v, g))
		}
	}) != nil {
		return nil
	}
	for _, g := range gens {
		if in := s.sourceOf(ctx, g); in != nil {
			sources = append(sources, in)
			if in.chunks.Len() == in.table.Chunks() {
				break
			}
		}
	}
	if len(s.sources) == mostRemembered {
		clear(s.sources)
	}
	s.sources[hash] = sources
	return sources
}

// sourceOf returns a generation's pieces if they are enough, or else what the gateways have cached of it, or else nil.
func (s *salvage) sourceOf(ctx context.Context, g storage.Bundle) *source {
	if g.Standing() == storage.Gone {
		return nil
	}
	if g.Standing() >= storage.ToRead {
		if table, err := s.reader.Table(ctx, g.Ref); err == nil {
			return newSource(table, bundle.Chunks(0, table.Chunks()), runsAtOnce, func(ctx context.Context, from, _ int, dst []byte) error {
				return s.reader.Read(ctx, g.Ref, table, table.Offset(from), [][]byte{dst}, nil)
			})
		}
	}
	table, cached := s.caches.Chunks(ctx, g.Ref)
	if table == nil {
		return nil
	}
	return &source{table, cached, func(ctx context.Context, chunks bundle.ChunkSet) ([]byte, error) {
		return s.caches.Body(ctx, g.Ref, table, chunks)
	}}
}

// newSource returns a source that calls read for the frames of each run of chunks, for so many at once.
func newSource(table bundle.Table, chunks bundle.ChunkSet, atOnce int, read func(ctx context.Context, from, to int, dst []byte) error) *source {
	return &source{table, chunks.Minus(table.Dropped()), func(ctx context.Context, chunks bundle.ChunkSet) ([]byte, error) {
		var runs [][2]int
		for from, to := range chunks.Runs() {
			runs = append(runs, [2]int{from, to})
		}
		body := make([]byte, table.Offset(table.Chunks()))
		return body, parallel.For(ctx, len(runs), atOnce, func(ctx context.Context, i int) error {
			from, to := runs[i][0], runs[i][1]
			return read(ctx, from, to, body[table.Offset(from):table.Offset(to)])
		})
	}}
}
