package upkeep

import (
	"context"
	"iter"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// call tries a call to a node a few times, and gives up as soon as probes find the node down.
func (l *leader) call(ctx context.Context, n storage.Node, do func(context.Context) error) error {
	return l.callWithin(ctx, n, callTime, do)
}

// callWithin is call with another limit on each try.
func (l *leader) callWithin(ctx context.Context, n storage.Node, limit time.Duration, do func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for clock.Sleep(ctx, 2*tick) == nil && l.picture.Load().node(n.ID).up {
		}
		cancel()
	}()
	return clock.Retry(ctx, callTries, clock.Steady(tick), func() error {
		ctx, stop := context.WithTimeout(ctx, limit)
		defer stop()
		return do(ctx)
	})
}

// list returns a page from the incarnation of the node that n describes.
func (l *leader) list(ctx context.Context, n storage.Node, r piece.Range) (page piece.ListPage, err error) {
	err = l.call(ctx, n, func(ctx context.Context) (err error) {
		page, err = l.stores.List(ctx, n.Peer(), r)
		return err
	})
	if err == nil && page.Boot != n.BootID {
		err = errRestarted
	}
	return page, err
}

// pages lists a range of a node's pieces.
func (l *leader) pages(ctx context.Context, n storage.Node, r piece.Range) iter.Seq2[piece.ListPage, error] {
	return piece.Pages(r, func(r piece.Range) (piece.ListPage, error) { return l.list(ctx, n, r) })
}

// expected is a piece that the catalog lists on a node.
type expected struct {
	name    piece.Name
	size    int64
	missing bool
}

func expect(g *storage.Generation, at storage.Location, listed *storage.Piece) expected {
	return expected{piece.NameAt(at), pieceLen(g.Ref, at), listed.Missing}
}

// difference is how one page of a node's listing differs from the catalog.
type difference struct {
	lacks []piece.Name // absent or of the wrong size, and not yet marked as missing
	back  []piece.Name // marked as missing, but there with the right size
	extra []piece.Info // not listed on this node
}

// mergePage compares a page with the start of want, and returns the rest of want. Both are in order.
func mergePage(want []expected, page piece.ListPage) (rest []expected, d difference) {
	pass := func(held bool) {
		if !held && !want[0].missing {
			d.lacks = append(d.lacks, want[0].name)
		} else if held && want[0].missing {
			d.back = append(d.back, want[0].name)
		}
		want = want[1:]
	}
	for _, have := range page.Pieces {
		for len(want) > 0 && want[0].name.Compare(have.Name) < 0 {
			pass(false)
		}
		if len(want) > 0 && want[0].name == have.Name {
			pass(want[0].size == have.Size)
		} else {
			d.extra = append(d.extra, have)
		}
	}
	for !page.More && len(want) > 0 {
		pass(false)
	}
	return want, d
}

// sighting is a piece in a node's listing, with what the catalog knows of it.
type sighting struct {
	at     storage.Location
	size   int64
	stored bool               // the catalog has its generation
	fits   bool               // its size is right for that generation
	twins  []storage.Location // pieces of the same name that the catalog lists on other nodes
}

// identify looks a piece up in the catalog. It also returns the generation, which is zero unless it is stored.
func identify(v *catalog.View, node catalog.NodeID, have piece.Info) (sighting, storage.Generation) {
	at := have.Name.On(node)
	g, stored := storage.GenerationByID(v, at.Gen)
	seen := sighting{at: at, size: have.Size, stored: stored, fits: stored && have.Size == pieceLen(g.Ref, at)}
	for listed := range g.Pieces() {
		if listed.Node != node && piece.NameAt(listed) == have.Name {
			seen.twins = append(seen.twins, listed)
		}
	}
	return seen, g
}

func locate(node catalog.NodeID, names ...piece.Name) (pieces []storage.Location) {
	for _, n := range names {
		pieces = append(pieces, n.On(node))
	}
	return pieces
}

func pieceLen(ref bundle.Ref, at storage.Location) int64 {
	if at.Index == storage.CopyIndex {
		return ref.Len()
	}
	return erasure.ShardLen(ref)
}

// shardReader reads shards from the hosts in a picture.
func (l *leader) shardReader(p *picture) *shardio.Fleet {
	return shardio.NewWithRoster(l.Cluster.RPC, func() *remote.Roster { return p.roster })
}
