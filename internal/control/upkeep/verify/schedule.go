package verify

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
)

// triesInPeriod is how many times in one period a host is asked for its regular listing, if it fails to give that.
const triesInPeriod = 16

// WatchStagers gives every reachable stager an inventory again and again, with a pause between, until the tenure
// ends. After slow inventories the pause is up to four times as long.
func (x *Inventory) WatchStagers(pause time.Duration) {
	ctx := x.tenure.Context()
	for took := time.Duration(0); clock.Sleep(ctx, max(pause, min(4*took, 4*pause))) == nil; {
		began := time.Now()
		_, err := x.Take(ctx, storage.Stager, x.health.Picture().Reachable(storage.Stager))
		x.tenure.LogFailure("an inventory", err)
		took = time.Since(began)
	}
}

// StartListings starts an inventory of each reachable host that has finished none within the period, under this leader or an
// earlier one. It does not wait for them, and leaves the hosts that are not verified to StartDue.
func (x *Inventory) StartListings(period time.Duration) error {
	if err := x.marker.agendas.inherit(x.tenure); err != nil {
		return err
	}
	for _, n := range x.health.Picture().Reachable(storage.Host) {
		x.marker.agendas.edit(n.ID, func(a *agenda) {
			if n.Verified && !a.listing && isDue(a.Listed, period, clock.Now()) && time.Since(a.listingEnded) >= period/triesInPeriod {
				a.listing = true
				x.tenure.Go(func() { x.list(n) })
			}
		})
	}
	return nil
}

func (x *Inventory) list(host storage.Node) {
	ctx := x.tenure.Context()
	defer x.marker.agendas.edit(host.ID, func(a *agenda) { a.listing, a.listingEnded = false, time.Now() })
	if x.listings.Acquire(ctx, 1) != nil {
		return
	}
	defer x.listings.Release(1)
	_, err := x.Take(ctx, storage.Host, []storage.Node{host})
	x.tenure.LogFailure("an inventory", err)
}

// StartDue starts an inventory for each node that is due one of its own, usually because it has just come back.
// It does not wait for them.
func (x *Inventory) StartDue() {
	for _, n := range x.health.StartInventories() {
		x.tenure.Go(func() { x.takeDue(n) })
	}
}

func (x *Inventory) takeDue(node storage.Node) {
	var found Outcome
	var err error
	if node.Role == storage.Gateway { // it stores no pieces
		err = x.recordVerified(x.tenure.Context(), node)
	} else {
		found, err = x.Take(x.tenure.Context(), node.Role, []storage.Node{node})
	}
	x.tenure.LogFailure("an inventory", errors.Join(err, x.health.Refresh()))
	if found.Missing > 0 {
		slog.Warn("a node came back without some of its pieces", "name", node.Name, "pieces", found.Missing)
	}
	x.health.EndInventory(node, found.Failed[node.ID], err)
}

// TakeAll gives every stager and host an inventory, and adopts their orphans. It returns how many strays it deleted,
// and the nodes that it could not ask.
func (x *Inventory) TakeAll(ctx context.Context) (strays int, unreached map[catalog.NodeID]bool, _ error) {
	if err := x.health.ProbeAll(ctx); err != nil {
		return 0, nil, err
	}
	p, unreached := x.health.Picture(), map[catalog.NodeID]bool{}
	for _, role := range []storage.Role{storage.Stager, storage.Host} {
		nodes := p.Reachable(role)
		found, err := x.Take(ctx, role, nodes)
		if err != nil {
			return strays, nil, err
		}
		strays += found.Strays
		for _, n := range p.Nodes {
			if n.Role == role && (found.Failed[n.ID] != nil || !slices.Contains(nodes, n.Node)) {
				unreached[n.ID] = true
			}
		}
	}
	if err := x.health.Refresh(); err != nil {
		return strays, nil, err
	}
	return strays, unreached, x.orphans.Adopt(ctx)
}
