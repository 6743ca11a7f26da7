// Package rollout collects what servers report about their pulls, and sums it up for the operator.
//
// Any gateway accepts a report, and passes it to the server's keepers, which are the three gateways that rendezvous hashing
// picks for it. Whenever a gateway comes, goes or restarts, the others pass their reports on again. So the reports survive the
// loss of any two gateways at once, including those of servers that have finished and exited. Followers' latest reports are also
// saved on disk, so they survive a restart of all. Where even so some may be missing, a status says that it is partial.
//
// For a status, one gateway asks them all. Each sums up the servers for which it comes first among those that answer, so only
// counts and stragglers travel, and each server counts once.
//
// A follower is a server that runs `granary pull --follow`, and so pulls again whenever its revision moves.
package rollout

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/progress"
	"granary/internal/format/refname"
	"granary/internal/rpc"
)

const (
	deliverEvery = 100 * time.Millisecond
	expireEvery  = 100 // rounds of deliveries
	// callTime bounds a call to another gateway.
	callTime = 2 * time.Second
	// fillTime is how long a gateway that has just started needs to hear of its servers, from them or from another gateway.
	fillTime = 5 * time.Second
)

const (
	deliverMethod rpc.Method[delivery, struct{}] = "/v6/gateway/reports"
	askMethod     rpc.Method[question, answer]   = "/v6/gateway/sums"
)

// network is how a Board reaches the others, and the catalog.
type network struct {
	self    string
	up      func() view // includes this gateway
	deliver func(context.Context, rpc.Peer, delivery) error
	ask     func(context.Context, rpc.Peer, question) (answer, error)
	// roster returns the gateways that have not been removed, up or not.
	roster func() []remote.Member
	// lastMove returns a command that is no earlier than the last that moved a tag.
	lastMove func(context.Context, catalog.RepoID, string) (uint64, error)
	standing func(ctx context.Context, user, repo string) (standing, error)
}

// Board is one gateway's share of the reports.
type Board struct {
	network
	file       string      // where it saves the followers' rows, or empty
	filled     atomic.Bool // it has run for fillTime
	refilledBy sync.Map    // maps the name of each gateway that has given it its rows to a giver
	failed     sync.Map    // maps a gateway's name to the time when it last failed to answer a question

	mu       sync.Mutex
	table    table
	view     view
	outboxes map[string]*outbox // by the name of each other gateway in view
	doubts   doubts
	news     [newsSlots]news
	hurry    chan struct{} // is sent to when an outbox has news
}

// New returns the Board of the gateway with this name and folder. It may take spare bytes of memory beyond those of leastRows.
func New(cluster *remote.Client, self, dir string, spare int64) *Board {
	b := newBoard(spare, network{
		self: self,
		up: func() view {
			up := view{newGateway(rpc.Peer{Name: self}, 0)}
			for _, g := range cluster.Roster().WithRole(storage.Gateway) {
				if g.Up && g.Name != self {
					up = append(up, newGateway(g.Peer(), g.BootID))
				}
			}
			slices.SortFunc(up, func(a, b gateway) int { return strings.Compare(a.Name, b.Name) })
			return up
		},
		deliver: func(ctx context.Context, to rpc.Peer, d delivery) error {
			_, err := deliverMethod.Call(ctx, cluster.RPC, to, d)
			return err
		},
		ask: func(ctx context.Context, to rpc.Peer, q question) (answer, error) {
			return askMethod.Call(ctx, cluster.RPC, to, q)
		},
		roster: func() []remote.Member {
			others := slices.DeleteFunc(cluster.Roster().WithRole(storage.Gateway), func(g remote.Member) bool { return g.Name == self })
			return append(others, remote.Member{Node: cluster.Self(), Up: true}) // The leader may not have noticed this start yet.
		},
		lastMove: func(ctx context.Context, repo catalog.RepoID, tag string) (uint64, error) {
			last, err := remote.Fresh(ctx, cluster, freshness.LastReassigned{Repo: repo, Rev: refname.TagPrefix + tag})
			return last.Command, err
		},
		standing: func(ctx context.Context, user, repo string) (standing, error) {
			return readStanding(ctx, cluster, user, repo)
		},
	})
	b.restore(filepath.Join(dir, savedName))
	return b
}

func newBoard(spare int64, n network) *Board {
	return &Board{network: n, hurry: make(chan struct{}, 1), table: table{spareRows: int(spare / largestRow)}, view: view{newGateway(rpc.Peer{Name: n.self}, 0)}}
}

// IsOutsider reports whether a reader of a repository has no role in it, and is no operator.
func IsOutsider(who accounts.Identity, repo repos.Repo) bool {
	role, _ := who.AccessTo(repo.Owner, repo.ID)
	return role == accounts.NoAccess && !who.Operator
}

// Record stores a report. The caller has checked it, and that the user may read the repository.
// askedFor is the name by which the server knows the repository.
func (b *Board) Record(user string, isOutsider bool, repo, askedFor string, id catalog.RepoID, report progress.Report) {
	r := &row{User: user, Repo: repo, RepoID: id, Report: report, IsOutsiders: isOutsider}
	if !r.asksFor(askedFor) {
		r.Alias = askedFor
	}
	b.record(r)
}

// RecordLateStop stores the checked report of a follower that has been stopped, and whose user can no longer find its repository.
func (b *Board) RecordLateStop(user, askedFor string, report progress.Report) {
	b.record(&row{User: user, Repo: askedFor, Report: report, IsLateStop: true})
}

func (b *Board) record(r *row) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r.Heard = clock.Now().UnixMilli()
	b.passOn(r)
	if r.mayEndAWait() {
		b.hurryUp()
	}
}

// Releases sums up the reports.
func (b *Board) Releases(ctx context.Context, cluster *remote.Client) ([]Release, error) {
	current, err := b.readHeads(ctx, cluster)
	if err != nil {
		return nil, err
	}
	sums, _ := b.gather(ctx, question{Releases: true, Heads: current})
	return listReleases(sums.Releases, clock.Now()), ctx.Err()
}

// Register adds the routes that other gateways call.
func (b *Board) Register(mux *http.ServeMux) {
	deliverMethod.Handle(mux, func(_ context.Context, d delivery) (none struct{}, _ error) {
		b.take(d)
		return none, nil
	})
	askMethod.Handle(mux, func(ctx context.Context, q question) (answer, error) { return b.serve(ctx, q), nil })
}

// Run passes reports on and forgets old ones, until ctx ends.
func (b *Board) Run(ctx context.Context) error {
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	deliveries.Go(func() {
		// Gateways that start together are unsure until they have heard from each other, so each is asked as soon as it is up.
		for round := 1; ctx.Err() == nil; round++ {
			b.refill(ctx, round%int(fillTime/deliverEvery) == 0)
			_ = clock.Sleep(ctx, deliverEvery)
		}
	})
	deliveries.Go(func() { b.keepSaving(ctx) })
	deliveries.Go(func() { b.deliverNews(ctx, &deliveries) })
	for round := 0; clock.Sleep(ctx, deliverEvery) == nil; round++ {
		b.filled.Store(time.Duration(round)*deliverEvery >= fillTime)
		if round%expireEvery == 0 {
			b.mu.Lock()
			b.table.expire(clock.Now())
			b.mu.Unlock()
		}
		b.startDeliveries(ctx, &deliveries)
	}
	return nil
}
