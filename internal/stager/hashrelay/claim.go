package hashrelay

import (
	"context"
	"slices"
	"sync"
)

// A wrong guess and the manifest's check have different marks, so they share no job. Yet they need nearly the same
// bytes at nearly the same time. So a job claims the bytes that it is about to fetch. Another job of its repository
// waits for them to reach the shelf, and the hosts send them once.

// claims are the fetches whose bytes have not reached the shelf yet.
type claims struct {
	mu  sync.Mutex
	all []*claim
}

type claim struct {
	owner   uint64
	fetches []*fetch
	ended   chan struct{}
}

// take claims the fetches, after waiting for the owner's claims that overlap them. The caller must have all the
// memory that it needs, or else it might keep a job waiting that it has to wait for.
func (cs *claims) take(ctx context.Context, owner uint64, fetches []*fetch) (end func(), _ error) {
	c := &claim{owner, fetches, make(chan struct{})}
	for earlier := cs.add(c); earlier != nil; earlier = cs.add(c) {
		select {
		case <-earlier.ended:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		cs.all = slices.DeleteFunc(cs.all, func(other *claim) bool { return other == c })
		close(c.ended)
	}, nil
}

// add adds c, or else returns a claim that is in its way.
func (cs *claims) add(c *claim) *claim {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if i := slices.IndexFunc(cs.all, c.overlaps); i >= 0 {
		return cs.all[i]
	}
	cs.all = append(cs.all, c)
	return nil
}

func (c *claim) overlaps(other *claim) bool {
	return c.owner == other.owner && slices.ContainsFunc(c.fetches, func(f *fetch) bool {
		return slices.ContainsFunc(other.fetches, func(g *fetch) bool { return f.ref.Gen == g.ref.Gen && f.off < g.end && g.off < f.end })
	})
}
