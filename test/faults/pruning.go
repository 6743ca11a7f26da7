package faults

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"granary/internal/catalog"
	controls "granary/internal/catalog/remote"
	"granary/internal/client/stockmimic"
)

const (
	pruners = 3
	// lateBy bounds how long a manifest is held back.
	lateBy = 20 * time.Second
)

// pruner gives compaction work, and races with it. It starts to upload a file again, which sends no chunk. Before that
// upload's manifest is sent, it replaces the file with one that has only its first part, and squashes the history.
// The manifest follows in the second cleanup pass from then, so just before, while or after the rest is dropped.
type pruner struct {
	user
	catalog       *controls.Client
	name, givenUp int
}

func (p *pruner) run(ctx context.Context) {
	for ; ctx.Err() == nil; p.think(200 * time.Millisecond) {
		p.prune(ctx)
	}
}

func (p *pruner) prune(ctx context.Context) {
	repo := p.repo(p.User, fmt.Sprint("pruned-", p.name, "-", p.givenUp))
	pushing, cancel := context.WithTimeout(context.Background(), atHome+lateBy)
	defer cancel()
	c, whole := p.anyGateway(repo), p.noise(4*weightsSize)
	push := func(c *stockmimic.Client, weights []byte) Event {
		return p.pushGivenModel(pushing, c, mainOf(repo), model{marker: p.newMarker(), weights: weights})
	}
	p.History.create(pushing, c, repo)
	if push(c, whole).failure() != nil {
		return
	}
	late := p.anyGateway(repo)
	late.Transport = beforeManifest(sync.OnceFunc(func() {
		// A squash with no answer would excuse any later loss, so the name is given up.
		if push(c, whole[:2*weightsSize]).failure() == nil && p.History.squash(pushing, c, repo).Outcome == Unknown {
			p.givenUp++
		}
		awaitPasses(ctx, p.catalog, 2)
		p.think(150 * time.Millisecond)
	}))
	push(late, whole)

	// What is left must be readable, before the next round's squash can hide its loss.
	p.think(time.Second)
	persist(ctx, func(ctx context.Context) Event {
		c := p.anyGateway(repo)
		head := p.History.head(ctx, c, mainOf(repo), 0)
		if head.Outcome != OK {
			return head
		}
		return p.History.pull(ctx, c, mainOf(repo), head.Commit, p.rng.IntN(2) == 0, nil)
	})
}

// awaitPasses returns when n more cleanup passes have begun, or after lateBy.
func awaitPasses(ctx context.Context, c *controls.Client, n uint64) {
	ctx, cancel := context.WithTimeout(ctx, lateBy)
	defer cancel()
	for until := uint64(0); ctx.Err() == nil; time.Sleep(25 * time.Millisecond) {
		if m, err := controls.Peek(ctx, c, catalog.GetMeta{}); err == nil {
			if until = cmp.Or(until, m.CleanupPass+n); m.CleanupPass >= until {
				return
			}
		}
	}
}

func (u user) noise(n int) []byte {
	b := make([]byte, n)
	_, _ = io.ReadFull(rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032x", u.rng.Uint64()))), b) // it cannot fail
	return b
}

// beforeManifest is a transport that calls a function before it sends a manifest.
type beforeManifest func()

var prunersTransport = stockmimic.NewTransport()

func (hold beforeManifest) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasSuffix(r.URL.Path, "/shards") {
		hold()
	}
	return prunersTransport.RoundTrip(r)
}
