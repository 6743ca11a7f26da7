package verify

import (
	"context"
	"iter"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/piece"
)

// window is what the catalog lists on one node in a range of generations, in order of name. It is read before the node
// is asked, so a piece that the listing lacks is truly absent, and not just new. The exception is
// hostDigests.narrowWindow, which makes sure of that in another way.
type window struct {
	piece.Range
	pieces []disks.Expected
	// listing is set if the node has been asked already. Both it and pieces may then leave out what is known to match.
	listing *piece.ListPage
}

// stagedWindows reads the staged bundles, and gives each stager one window with all its pieces.
func (x *Inventory) stagedWindows() (func(context.Context, storage.Node) iter.Seq2[window, error], error) {
	var all piece.Range
	copies := map[catalog.NodeID][]disks.Expected{}
	err := x.tenure.Read(func(v *catalog.View) {
		all.ToGen = v.Meta().LastID + 1
		for g := range storage.StagedGenerations(v, 0) {
			for at, listed := range g.Pieces() {
				if at.Index == storage.CopyIndex || g.Holds(at) {
					copies[at.Node] = append(copies[at.Node], disks.Expect(&g, at, listed))
				}
			}
		}
	})
	for _, pieces := range copies {
		slices.SortFunc(pieces, disks.ByName)
	}
	return func(_ context.Context, n storage.Node) iter.Seq2[window, error] {
		return func(yield func(window, error) bool) { yield(window{Range: all, pieces: copies[n.ID]}, nil) }
	}, err
}

// compare lists one window of a node: it marks what the node lacks, and deletes its strays. A failure to delete
// goes into unswept, and once that is set no more are deleted. Nor are those of a host that does not count yet.
func (x *Inventory) compare(ctx context.Context, n storage.Node, w window, unswept *error) (found Findings, err error) {
	want := w.pieces
	var absent, back []storage.Location
	strays := &straySweep{Strays: x.strays, node: n, onlyLooks: isReturningHost(n), unswept: unswept}
	defer func() { found.Strays, found.Spared, found.Unclaimed = strays.deleted, strays.spared, strays.unclaimed }()
	listing, cancel := context.WithTimeout(ctx, disks.ListTime)
	defer cancel()
	pages := x.disks.Pages(listing, n, w.Range)
	if w.listing != nil {
		pages = func(yield func(piece.ListPage, error) bool) { yield(*w.listing, nil) }
	}
	for page, err := range pages {
		if err != nil {
			return found, err
		}
		var d disks.Difference
		want, d = disks.ComparePage(want, page)
		absent, back = append(absent, disks.Locate(n.ID, d.Lacks...)...), append(back, disks.Locate(n.ID, d.Back...)...)
		ofLostCommands, err := x.countOfLostCommands(listing, n.ID, d.Extra)
		if err != nil {
			return found, err
		}
		found.OfLostCommands += ofLostCommands
		if err := strays.add(listing, d.Extra); err != nil {
			return found, err
		}
	}
	if err := x.welcomeBack(ctx, n, back); err != nil {
		return found, err
	}
	if found.Missing, err = x.marker.MarkAbsent(ctx, absent); err != nil {
		return found, err
	}
	if *unswept == nil {
		strays.finish(ctx)
	}
	return found, nil
}

// countOfLostCommands counts those of a node's unlisted pieces that are unclaimed.
func (x *Inventory) countOfLostCommands(ctx context.Context, node catalog.NodeID, unlisted []piece.Info) (count int, err error) {
	if len(unlisted) == 0 {
		return 0, nil
	}
	err = x.tenure.ReadInTurn(ctx, len(unlisted), func(v *catalog.View) {
		for _, have := range unlisted {
			if seen, _ := disks.Identify(v, node, have); !seen.Stored && storage.IsUnclaimedPiece(v, seen.At) {
				count++
			}
		}
	})
	return count, err
}

// welcomeBack takes pieces that are marked as missing and are in the node's listing again. Those that were only absent
// from a listing count again at once. Those that failed a read, or that the first release marked, must first be read,
// which happens when their node has restarted.
func (x *Inventory) welcomeBack(ctx context.Context, n storage.Node, pieces []storage.Location) error {
	for batch := range slices.Chunk(pieces, tenure.StepItems) {
		var back []storage.Location
		var reads []*dispatch.Task
		err := x.tenure.Read(func(v *catalog.View) {
			for _, at := range batch {
				if piece, listed := storage.PieceAt(v, at); piece.OnlyAbsent() {
					back = append(back, at)
				} else if listed && !n.Verified {
					g, _ := storage.GenerationByID(v, at.Gen)
					reads = append(reads, dispatch.NewCheck(x.health.Picture(), &g, leaderapi.Recheck, []storage.Location{at}, dispatch.Rebuilt))
				}
			}
		})
		x.dispatcher.Offer(reads...)
		if err == nil && len(back) > 0 {
			err = x.marker.clearAbsent(ctx, n, back)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
