package download

// This file finishes the downloads of a file that an upload has healed, which gives it other bundles.

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"slices"
	"sort"

	"granary/internal/bundleread"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/bulksend"
	"granary/internal/gateway/cache"
)

// bundlesSearched bounds the tables that one request reads to find its chunks. It covers a file of about 16 GB.
const bundlesSearched = 256

// sendFromOtherBundles is for a URL whose bundle cannot be read, and is no longer the file's. It finds the same chunks in the bundles
// that the file has now: by their places in the file if its former recipe is kept, and else by their hashes.
func (s *Server) sendFromOtherBundles(w http.ResponseWriter, r *http.Request, c urlClaims, ranges []byteRange, file files.Located) error {
	frames, err := s.findByPlace(r.Context(), c, file)
	if frames == nil && err == nil {
		frames, err = s.findByHash(r.Context(), c, file.Refs[:min(len(file.Refs), bundlesSearched)])
	}
	if err != nil {
		return err
	}
	var table bundle.Table // has only the chunks that were wanted and found, and lacks the others
	for _, f := range frames {
		table = table.AppendEntry(f.entry)
	}
	if spans, _ := c.places(); !c.redirected && slices.ContainsFunc(ranges, func(r byteRange) bool { return !slices.Contains(spans, r) }) {
		return s.sendSameBytes(w, r, c, ranges, frames)
	}
	ref := table.Ref(0, c.Ref.Hash)
	next, ranges, err := c.moved(ranges, ref, table)
	if err != nil && !c.redirected && !s.isGone(r.Context(), c.Ref) {
		return bundleread.ErrUnreadable // the file has other chunks now, and the old bundle's hosts may return
	}
	if err != nil || s.redirected(w, r, c, ref) {
		return err
	}
	return sendBody(w, r, next, ranges, s.bodyOf(table, frames))
}

// sendSameBytes is for a request for part of a span, which the client will join to bytes of the old encoding. So the frames must be
// the very same. If they are not, the client can only wait for the old bundle's hosts.
func (s *Server) sendSameBytes(w http.ResponseWriter, r *http.Request, c urlClaims, ranges []byteRange, frames []frame) error {
	old, err := s.oldTable(r.Context(), c)
	if err != nil {
		return err
	}
	for i := range c.chunks() {
		if frames[i].entry != old.Entry(i) {
			return bundleread.ErrUnreadable
		}
	}
	return sendBody(w, r, c, ranges, s.bodyOf(old, frames))
}

// bodyOf reads a body that the table describes, and whose frames lie in other bundles.
func (s *Server) bodyOf(table bundle.Table, frames []frame) cache.BodyReader {
	read := func(ctx context.Context, _ bundle.Ref, off, end int, send func([]byte, bulksend.Extent) error) error {
		for i, f := range frames {
			at := table.Offset(i)
			if from, to := max(off-at, 0), min(end-at, f.entry.FrameLen); from < to {
				if err := s.cache.Send(ctx, f.ref, f.off+from, f.off+to, send); err != nil {
					return err
				}
			}
		}
		return nil
	}
	return expanding(read, func() (bundle.Table, error) { return table, nil })
}

func (s *Server) oldTable(ctx context.Context, c urlClaims) (bundle.Table, error) {
	old, err := s.cache.Table(ctx, c.Ref)
	if errors.Is(err, bundleread.ErrGone) {
		err = errStoredAnew
	}
	return old, err
}

// chunks yields the numbers of the URL's chunks.
func (c urlClaims) chunks() iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, span := range c.Spans {
			for i := span.Start; i < span.End; i++ {
				if !yield(i) {
					return
				}
			}
		}
	}
}

// frame begins at an offset of a generation's body. The zero frame stands for a chunk that was not wanted or not found.
type frame struct {
	ref   bundle.Ref
	entry bundle.Entry
	off   int
}

// findByPlace returns a frame for each chunk of the URL's bundle, or nil if the recipes do not say where they are now.
// All the recipes of one Xet hash have the same chunks in the same order.
func (s *Server) findByPlace(ctx context.Context, c urlClaims, file files.Located) ([]frame, error) {
	if file.Indirect {
		return nil, nil
	}
	former, err := remote.Read(ctx, s.cluster, files.GetFormerRecipe{File: file.Hash, Bundle: c.Ref.Hash})
	if err != nil || len(former.Terms) == 0 {
		return nil, err
	}
	places, place := map[int]int{}, 0 // for each chunk of the bundle, how many of the file's chunks come before it
	for _, t := range former.Terms {
		if former.Bundles[t.Bundle] == c.Ref.Hash {
			for i := t.Start; i < t.End; i++ {
				places[int(i)] = place + int(i-t.Start)
			}
		}
		place += int(t.End - t.Start)
	}
	ends := make([]int, len(file.Terms)+1) // the places at which the present terms begin and end
	for k, t := range file.Terms {
		ends[k+1] = ends[k] + int(t.End-t.Start)
	}
	frames := make([]frame, c.Ref.Chunks())
	for i := range c.chunks() {
		place, isUsed := places[i]
		if !isUsed || place >= ends[len(file.Terms)] { // the URL was made from yet another recipe
			return nil, nil
		}
		k := sort.SearchInts(ends, place+1) - 1
		ref, table, err := s.reader.Table(ctx, file.Refs[file.Terms[k].Bundle])
		if err != nil {
			return nil, err
		}
		j := int(file.Terms[k].Start) + place - ends[k]
		frames[i] = frame{ref, table.Entry(j), table.Offset(j)}
	}
	return frames, nil
}

// findByHash returns a frame for each chunk of the URL's bundle. It looks in refs for the hashes that the old table has.
func (s *Server) findByHash(ctx context.Context, c urlClaims, refs []bundle.Ref) ([]frame, error) {
	old, err := s.oldTable(ctx, c)
	if err != nil {
		return nil, err
	}
	frames, wanted := make([]frame, old.Chunks()), map[xet.Hash][]int{}
	for i := range c.chunks() {
		wanted[old.Hash(i)] = append(wanted[old.Hash(i)], i)
	}
	for ; len(refs) > 0 && len(wanted) > 0; refs = refs[1:] {
		ref, table, err := s.reader.Table(ctx, refs[0])
		if err != nil {
			return nil, err
		}
		for j := range table.Chunks() {
			for _, i := range wanted[table.Hash(j)] {
				frames[i] = frame{ref, table.Entry(j), table.Offset(j)}
			}
			delete(wanted, table.Hash(j))
		}
	}
	return frames, nil
}
