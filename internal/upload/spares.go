package upload

// This file decides which copies of a race are late, and what is done about them.

import (
	"context"
	"slices"

	"granary/internal/catalog/storage"
)

// excusesHead reports whether a chain without a receipt is late only as all chains are, so that more copies would make it worse.
func (r *race) excusesHead() bool {
	r.isExcused = len(r.receipts) == 0 && r.head.received.Load() > r.head.noted && r.stagers.keepsPace(r.head)
	if r.isExcused {
		r.laggards() // this notes how far the copies are
	}
	return r.isExcused
}

// relieve goes round the laggards and gives them spares, as far as the budget allows. It reports whether it did anything.
func (r *race) relieve(ctx context.Context) (acted bool) {
	laggards := r.laggards()
	onTime := r.quorum.InFlight() - len(laggards)
	for n := r.quorum.Missing() - onTime; n > 0 && (r.quorum.Untried() > 0 || r.hasChain()) && (r.put.IsPack || r.stagers.budget.Spend()); n-- {
		for _, c := range laggards {
			r.goRound(c)
		}
		r.startSpare(ctx)
		acted = true
	}
	return acted
}

// rescue is for copies that are far behind. It ends the chain, and gives each a spare if any copy has shown that it can be done sooner.
func (r *race) rescue(ctx context.Context) {
	spares := r.quorum.Missing()
	if len(r.receipts) == 0 {
		spares = min(spares, storage.Copies+1-r.quorum.InFlight())
	}
	for c := range r.quorum.Running() {
		r.goRound(c)
	}
	for range spares {
		r.startSpare(ctx)
	}
}

// laggards lists the copies that a spare would overtake. It is called every half of the time that the first copy
// took, so those are the ones that would need over two more calls to finish, at their pace since the last. A copy whose
// bytes have all arrived, and whose sync hangs, has no pace at all. It leaves out those that are only held up by the copy that they read.
func (r *race) laggards() (slow []*stagerCopy) {
	for c := range r.quorum.Running() {
		received := c.received.Load()
		if r.in.exactLen()-received >= 2*(received-c.noted) {
			slow = append(slow, c)
		}
		c.noted = received
	}
	return slices.DeleteFunc(slices.Clone(slow), func(c *stagerCopy) bool { return slices.Contains(slow, c.source) })
}

// watch acts on what the leader knows of the stagers. It is needed because a machine that loses
// power closes no connection, and if all three stagers lose power, no copy lags behind another.
//
// A copy whose stager has restarted can never finish, so it is cancelled. One whose stager has only
// gone silent may still finish, so it gets a spare.
func (r *race) watch(ctx context.Context) {
	roster, silent := r.cluster.Roster(), 0
	for c := range r.quorum.Running() {
		now, _ := roster.Member(c.to.ID)
		if now.BootID != c.lastSeen.BootID {
			r.quorum.Cancel(c)
		} else if c.lastSeen.Up && !now.Up {
			silent++
			r.goRound(c)
		}
		c.lastSeen = now
	}
	for range silent {
		r.startSpare(ctx)
	}
}

func (r *race) startSpare(ctx context.Context) {
	if r.quorum.Start(ctx) {
		sparesStarted.Inc()
	}
}

// shunIfOvertaken is called for a copy that is given up. It is the stager's fault only if one that was asked later came
// first.
func (r *race) shunIfOvertaken(c *stagerCopy) {
	if c.number < r.newest {
		r.stagers.shun(c.to.ID)
	}
}
