package download

// This file finishes the downloads of a file that an upload has healed, which gives it other bundles.

import (
	"context"
	"errors"
	"net/http"

	"granary/internal/bundleread"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/bulksend"
)

// bundlesSearched bounds the tables that one request reads to find its chunks. It covers a file of about 16 GB.
const bundlesSearched = 256

// sendFromOtherBundles is for a URL whose bundle cannot be read, and is no longer the file's. It finds the same chunks, by their
// hashes, in the bundles that the file has now.
func (s *Server) sendFromOtherBundles(w http.ResponseWriter, r *http.Request, c urlClaims, ranges []byteRange, file files.Located) error {
	old, err := s.cache.Table(r.Context(), c.Ref)
	if errors.Is(err, bundleread.ErrGone) {
		return errStoredAnew
	} else if err != nil {
		return err
	}
	b, err := s.gather(r.Context(), old, c.Spans, file.Refs[:min(len(file.Refs), bundlesSearched)])
	if err != nil {
		return err
	}
	ref := b.table.Ref(0, c.Ref.Hash)
	next, ranges, err := c.moved(ranges, ref, b.table)
	if err != nil || s.redirected(w, r, c, ref) {
		return err
	}
	return sendBody(w, r, next, ranges, func(ctx context.Context, _ bundle.Ref, off, end int, send func([]byte, bulksend.Extent) error) error {
		for i, f := range b.frames {
			if at := b.table.Offset(i); f.off < f.end && off <= at && at < end {
				if err := s.cache.Send(ctx, f.ref, f.off, f.end, send); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// gathered stands in for a bundle. Its table has only the chunks that were wanted and found, and lacks the others.
type gathered struct {
	table  bundle.Table
	frames []frame // by chunk
}

// frame is bytes [off, end) of a generation's body.
type frame struct {
	ref      bundle.Ref
	entry    bundle.Entry
	off, end int
}

// gather looks in refs for the chunks that the spans have in the old table.
func (s *Server) gather(ctx context.Context, old bundle.Table, spans []chunkRange, refs []bundle.Ref) (gathered, error) {
	b, wanted := gathered{frames: make([]frame, old.Chunks())}, map[xet.Hash][]int{}
	for _, span := range spans {
		for i := span.Start; i < span.End; i++ {
			wanted[old.Hash(i)] = append(wanted[old.Hash(i)], i)
		}
	}
	for ; len(refs) > 0 && len(wanted) > 0; refs = refs[1:] {
		ref, table, err := s.reader.Table(ctx, refs[0])
		if err != nil {
			return b, err
		}
		for j := range table.Chunks() {
			for _, i := range wanted[table.Hash(j)] {
				b.frames[i] = frame{ref, table.Entry(j), table.Offset(j), table.Offset(j + 1)}
			}
			delete(wanted, table.Hash(j))
		}
	}
	for _, f := range b.frames {
		b.table = b.table.AppendEntry(f.entry)
	}
	return b, nil
}
