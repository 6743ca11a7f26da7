// Package pushedblocks finds the blocks that `granary push` has sent for a file, so that servers can be given the trainer's own patch.
// It reads them from the stagers' feed, and keeps the latest in memory. Blocks may be gone at any time.
package pushedblocks

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/stager/feed"
)

const (
	// pagesAtOnce is how many pages one use has under way.
	pagesAtOnce = 4
	// perBlock is the memory of a placed block, with its part of the outline.
	perBlock = 256
)

// placed is a block of a record, and its offset in a file.
type placed struct {
	*feed.Block
	record *feed.Outline
	offset int64
}

func (p placed) request() patch.Request {
	r := slices.Clone(p.Request)
	for i := range r {
		r[i].Offset += p.offset
	}
	return r
}

// Each visits the pushed blocks that lie within bytes [from, to) of a repository's file, in order. They have no chunks, and must not
// be modified. The request has the block's offsets in that file, which come from the file's terms and not from the sender. A block is
// left out unless one term has all its chunks, so it reveals nothing but this file and the request's bases. The caller must check access to those.
func (s *Store) Each(ctx context.Context, repo catalog.RepoID, f files.Located, from, to int64, visit func(pushed.Block) error) error {
	blocks, err := s.place(ctx, repo, f, from, to)
	defer memory.Done(ctx, perBlock*int64(len(blocks)))
	if err != nil {
		return err
	}
	return s.read(ctx, blocks, visit)
}

// read visits the blocks whose pages can be read.
func (s *Store) read(ctx context.Context, blocks []placed, visit func(pushed.Block) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pages := byPage(blocks)
	var coming []<-chan page
	for i, onPage := range pages {
		for _, next := range pages[i+len(coming) : min(i+pagesAtOnce, len(pages))] {
			coming = append(coming, s.startPage(ctx, next[0]))
		}
		got := <-coming[0]
		coming = coming[1:]
		if ctx.Err() != nil {
			return ctx.Err()
		} else if got.blocks == nil {
			continue
		}
		for _, b := range onPage {
			if err := visit(pushed.Block{Request: b.request(), Coded: got.blocks[b.InPage].Coded, Waypoints: got.blocks[b.InPage].Waypoints}); err != nil {
				return err
			}
		}
	}
	return nil
}

// Outline is like Each for the whole file, but waits for no coded bytes, and only has them start on their way. share is what the block has shrunk to.
func (s *Store) Outline(ctx context.Context, repo catalog.RepoID, f files.Located, visit func(r patch.Request, share float64) error) error {
	blocks, err := s.place(ctx, repo, f, 0, f.Size)
	defer memory.Done(ctx, perBlock*int64(len(blocks)))
	if err != nil {
		return err
	}
	s.fetchAhead(slices.DeleteFunc(byPage(blocks), func(onPage []placed) bool {
		found, ok := s.searches.LookUp(onPage[0].record.Key)
		return ok && found.wasEarly.Load() // Followers have it already.
	}))
	for _, b := range blocks {
		if err := visit(b.request(), float64(b.CodedLen)/float64(b.Request.Len())); err != nil {
			return err
		}
	}
	return nil
}

// Bases returns how many bytes of the file Each's blocks compare with each base, by its SHA-256. It reads only outlines.
func (s *Store) Bases(ctx context.Context, repo catalog.RepoID, f files.Located) (map[string]int64, error) {
	blocks, err := s.place(ctx, repo, f, 0, f.Size)
	defer memory.Done(ctx, perBlock*int64(len(blocks)))
	bases := map[string]int64{}
	for _, b := range blocks {
		for _, segment := range b.Request {
			bases[segment.Base] += int64(segment.Len)
		}
	}
	delete(bases, "")
	return bases, err
}

// place returns the blocks that Each visits, if their pages can be read. It reserves perBlock for each, even if it fails.
func (s *Store) place(ctx context.Context, repo catalog.RepoID, f files.Located, from, to int64) (blocks []placed, _ error) {
	found := map[uint32]*search{} // by index in f.Bundles
	err := s.reader.EachPart(ctx, f, from, to, func(part fileread.Layout, end int64) error {
		var more []placed
		for _, t := range part.Terms {
			start := end
			end += int64(t.Size)
			if end <= from || start >= to {
				continue
			}
			if found[t.Bundle] == nil {
				s.find(repo, f.Bundles, t.Bundle, to-from > f.Size/2, found)
			}
			record, err := found[t.Bundle].wait(ctx)
			if err != nil {
				return err
			}
			for _, b := range inTerm(record, t, start) {
				if b.offset >= from && b.offset+int64(b.Request.Len()) <= to {
					more = append(more, b)
				}
			}
		}
		err := memory.Use(ctx, perBlock*int64(len(more)))
		if err == nil {
			blocks = append(blocks, more...)
		}
		return err
	})
	return blocks, err
}

// inTerm returns the blocks that lie wholly in a term, with their offsets in a file that has the term at this offset.
func inTerm(record *feed.Outline, t files.Term, at int64) (within []placed) {
	var next uint32
	for i := 0; record != nil && i < len(record.Blocks) && next < t.End; i++ {
		b, first := placed{&record.Blocks[i], record, at}, next
		for _, size := range b.Chunks {
			if next >= t.Start {
				at += int64(size)
			}
			next++
		}
		if first >= t.Start && next <= t.End && b.CodedLen <= patch.MaxWireLen(b.Request.Len()) {
			within = append(within, b)
		}
	}
	return within
}

// byPage cuts a list of blocks wherever the page changes.
func byPage(blocks []placed) (pages [][]placed) {
	start := 0
	for i, b := range blocks {
		if i+1 == len(blocks) || blocks[i+1].record != b.record || blocks[i+1].Page != b.Page {
			pages, start = append(pages, blocks[start:i+1]), i+1
		}
	}
	return pages
}
