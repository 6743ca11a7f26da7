package upload

import (
	"context"
	"errors"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/clock"
)

// ErrCutOff refuses an upload that another gateway could take. It is safe to retry.
var ErrCutOff = errors.New("this gateway cannot reach the stagers, but another can")

// cutOffPatience is how often a bundle that is being staged looks whether the gateway is cut off. It does not look at
// once, so that a client which knows only this gateway does not spend its few retries on a short cut.
const cutOffPatience = 5 * time.Second

// untilCutOff returns a context that ends with ErrCutOff if this gateway is to leave uploads to the others.
func (w *Writer) untilCutOff(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for clock.Sleep(ctx, cutOffPatience) == nil {
			if w.cluster.Listed().CutFrom&remote.Stagers != 0 {
				cancel(ErrCutOff)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
