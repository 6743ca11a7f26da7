package fileread

// This file reads the lists of terms that are stored in bundles. Such a list can take many megabytes, so it is decoded and
// cached in pieces, and a request holds only the pieces that it is working on.

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/memory"
)

const (
	// pieceLen is the most encoded bytes in one piece, which are those of about 3,000 terms.
	pieceLen = 32 << 10
	// TermSize is the memory of one files.Term.
	TermSize = 16
)

// termListID identifies a stored term list. The file's SHA-256 is not enough, since the same file can be stored with
// other terms. So it also has the first term of the list's own bytes, and the bundle in which they end.
type termListID struct {
	file  catalog.SHA256
	first files.Term
	last  bundle.Ref
}

func listOf(f files.Located) termListID {
	return termListID{f.SHA256, f.Terms[0], f.Refs[f.Terms[len(f.Terms)-1].Bundle]}
}

type pieceID struct {
	list termListID
	at   int64 // the offset in the encoded list
}

// piece is some consecutive terms of a list.
type piece struct {
	terms []files.Term
	next  int64 // the offset of the next piece in the encoded list
}

// outline has a mark for the start of each piece of a list, and one for the list's end.
type outline []mark

type mark struct {
	at     int64 // in the encoded list
	offset int64 // in the file
}

// covering returns the outline of the pieces that overlap bytes [from, to) of the file.
func (o outline) covering(from, to int64) outline {
	o = o[sort.Search(len(o)-1, func(i int) bool { return o[i+1].offset > from }):]
	return o[:sort.Search(len(o)-1, func(i int) bool { return o[i].offset >= to })+1]
}

// termLists are the caches of a Reader.
type termLists struct {
	outlines *memory.Cache[termListID, outline]
	pieces   *memory.Cache[pieceID, piece]
}

func newTermLists(size int64) termLists {
	const markSize = 16
	return termLists{
		memory.NewCache(size/16, func(_ termListID, o outline) int64 { return markSize * int64(cap(o)) }),
		memory.NewCache(size-size/16, func(_ pieceID, p piece) int64 { return TermSize * int64(cap(p.terms)) }),
	}
}

// outline returns the outline of a file's terms. Those that are in the file's record count as one piece.
func (r *Reader) outline(ctx context.Context, f files.Located) (outline, error) {
	inRecord := Layout{f.Refs, f.Terms}
	if !f.Indirect {
		return outline{{}, {offset: inRecord.Size()}}, nil
	}
	return r.outlines.Get(ctx, listOf(f), func(ctx context.Context) (outline, error) {
		size := inRecord.Size()
		if err := r.Prefetch(ctx, inRecord, 0, size); err != nil {
			return nil, err
		}
		o := outline{{}}
		for last := o[0]; last.at < size; o = append(o, last) {
			p, err := r.piece(ctx, f, last.at)
			if err != nil {
				return nil, err
			}
			last = mark{p.next, last.offset + Layout{Terms: p.terms}.Size()}
		}
		return o, nil
	})
}

// piece returns the piece of a file's terms that starts at an offset in the encoded list.
func (r *Reader) piece(ctx context.Context, f files.Located, at int64) (piece, error) {
	if !f.Indirect {
		return piece{terms: f.Terms}, nil
	}
	return r.pieces.Get(ctx, pieceID{listOf(f), at}, func(ctx context.Context) (piece, error) {
		list, raw := Layout{f.Refs, f.Terms}, bytes.NewBuffer(make([]byte, 0, pieceLen))
		if err := r.copyWith(ctx, raw, list, at, min(at+pieceLen, list.Size()), decodeInStep); err != nil {
			return piece{}, err
		}
		terms, used, err := files.DecodeSomeTerms(raw.Bytes(), at == 0)
		if err != nil {
			return piece{}, fmt.Errorf("file %s: %w", f.SHA256, err)
		}
		return piece{slices.Clone(terms), at + int64(used)}, nil
	})
}

// EachPart visits a file's terms in order, a few thousand at a time, with the offset in the file at which those start. It
// leaves out the parts that do not overlap bytes [from, to). Callers share the terms and must not modify them.
func (r *Reader) EachPart(ctx context.Context, f files.Located, from, to int64, visit func(part Layout, offset int64) error) error {
	o, err := r.outline(ctx, f)
	if err != nil {
		return err
	}
	o = o.covering(from, to)
	for _, m := range o[:len(o)-1] {
		p, err := r.piece(ctx, f, m.at)
		if err != nil {
			return err
		}
		if err := visit(Layout{f.Refs, p.terms}, m.offset); err != nil {
			return err
		}
	}
	return nil
}

// CountTerms returns how many terms overlap bytes [from, to) of a file.
func (r *Reader) CountTerms(ctx context.Context, f files.Located, from, to int64) (n int, _ error) {
	err := r.EachPart(ctx, f, from, to, func(part Layout, offset int64) error {
		n += len(part.Cover(from-offset, to-offset).Terms)
		return nil
	})
	return n, err
}

// Cover returns the terms that overlap bytes [from, to) of a file, all at once. Callers must not modify them. If they are
// not in the file's record, the caller must have reserved TermSize bytes for each.
func (r *Reader) Cover(ctx context.Context, f files.Located, from, to int64) (Cover, error) {
	if !f.Indirect {
		return Layout{f.Refs, f.Terms}.Cover(from, to), nil
	}
	n, err := r.CountTerms(ctx, f, from, to)
	if err != nil {
		return Cover{}, err
	}
	all := Cover{Layout: Layout{f.Refs, make([]files.Term, 0, n)}}
	err = r.EachPart(ctx, f, from, to, func(part Layout, offset int64) error {
		c := part.Cover(from-offset, to-offset)
		all.Terms, all.before, all.after = append(all.Terms, c.Terms...), max(all.before, c.before), c.after
		return nil
	})
	return all, err
}
