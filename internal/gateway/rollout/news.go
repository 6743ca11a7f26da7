package rollout

// This file lets a wait for a release hear at once of a follower that has finished. Such a report goes to its keepers without
// waiting for the next round. Each gateway counts those that it stores, and a wait is held until one of the counts has changed.

import (
	"context"
	"net/url"
	"strconv"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/format/progress"
)

const (
	// newsSlots is how many counts a gateway has. Repositories that share one only wake each other's waits.
	newsSlots = 256
	// holdFor is the longest that a wait is held, since followers also fall silent, and tags move.
	holdFor = 500 * time.Millisecond
	// hurryEvery lets the reports of a large fleet share deliveries.
	hurryEvery = 5 * time.Millisecond
)

// news counts the reports that may end a wait.
type news struct {
	count   uint64
	changed chan struct{} // nil unless somebody has waited for the next
}

// mayEndAWait reports whether a tag's follower has finished or failed. Followers of branches have no serial.
func (r *row) mayEndAWait() bool { return r.Report.Serial != 0 && r.Report.State != progress.Pulling }

// keep is table.put. The caller has locked mu.
func (b *Board) keep(r *row) bool {
	isStored := b.table.put(r)
	if isStored && r.mayEndAWait() {
		n := &b.news[r.RepoID%newsSlots]
		if n.changed != nil {
			close(n.changed)
		}
		*n = news{count: n.count + 1}
	}
	return isStored
}

func (b *Board) hurryUp() {
	select {
	case b.hurry <- struct{}{}:
	default:
	}
}

// deliverNews starts deliveries whenever hurryUp asks for them, until ctx ends.
func (b *Board) deliverNews(ctx context.Context, running *sync.WaitGroup) {
	for clock.Sleep(ctx, hurryEvery) == nil {
		select {
		case <-b.hurry:
			b.startDeliveries(ctx, running)
		case <-ctx.Done():
		}
	}
}

// awaitOwnNews returns this gateway's count for a repository, once that differs from seen or after holdFor.
func (b *Board) awaitOwnNews(ctx context.Context, repo catalog.RepoID, seen uint64) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := &b.news[repo%newsSlots]
	if n.count == seen {
		if n.changed == nil {
			n.changed = make(chan struct{})
		}
		changed := n.changed
		b.mu.Unlock()
		select {
		case <-changed:
		case <-time.After(holdFor):
		case <-ctx.Done():
		}
		b.mu.Lock()
	}
	return n.count
}

// AwaitNews returns once a follower of one of the repository's tags may have finished since the cursor was given, or after holdFor.
// A status that is taken afterwards has all the news up to the cursor that it returns. The first cursor is "".
func (b *Board) AwaitNews(ctx context.Context, repo catalog.RepoID, cursor string) string {
	if cursor == "" {
		return "start"
	}
	ctx, stop := context.WithTimeout(ctx, holdFor)
	defer stop()
	seen, _ := url.ParseQuery(cursor) // A wrong count only ends the hold early or late.
	up := b.up()
	counts := make([]uint64, len(up))
	var asking sync.WaitGroup
	for i, g := range up {
		counts[i], _ = strconv.ParseUint(seen.Get(strconv.FormatUint(g.id, 36)), 10, 64)
		asking.Go(func() {
			q := question{NewsOf: repo, Seen: counts[i]}
			var a answer
			var err error
			if g.Name == b.self {
				a = b.serve(ctx, q)
			} else {
				a, err = b.ask(ctx, g.Peer, q)
			}
			if err == nil && a.News != counts[i] {
				counts[i] = a.News
				stop()
			}
		})
	}
	asking.Wait()
	<-ctx.Done()
	next := url.Values{}
	for i, g := range up {
		next.Set(strconv.FormatUint(g.id, 36), strconv.FormatUint(counts[i], 10))
	}
	return next.Encode()
}
