package fileread

// This file lets a likeness.Matcher search files on the hub.

import (
	"context"
	"errors"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/memory"
)

var errTooLarge = errors.New("the search needs more memory than one request can have")

// Matched is a likeness.Hub of these files, by their IDs.
type Matched struct {
	Reader *Reader
	Files  map[string]files.Located
}

// EachTerm implements likeness.Hub.
func (m Matched) EachTerm(ctx context.Context, id string, visit func(table bundle.Table, start, end int)) error {
	return m.Reader.EachPart(ctx, m.Files[id], 0, m.Files[id].Size, func(part Layout, _ int64) error {
		return m.Reader.EachTerm(ctx, part, func(i int, table bundle.Table) error {
			visit(table, int(part.Terms[i].Start), int(part.Terms[i].End))
			return nil
		})
	})
}

// Reserve implements likeness.Hub.
func (Matched) Reserve(ctx context.Context, size int64) (release func(), _ error) {
	if !memory.CouldHave(ctx, 2*size) {
		return nil, errTooLarge
	}
	return func() { memory.Done(ctx, size) }, memory.Use(ctx, size)
}
