package rollout

// This file takes each report to the gateways that keep it.

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"granary/internal/rendezvous"
	"granary/internal/rpc"
)

const (
	numKeepers = 3
	// rowsInDelivery bounds a message between gateways.
	rowsInDelivery = 2000
	redeliverAfter = time.Second
)

type gateway struct {
	rpc.Peer
	id   uint64 // a hash of its name
	boot uint64 // changes when it restarts
}

func newGateway(peer rpc.Peer, boot uint64) gateway {
	return gateway{peer, xxhash.Sum64String(peer.Name), boot}
}

// view lists the gateways that one of them takes to be up, in order of name.
type view []gateway

func (v view) ids() (ids []uint64) {
	for _, g := range v {
		ids = append(ids, g.id)
	}
	return ids
}

// digest is equal for views that choose the same keepers.
func (v view) digest() uint64 { return rendezvous.Score(0, v.ids()...) }

// isAmongFirst reports whether fewer than n of the gateways come before this one as keepers of a server.
func isAmongFirst(n int, gateways []uint64, this, server uint64) bool {
	own := rendezvous.Score(this, server)
	for i := 0; i < len(gateways) && n > 0; i++ {
		if rendezvous.Score(gateways[i], server) > own {
			n--
		}
	}
	return n > 0
}

// server is the same for all of a server's rows, which must be summed up together.
func (r *row) server() uint64 {
	return rendezvous.Score(xxhash.Sum64String(r.User), xxhash.Sum64String(r.Report.Server))
}

// delivery is some rows for one of their keepers.
type delivery struct {
	Rows []*row
	View uint64 // the digest of the sender's
}

// outbox has the rows that wait to be delivered to one gateway.
type outbox struct {
	rows    map[rowID]*row
	sending []*row // those of the delivery that is under way
	due     time.Time
	// lateAt is when the gateway counts as lacking these rows, unless a delivery succeeds first. It is zero if there are none.
	lateAt time.Time
}

type rowID struct {
	user string
	releaseKey
	server           string
	started          int64
	prepares, isPast bool
}

func (o *outbox) add(r *row, most int) {
	id := rowID{r.User, releaseKey{r.Repo, r.Report.Commit}, r.Report.Server, r.Report.Started, r.Report.Prepares, r.IsPast}
	if old := o.rows[id]; old == nil && len(o.rows) < most || old != nil && r.isLater(old) {
		o.rows[id] = r
	}
	if o.lateAt.IsZero() {
		o.lateAt = time.Now().Add(lateAfter)
	}
}

// mostWaiting bounds an outbox, so that together they can just pass on a full table.
func (b *Board) mostWaiting() int { return numKeepers * b.table.maxRows() / max(len(b.outboxes), 1) }

// passOn gives a row to each of its keepers. The caller has locked mu.
func (b *Board) passOn(r *row) {
	ids, server := b.view.ids(), r.server()
	for _, g := range b.view {
		switch {
		case !isAmongFirst(numKeepers, ids, g.id, server):
		case g.Name == b.self:
			b.keep(r)
		default:
			b.outboxes[g.Name].add(r, b.mostWaiting())
		}
	}
}

func (b *Board) take(d delivery) {
	b.mu.Lock()
	defer b.mu.Unlock()
	// A sender that sees other gateways than this one does may have left a keeper out.
	disagrees := d.View != b.view.digest()
	for _, r := range d.Rows {
		if r != nil && b.keep(r) && disagrees {
			b.passOn(r)
		}
	}
}

// refill has a gateway that has just started fetch its rows from the others. They would send those once their rosters showed
// it, but by then they may have been restarted too.
// With again, it also asks those that were unsure of the rows that they gave.
func (b *Board) refill(ctx context.Context, again bool) {
	b.mu.Lock()
	isUnsure := b.isUnsure()
	b.mu.Unlock()
	if b.filled.Load() && !isUnsure {
		return
	}
	up := b.up()
	q := question{Among: up.ids(), KeptBy: xxhash.Sum64String(b.self)}
	asked := slices.DeleteFunc(slices.Clone(up), func(g gateway) bool {
		gave := b.giver(g.Name)
		return gave.wasSure || gave.hasGiven && !again || b.hasJustFailed(g)
	})
	for i, a := range b.askEach(ctx, asked, q) {
		if a != nil {
			b.take(delivery{a.Rows, up.digest()})
			b.refilledBy.Store(asked[i].Name, giver{hasGiven: true, wasSure: !a.Unsure, isNew: a.IsNew})
		}
	}
	b.noteRefills()
}

// adopt passes every row on again if the gateways have changed. The caller has locked mu.
func (b *Board) adopt(next view) {
	if slices.EqualFunc(b.view, next, func(x, y gateway) bool { return x.id == y.id && x.boot == y.boot }) {
		return
	}
	rows := slices.Collect(b.table.all)
	for _, o := range b.outboxes {
		rows = slices.AppendSeq(append(rows, o.sending...), maps.Values(o.rows))
	}
	b.view, b.outboxes = next, map[string]*outbox{}
	for _, g := range next {
		if g.Name != b.self {
			b.outboxes[g.Name] = &outbox{rows: map[rowID]*row{}}
		}
	}
	for _, r := range rows {
		b.passOn(r)
	}
	for _, o := range b.outboxes {
		if len(o.rows) > 0 {
			o.lateAt = time.Now() // These are old, and a new keeper already answers for them.
		}
	}
}

// startDeliveries begins one to each gateway that has rows waiting and none under way.
func (b *Board) startDeliveries(ctx context.Context, running *sync.WaitGroup) {
	up := b.up()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.adopt(up)
	b.noteRoster(up)
	digest := up.digest()
	for _, g := range up {
		o := b.outboxes[g.Name]
		if o == nil || len(o.rows) == 0 || o.sending != nil || time.Now().Before(o.due) {
			continue
		}
		d := delivery{View: digest}
		for id, r := range o.rows {
			if len(d.Rows) == rowsInDelivery {
				break
			}
			d.Rows = append(d.Rows, r)
			delete(o.rows, id)
		}
		o.sending = d.Rows
		running.Go(func() { b.send(ctx, g, o, d) })
	}
}

func (b *Board) send(ctx context.Context, to gateway, from *outbox, d delivery) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	err := b.deliver(ctx, to.Peer, d)
	b.mu.Lock()
	defer b.mu.Unlock()
	from.sending = nil
	// A gateway of an earlier release has no such route. It gets its rows when it restarts.
	if status := rpc.Status(err); err == nil || status == http.StatusNotFound || status == http.StatusForbidden {
		if len(from.rows) == 0 {
			from.lateAt = time.Time{}
		} else if len(d.Rows) < rowsInDelivery { // The rest have come since.
			from.lateAt = time.Now().Add(lateAfter)
		}
		if slices.ContainsFunc(slices.Collect(maps.Values(from.rows)), (*row).mayEndAWait) {
			b.hurryUp()
		}
		return
	}
	from.due = time.Now().Add(redeliverAfter)
	for _, r := range d.Rows { // If the gateways have changed meanwhile, adopt has passed them on.
		from.add(r, b.mostWaiting())
	}
	from.lateAt = time.Now()
}
