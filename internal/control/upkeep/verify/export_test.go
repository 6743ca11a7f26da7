package verify

import (
	"context"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// These give the tests in package verify_test access to internals. Those tests need package upkeeptest, which imports this one.

const Convincing, DoubtsAtOnce = convincing, doubtsAtOnce

func (a *Auditor) SpotCheck(now time.Time) error { return a.spotCheck(now) }

func (x *Inventory) HostWindow(ctx context.Context, n storage.Node, part piece.Range) ([]disks.Expected, *piece.ListPage, error) {
	w, err := x.hosts.hostWindow(ctx, n, part)
	return w.pieces, w.listing, err
}

// Judge returns what a deep fsck makes of a bundle after an audit with this result.
func Judge(p *fleet.Picture, g *storage.Generation, r leaderapi.Result) (readable, lost bool) {
	c := checkup{deep: true, silent: map[storage.Location]bool{}, broken: map[uint64]bool{}}
	c.note(&dispatch.Task{Ticket: leaderapi.Ticket{Gen: g.Ref.Gen}}, r)
	return c.health(p, g).Readable(), c.isLost(p, g)
}

func (x *Inventory) SetLeastGrace(d time.Duration) { x.leastGrace = d }

func (m *Marker) ReadWhole(ctx context.Context, host rpc.Peer, at storage.Location, size int64) error {
	return m.readWhole(ctx, host, at, size)
}

// Review does what a plain fsck does about the hosts' doubts, and returns the shards that it leaves unchecked.
func (d *Doubts) Review(ctx context.Context, a *Auditor, patience time.Duration) (map[storage.Location]bool, error) {
	c := newCheckup(false)
	d.patience = patience
	return c.silent, d.review(ctx, a, forOperator, c)
}

func (d *Doubts) TellHost(ctx context.Context, host storage.Node) error { return d.tell(ctx, host) }
