package faults

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"granary/internal/dev/hubclient"
)

const (
	pruners = 3
	// lateBy bounds how long a manifest is held back. Cleanup takes about half as long to drop its chunks.
	lateBy = 5 * time.Second
)

// pruner gives compaction work, and races with it. It starts an upload that builds on a whole file. Before that
// upload's manifest is sent, it replaces the file with one that has only its first part, and squashes the history.
// So the manifest arrives before, while or after the rest is dropped.
type pruner struct {
	user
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
	push := func(c *hubclient.Client, start []byte) Event {
		return p.pushGivenModel(pushing, c, mainOf(repo), model{p.newMarker(), slices.Concat(start, p.noise(100))})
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
		p.think(lateBy / 2)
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

func (u user) noise(n int) []byte {
	b := make([]byte, n)
	_, _ = io.ReadFull(rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032x", u.rng.Uint64()))), b) // it cannot fail
	return b
}

// beforeManifest is a transport that calls a function before it sends a manifest.
type beforeManifest func()

var prunersTransport = hubclient.NewTransport()

func (hold beforeManifest) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasSuffix(r.URL.Path, "/shards") {
		hold()
	}
	return prunersTransport.RoundTrip(r)
}

// awaitCompaction requires that some bundle is compacted after the first so many.
func (r *run) awaitCompaction(ctx context.Context, before int64) {
	r.await(ctx, "a bundle is compacted", func(context.Context) error {
		if r.compacted.Load() == before {
			return fmt.Errorf("still %d have been", before)
		}
		return nil
	})
}
