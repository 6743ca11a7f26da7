package download

// This file serves the spans that have byte planes, which no stock client reads. Their offsets are those of the expanded body.

import (
	"context"

	"granary/internal/format/bundle"
	"granary/internal/gateway/bulksend"
	"granary/internal/gateway/cache"
)

// expandedFrom is added to the offsets of such a span. No body is that long, so a URL needs no other field to tell.
const expandedFrom = 1 << 30

func spansOf(table bundle.Table, chunks []interval) (spans []chunkRange) {
	var expanded []int
	for _, c := range chunks {
		from, to := table.Offset(c.Start), table.Offset(c.End)
		if table.HasPlanes(c.Start, c.End) {
			if expanded == nil {
				expanded = table.ExpandedOffsets()
			}
			from, to = expandedFrom+expanded[c.Start], expandedFrom+expanded[c.End]
		}
		spans = append(spans, chunkRange{Start: c.Start, End: c.End, From: int64(from), To: int64(to)})
	}
	return spans
}

// expanding returns a reader that takes the offsets of either kind of span. It asks for the table only if it needs that.
func expanding(read cache.BodyReader, table func() (bundle.Table, error)) cache.BodyReader {
	var expanded cache.BodyReader
	return func(ctx context.Context, ref bundle.Ref, off, end int, send func([]byte, bulksend.Extent) error) error {
		if off < expandedFrom {
			return read(ctx, ref, off, end, send)
		}
		if expanded == nil {
			t, err := table()
			if err != nil {
				return err
			}
			expanded = read.Expanded(t)
		}
		return expanded(ctx, ref, off-expandedFrom, end-expandedFrom, send)
	}
}

// stored returns the bytes of the stored body that a span is made from.
func (s *Server) stored(ctx context.Context, ref bundle.Ref, span chunkRange) (off, end int, _ error) {
	if span.From < expandedFrom {
		return int(span.From), int(span.To), nil
	}
	table, err := s.cache.Table(ctx, ref)
	if err != nil {
		return 0, 0, err
	}
	return table.Offset(span.Start), table.Offset(span.End), nil
}
