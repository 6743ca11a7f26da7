package upload

import (
	"context"
	"time"
)

// patience ends an upload's context with ErrFull once the hub has kept it waiting for a given time in all. The time
// that the client takes to send the body is the client's own, and does not count.
type patience struct {
	timer *time.Timer
	ends  time.Time
}

// withPatience returns a context that ends when the patience does, and a function that ends it sooner.
func withPatience(ctx context.Context, limit time.Duration) (context.Context, *patience, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	p := &patience{time.AfterFunc(limit, func() { cancel(ErrFull) }), time.Now().Add(limit)}
	return ctx, p, func() { p.timer.Stop(); cancel(nil) }
}

// excluding stops the clock while read takes the body from the client.
func (p *patience) excluding(read func() error) error {
	p.timer.Stop()
	left := time.Until(p.ends)
	err := read()
	p.ends = time.Now().Add(left)
	p.timer.Reset(left)
	return err
}
