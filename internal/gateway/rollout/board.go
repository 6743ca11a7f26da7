// Package rollout collects what servers report about their pulls, and sums it up for the operator.
//
// Any gateway accepts a report, and every gateway has a copy of them all, in memory only. Four times a second, each gateway
// exchanges its changes with the gateway whose name comes first among those that answer. If that is not the same one as
// last time, the two exchange everything. So the reports survive for as long as any gateway does, including those of
// servers that have finished and exited.
//
// A follower is a server that runs `granary pull --follow`, and so pulls again whenever its revision moves.
package rollout

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/progress"
	"granary/internal/rpc"
)

const (
	exchangeEvery = 250 * time.Millisecond
	expireEvery   = 4 // exchanges
	exchangeTime  = 2 * time.Second
	// fillTime is how long a gateway that has just started needs to hear of every follower, from it or from another gateway.
	fillTime = 5 * time.Second
)

const exchangeMethod rpc.Method[changes, changes] = "/v1/gateway/pulls"

// changes is both the request and the reply of an exchange.
type changes struct {
	Board uint64 // the sender's id
	Rows  []row
	// In a request, Since is how far the caller has read the other board's changes. In the reply, it is how far Rows
	// bring the caller.
	Since cursor
}

// cursor is a position in the numbered changes of one board.
type cursor struct{ Board, Change uint64 }

// link is how far this board has exchanged changes with another.
type link struct {
	read cursor
	sent uint64
}

// Board is one gateway's copy of the reports.
type Board struct {
	id     uint64      // random, so that a gateway that has restarted counts as another board
	filled atomic.Bool // it has run for fillTime

	mu    sync.Mutex
	table table
}

// New returns an empty Board.
func New() *Board { return &Board{id: rand.Uint64() | 1} }

// Record stores a report. The caller has checked it, and that the user may read the repository.
func (b *Board) Record(user, repo string, id catalog.RepoID, r progress.Report) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.table.put(row{User: user, Repo: repo, RepoID: id, Heard: clock.Now().UnixMilli(), Report: r}, b.id)
}

// Releases sums up the reports.
func (b *Board) Releases(ctx context.Context, cluster *remote.Client) ([]Release, error) {
	read, err := b.readHeads(ctx, cluster)
	if err != nil {
		return nil, err
	}
	current := heads{}
	for rev, head := range read {
		current[rev] = head.Commit
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.table.releases(clock.Now(), current), nil
}

// Register adds the route that other gateways call.
func (b *Board) Register(mux *http.ServeMux) {
	exchangeMethod.Handle(mux, func(_ context.Context, in changes) (changes, error) { return b.answer(in), nil })
}

// Run exchanges changes and forgets old reports, until ctx ends.
func (b *Board) Run(ctx context.Context, cluster *remote.Client) error {
	var l link
	for round := 0; clock.Sleep(ctx, exchangeEvery) == nil; round++ {
		b.filled.Store(time.Duration(round)*exchangeEvery >= fillTime)
		if round%expireEvery == 0 {
			b.mu.Lock()
			b.table.expire(clock.Now())
			b.mu.Unlock()
		}
		b.exchangeWithFirst(ctx, cluster, &l)
	}
	return nil
}

// exchangeWithFirst exchanges changes with the first gateway, in order of name, that answers. It tries only those that
// come before this one, so the first gateway that is alive calls nobody, and all the others call it.
func (b *Board) exchangeWithFirst(ctx context.Context, cluster *remote.Client, l *link) {
	gateways := cluster.Roster().WithRole(storage.Gateway)
	slices.SortFunc(gateways, func(a, b remote.Member) int { return strings.Compare(a.Name, b.Name) })
	for _, g := range gateways {
		if g.Name >= cluster.Self().Name {
			return
		}
		call := func(out changes) (changes, error) {
			ctx, cancel := context.WithTimeout(ctx, exchangeTime)
			defer cancel()
			return exchangeMethod.Call(ctx, cluster.RPC, g.Peer(), out)
		}
		if g.Up && b.exchange(l, call) == nil {
			return
		}
	}
}

// exchange sends the rows that have changed here since the last exchange, and takes those that have changed there.
func (b *Board) exchange(l *link, call func(changes) (changes, error)) error {
	b.mu.Lock()
	rows, sent := b.table.since(l.sent, l.read.Board)
	b.mu.Unlock()
	in, err := call(changes{Board: b.id, Rows: rows, Since: l.read})
	if err != nil {
		return err
	}
	if in.Board != l.read.Board {
		sent = 0 // This is another board than last time, so the next exchange sends it everything.
	}
	*l = link{in.Since, sent}
	b.take(in)
	return nil
}

func (b *Board) answer(in changes) changes {
	b.take(in)
	if in.Since.Board != b.id {
		in.Since.Change = 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	rows, last := b.table.since(in.Since.Change, in.Board)
	return changes{Board: b.id, Rows: rows, Since: cursor{b.id, last}}
}

func (b *Board) take(in changes) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range in.Rows {
		b.table.put(r, in.Board)
	}
}
