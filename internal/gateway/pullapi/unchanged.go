package pullapi

import (
	"context"

	"granary/internal/catalog/files"
	"granary/internal/format/recipe"
	"granary/internal/gateway/fileread"
)

// placedTerm is a term, and the bytes [from, to) of its file that it has.
type placedTerm struct {
	files.Term
	from, to int64
}

// termsIn returns the terms that overlap the bytes [from, to) of a file.
func (p *patcher) termsIn(ctx context.Context, f files.Located, from, to int64) (terms []placedTerm, _ error) {
	err := p.reader.EachPart(ctx, f, from, to, func(part fileread.Layout, at int64) error {
		for _, t := range part.Terms {
			at += int64(t.Size)
			if at > from && at-int64(t.Size) < to {
				terms = append(terms, placedTerm{t, at - int64(t.Size), at})
			}
		}
		return nil
	})
	return terms, err
}

// unchanged returns the ranges of a piece, whose request is in order, in which the file has the same chunks as the base has
// around there. It reads only terms, so it overlooks a move within one of the base's. The file's SHA-256 reveals that.
func (p *patcher) unchanged(ctx context.Context, of piece) (same recipe.Runs, _ error) {
	for _, s := range of.request {
		if s.Base == "" {
			continue
		}
		base, shift := of.bases[s.Base], s.BaseOffset-s.Offset
		terms, err := p.termsIn(ctx, of.target, s.Offset, s.End())
		if err != nil {
			return nil, err
		}
		olds, err := p.termsIn(ctx, base, s.BaseOffset, s.End()+shift)
		if err != nil {
			return nil, err
		}
		for _, t := range terms {
			for len(olds) > 0 && olds[0].to <= t.from+shift {
				olds = olds[1:]
			}
			if len(olds) > 0 && base.Bundles[olds[0].Bundle] == of.target.Bundles[t.Bundle] && olds[0].has(t, shift) {
				same = append(same, recipe.Run{From: int(max(t.from, s.Offset)), To: int(min(t.to, s.End()))})
			}
		}
	}
	return recipe.Merge(same), nil
}

// has reports whether a term has the chunks of another of the same bundle, and seems to have them this much further on in its file.
func (t placedTerm) has(other placedTerm, shift int64) bool {
	from, to := other.from+shift, other.to+shift
	return t.Start <= other.Start && other.End <= t.End && t.from <= from && to <= t.to &&
		(t.Start == other.Start) == (t.from == from) && (t.End == other.End) == (t.to == to)
}
