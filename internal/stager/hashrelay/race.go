package hashrelay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/bundleread"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/hedge"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
)

var (
	sparesStarted = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_check_spares_total",
		Help: "Parts of SHA-256 checks that went to another node, because one had failed or fallen silent."})
	wrongStates = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_check_wrong_hashes_total",
		Help: "Parts of SHA-256 checks for which a node's result differed from that of two others. Its memory is probably bad."}, []string{"node"})
)

const (
	// A worker that has the state and sends no beat for silentFor gets a spare, and after giveUpAfter it is dropped.
	silentFor   = time.Second
	giveUpAfter = 30 * time.Second
)

var errNoAgreement = fmt.Errorf("%w: no two nodes compute the same SHA-256 of it", bundleread.ErrUnreadable)

// race runs one leg on as many workers as it takes to get enough equal results. It is a hedge.Race.
type race struct {
	*Client
	leg   Leg
	from  *baton
	votes int

	ended   chan *try
	trying  sync.WaitGroup
	asked   []remote.Member
	running []*try
	results map[State][]remote.Member
	best    State // the result with the most votes
	// failure is why this gateway's own worker failed. Its bytes are then out of anyone's reach, so no more are asked.
	failure error
	// upgrading says that a node has refused the leg as one of an earlier release does.
	upgrading bool
	// sourceIsSlow says that the bytes crawl to a spare too, so more spares would only slow them further.
	sourceIsSlow bool
	askedLenders bool
}

// try is the leg on one node.
type try struct {
	node   remote.Member
	began  time.Time
	cancel context.CancelFunc
	heard  atomic.Bool  // a beat has come since the last tick
	crawl  atomic.Int64 // as in the last beat
	silent time.Duration
	late   bool // it has been given a spare, or is not counted on
	// standsIn says that it is this gateway's own try in place of a slow keeper. It may be waiting for hosts that the keeper would not need.
	standsIn bool
	ifLent   bool // see order.OnlyIfLent
	dropped  bool // it has been cancelled for crawling like another

	state State
	err   error
}

func (c *Client) race(ctx context.Context, leg Leg, from *baton, votes int) (State, error) {
	r := &race{Client: c, leg: leg, from: from, votes: votes, ended: make(chan *try), results: map[State][]remote.Member{}}
	ctx, cancel := context.WithCancel(ctx)
	defer r.trying.Wait()
	defer cancel()
	if err := hedge.Run(ctx, r, r.ended, beatEvery); err != nil {
		return "", err
	}
	for _, t := range r.running {
		if t.crawl.Load() > 0 && !t.dropped {
			r.shun(t.node, true)
		}
	}
	for state, nodes := range r.results {
		if state != r.best {
			slog.Warn("a node computed a wrong SHA-256, so its memory may be bad", "node", nodes[0].Name)
			wrongStates.WithLabelValues(nodes[0].Name).Inc()
		}
	}
	return r.best, nil
}

func (r *race) Done() bool { return len(r.results[r.best]) >= r.votes }

// Plan starts tries until those that are on time could bring the votes that are missing.
func (r *race) Plan(ctx context.Context) error {
	missing := r.votes - len(r.results[r.best])
	for _, t := range r.running {
		if !t.late && !t.dropped && (t.crawl.Load() == 0 || r.sourceIsSlow) {
			missing--
		}
	}
	if lender, _ := r.cluster.Roster().Member(r.leg.Lender); lender.Up && !r.shunned.Has(lender.ID) {
		r.leg.Lender = 0
		r.start(ctx, lender, order{Leg: r.leg, OnlyIfLent: true})
	} else if missing > 0 && r.failure == nil {
		nodes, keeperIsSlow := r.rank(r.leg)
		keeper, hasKeeper := kept.Keeper(r.cluster.Roster(), cmp.Or(r.leg.near, r.leg.Refs[0].Gen))
		if hasKeeper && slices.ContainsFunc(r.running, func(t *try) bool { return t.crawl.Load() > 0 }) {
			// The keeper may be well again, and has the bytes that its stand-in is waiting for.
			nodes = slices.Insert(slices.DeleteFunc(nodes, func(m remote.Member) bool { return m.ID == keeper.ID }), 0, keeper)
		}
		nodes = slices.DeleteFunc(nodes, func(m remote.Member) bool {
			return slices.ContainsFunc(r.asked, func(asked remote.Member) bool { return asked.ID == m.ID })
		})
		if len(nodes) == 0 || nodes[0].ID != keeper.ID {
			r.askLenders(ctx)
		}
		for _, node := range nodes[:min(missing, len(nodes))] {
			r.start(ctx, node, order{Leg: r.leg, KeeperIsSlow: keeperIsSlow})
		}
	}
	switch {
	case len(r.running) > 0:
		return nil
	case r.failure != nil:
		return r.failure
	case r.upgrading && len(r.results) == 1 && r.isSelf(r.results[r.best][0]):
		// This gateway is the first to be upgraded, so it has to give the second opinion too.
		r.start(ctx, r.results[r.best][0], order{Leg: r.leg})
		return nil
	}
	return fmt.Errorf("generation %d: %w", r.leg.Refs[0].Gen, errNoAgreement)
}

// askLenders offers an awaited leg of a patched bundle to all gateways, since one may still have the bytes that the client sent.
// They could not give a second opinion, because a node must not vote twice.
func (r *race) askLenders(ctx context.Context) {
	if isPatched := r.leg.near != 0 && r.leg.near != r.leg.Refs[0].Gen; !isPatched || !r.leg.Awaited || r.votes > 1 || r.askedLenders {
		return
	}
	r.askedLenders = true
	for _, m := range r.cluster.Roster().WithRole(storage.Gateway) {
		if m.Up || r.isSelf(m) {
			r.start(ctx, m, order{Leg: r.leg, OnlyIfLent: true}).late = true
		}
	}
}

func (r *race) start(ctx context.Context, node remote.Member, o order) *try {
	if !o.OnlyIfLent {
		if len(r.asked) >= r.votes {
			sparesStarted.Inc()
		}
		r.asked = append(r.asked, node)
	}
	own, cancel := context.WithCancel(ctx)
	t := &try{node: node, began: time.Now(), cancel: cancel, standsIn: r.isSelf(node) && o.KeeperIsSlow, ifLent: o.OnlyIfLent}
	r.running = append(r.running, t)
	r.trying.Go(func() {
		defer cancel()
		if r.isSelf(node) {
			t.state, t.err = r.own.runHere(own, o, r.from)
		} else {
			t.state, t.err = runThere(own, r.cluster.RPC, node.Peer(), o, r.from, func(crawl int64) {
				t.heard.Store(true)
				if t.crawl.Swap(crawl) == 0 && crawl > 0 {
					hedge.LateChecker.Count(1)
				}
			})
		}
		select {
		case r.ended <- t:
		case <-ctx.Done():
		}
	})
	return t
}

// Handle takes the result of a try.
func (r *race) Handle(ctx context.Context, t *try) (replan bool, _ error) {
	r.running = slices.DeleteFunc(r.running, func(other *try) bool { return other == t })
	switch {
	case t.err == nil:
		r.results[t.state] = append(r.results[t.state], t.node)
		if len(r.results[t.state]) > len(r.results[r.best]) {
			r.best = t.state
		}
	case ctx.Err() != nil:
	case t.dropped || t.ifLent && r.isSelf(t.node):
	case r.isSelf(t.node):
		r.failure = t.err
	case !t.late && !errors.Is(t.err, errLegFailed):
		r.shun(t.node, false)
		refusal, _ := errors.AsType[*rpc.Error](t.err)
		r.upgrading = r.upgrading || refusal != nil && refusal.Status == http.StatusForbidden
	}
	return !r.Done(), nil
}

// Judge finds the tries that need a spare: those that are silent, and those whose node another leg has found at fault.
func (r *race) Judge() error {
	r.dropCrawlers()
	for _, t := range r.running {
		t.silent += beatEvery
		if t.heard.Swap(false) || !r.from.isKnown() || r.isSelf(t.node) {
			t.silent = 0
		}
		switch {
		case t.silent > giveUpAfter:
			t.cancel()
		case t.late:
		case t.standsIn && r.from.isKnown() && time.Since(t.began) > hedge.LeastShun:
			t.late = true
		case t.silent > silentFor:
			t.late = true
			r.shun(t.node, true)
		case r.shunned.Of(t.node.ID).BeganAfter(t.began):
			t.late = true
		}
	}
	return nil
}

// dropCrawlers keeps only as many crawling tries as votes are missing. A try may crawl because of its own link, so Plan gives it
// a spare. If that crawls too, both are waiting for the same slow hosts. The earlier one is ahead, and stays unless it is far slower.
func (r *race) dropCrawlers() {
	crawling := slices.DeleteFunc(slices.Clone(r.running), func(t *try) bool { return t.crawl.Load() == 0 || t.late || t.dropped })
	for len(crawling) > r.votes-len(r.results[r.best]) {
		worst := len(crawling) - 1
		for i, t := range crawling {
			if 3*t.crawl.Load() < crawling[worst].crawl.Load() {
				worst = i
			}
		}
		crawling[worst].cancel()
		crawling[worst].dropped, r.sourceIsSlow = true, true
		crawling = slices.Delete(crawling, worst, worst+1)
	}
}
