package faults

import (
	"context"
	"fmt"
	"net/http"
	"time"

	controls "granary/internal/catalog/remote"
)

// heldByTag is how many of a tag's last commits must stay whole.
const heldByTag = 3

// keepRollbacks moves a tag along main, in one repository after another, and then sets a rule that keeps only the last
// push. The tag's last commits must download all the same. The rule comes last because a tag is deleted for a moment
// whenever it moves, and with almost no grace it may then rightly lose them.
func (u user) keepRollbacks(ctx context.Context, catalog *controls.Client) {
	for i := 0; ctx.Err() == nil; i++ {
		repo := u.repo(organisation, fmt.Sprint("rolled-", i))
		if held, ok := u.moveTag(ctx, repo); ok {
			awaitPasses(ctx, catalog, 4) // enough for files to expire and be deleted
			for _, e := range held {
				persist(ctx, func(ctx context.Context) Event {
					return u.History.pull(ctx, u.anyGateway(repo), e.ref(), e.Commit, u.rng.IntN(2) == 0, nil)
				})
			}
		}
		attempt(ctx, func(ctx context.Context) bool { return u.History.delete(ctx, u.anyGateway(repo), repo).gone() })
		u.think(time.Second)
	}
}

// moveTag returns the commits that the tag holds. It stops at the first call that fails, which might yet move the tag.
func (u user) moveTag(ctx context.Context, repo string) (held []Event, ok bool) {
	r, c := releaser{user: u, repo: repo}, u.anyGateway(repo)
	ok = attempt(ctx, func(ctx context.Context) bool { return u.History.create(ctx, c, repo).Outcome == OK })
	for ok && len(held) < heldByTag {
		ok = attempt(ctx, func(ctx context.Context) bool {
			e := u.pushModel(ctx, c, mainOf(repo))
			held = append(held, e)
			return e.failure() == nil && (len(held) == 1 || r.call(ctx, c, http.MethodDelete, "/tag/prod", nil) == nil) &&
				r.call(ctx, c, http.MethodPost, "/tag/"+e.Commit, object{"tag": "prod"}) == nil
		})
	}
	return held, ok && attempt(ctx, func(ctx context.Context) bool {
		return u.pushModel(ctx, c, mainOf(repo)).failure() == nil && keepLast(ctx, c, repo, 1) == nil
	})
}
