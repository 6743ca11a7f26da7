package bundleread

import (
	"context"
	"io"
)

// fromKept fills the rest of the target from the generation's kept copy. It stops at the first frame that is wrong.
func (r *Reader) fromKept(ctx context.Context, t *target) error {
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
