package upload

import (
	"context"
	"errors"
	"sync"
	"time"

	"granary/internal/format/bundle"
)

// ErrOvertaken is the cause that ends an attempt's context when the bundle has been staged plain in its place.
var ErrOvertaken = errors.New("staging the bundle plain was quicker")

var errPatched = errors.New("the bundle has been stored as a patch meanwhile")

// attempt is a try at storing a bundle as a patch. A patch is only a saving, so once the attempt is late the bundle is
// staged plain beside it. Both may get recorded, which the catalog takes like any bundle that is sent twice.
type attempt struct {
	cancel context.CancelCauseFunc
	lateAt time.Time
	ended  chan struct{} // closed once ref is set
	ref    bundle.Ref
}

// try runs store, which returns the recorded generation or zero. try itself returns as soon as store has returned or has
// called late. The caller must call Race.
func try(ctx context.Context, store func(ctx context.Context, late func()) bundle.Ref) *attempt {
	ctx, cancel := context.WithCancelCause(ctx)
	a, late := &attempt{cancel: cancel, ended: make(chan struct{})}, make(chan struct{})
	go func() {
		defer close(a.ended)
		a.ref = store(ctx, sync.OnceFunc(func() { close(late) }))
	}()
	select {
	case <-a.ended:
	case <-late:
		a.lateAt = time.Now()
	}
	return a
}

// Await returns the patched generation, or zero if the attempt has failed.
func (a *attempt) Await() bundle.Ref {
	<-a.ended
	return a.ref
}

// Stop is Await for an attempt that is no longer wanted.
func (a *attempt) Stop() bundle.Ref {
	a.cancel(nil)
	return a.Await()
}

// Race runs plain, unless the patch is stored already, and ends its context if the patch is stored meanwhile.
// Race returns the patched generation, or else zero and plain's error.
func (a *attempt) Race(ctx context.Context, plain func(context.Context) error) (bundle.Ref, error) {
	if a.lateAt.IsZero() && a.ref.Gen != 0 {
		return a.ref, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if a.Await().Gen != 0 {
			cancel(errPatched)
		}
	}()
	err := plain(ctx)
	if ref := a.Stop(); ref.Gen != 0 {
		return ref, nil
	}
	return bundle.Ref{}, err
}

// overtake is called when the plain copies are ready to be recorded. It gives the attempt twice as long as they took, which is
// long on busy machines, and then ends it. It fails if the patch has been stored. A nil attempt is overtaken at once.
func (a *attempt) overtake(arrivedAt time.Time) error {
	if a == nil {
		return nil
	}
	select {
	case <-a.ended:
	case <-time.After(2 * min(time.Since(arrivedAt), time.Since(a.lateAt))):
		a.cancel(ErrOvertaken)
	}
	if a.Await().Gen != 0 {
		return errPatched
	}
	return nil
}
