package patchplan

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	"granary/internal/fair"
)

const (
	listWithin = 5 * time.Second
	// listingsAtOnce is for all users. One can have half.
	listingsAtOnce = 16
)

// listings bounds the searches of trees that uploads start, since those outlive their requests.
type listings struct {
	running singleflight.Group
	turns   *fair.Pool
}

// share runs list in its user's turn, or joins the run for that index which is under way. The files must not be changed.
// With an error, some may be missing.
func (l *listings) share(to indexKey, list func(context.Context) []*file) ([]*file, error) {
	found, err, _ := l.running.Do(fmt.Sprint(to), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), listWithin)
		defer cancel()
		user := uint64(to.User.Share())
		if err := l.turns.Acquire(ctx, user, 1); err != nil {
			return []*file(nil), err
		}
		defer l.turns.Release(user, 1)
		return list(ctx), ctx.Err()
	})
	return found.([]*file), err
}
