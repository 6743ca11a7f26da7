package bundleread

import (
	"context"
	"io"

	"granary/internal/kept"
)

type slowKeeperKey struct{}

// WithoutKeeper returns a context under which reads of the generation do not ask for its kept copy.
func WithoutKeeper(ctx context.Context, gen uint64) context.Context {
	return context.WithValue(ctx, slowKeeperKey{}, gen)
}

// fromKept fills the rest of the target from the generation's kept copy. It stops at the first frame that is wrong.
func (r *Reader) fromKept(ctx context.Context, t *target) error {
	if ctx.Value(slowKeeperKey{}) == t.ref.Gen {
		return kept.ErrMiss
	}
	return r.Kept.Read(ctx, t.ref, int(t.checked), int(t.end()-t.checked), func(stream io.Reader) error {
		filled := t.checked
		for _, part := range t.between(t.checked, t.end()) {
			if _, err := io.ReadFull(stream, part); err != nil {
				return err
			}
			filled += int64(len(part))
			if err := t.checkUpTo(filled); err != nil {
				return err
			}
		}
		return nil
	})
}
