package verify

import (
	"context"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/disks"
	"granary/internal/piece"
)

// These give the tests in package verify_test access to internals. Those tests need package upkeeptest, which imports this one.

const Convincing, DoubtsAtOnce = convincing, doubtsAtOnce

func (a *Auditor) SpotCheck(now time.Time) error { return a.spotCheck(now) }

func (x *Inventory) HostWindow(ctx context.Context, n storage.Node, part piece.Range) ([]disks.Expected, *piece.ListPage, error) {
	w, err := x.hosts.hostWindow(ctx, n, part)
	return w.pieces, w.listing, err
}

func (x *Inventory) SetLeastGrace(d time.Duration) { x.leastGrace = d }
