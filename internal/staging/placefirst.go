package staging

import (
	"context"
	"slices"
	"time"

	"granary/internal/bundle"
	"granary/internal/catalog"
	"granary/internal/fleet"
)

// PlaceFirst makes the writer send each bundle straight to the hosts, and stage
// it only if that has not finished by the deadline. It is an experiment.
func (w *Writer) PlaceFirst(f *fleet.Fleet, deadline time.Duration) {
	w.placeFirst = func(ctx context.Context, ref bundle.Ref, key [32]byte, src *source) ([]catalog.Receipt, bool) {
		ctx, cancel := context.WithTimeout(ctx, deadline)
		defer cancel()
		placed, err := f.Place(ctx, catalog.Generation{Ref: ref, Key: key}, ref.Gen, append(slices.Grow(src.body(), len(src.table)), src.table...), nil)
		return placed.Receipts, err == nil
	}
}
