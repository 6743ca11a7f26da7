// Package liar is a server that pulls honestly, and sends its peers wrong bytes.
package liar

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"

	"granary/internal/client/pull/parts"
)

// Fetcher changes one bit of every part that its inner fetcher passes on.
type Fetcher struct {
	parts.Fetcher
	Lies *atomic.Int64 // counts them
}

// For is a pull.Puller's Fetcher.
func (f Fetcher) For(string) parts.Fetcher { return f }

// Fetch fetches as the inner fetcher does.
func (f Fetcher) Fetch(ctx context.Context, s parts.Set) (parts.Received, error) {
	return f.Fetcher.Fetch(ctx, set{s, f.Lies})
}

type set struct {
	parts.Set
	lies *atomic.Int64
}

func (s set) Read(i int, w io.Writer) error {
	var wire bytes.Buffer
	if err := s.Set.Read(i, &wire); err != nil {
		return err
	}
	wire.Bytes()[wire.Len()-1] ^= 1
	s.lies.Add(1)
	_, err := wire.WriteTo(w)
	return err
}
