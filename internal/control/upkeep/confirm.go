package upkeep

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/hedge"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// After a roll call the catalog may list pieces that lost commands deleted. Inventories find that out, but take a
// while. Until then the leader asks for the very pieces that a command would rest on, before it proposes the command.

// resting is a command that succeeds, or saves an upload, on the strength of bundles that are stored already.
type resting interface {
	RestsOn(*catalog.View) []xet.Hash
}

var errUnconfirmed = errors.New("too few hosts have answered since the control nodes started again to show that a bundle is still there")

// ConfirmPieces marks those of the pieces under a command that turn out to be gone. A node that does not
// answer keeps its pieces, as any absent node does. But the command has to wait if a bundle could not be read without those.
func (k *Service) ConfirmPieces(ctx context.Context, command any) error {
	cmd, ok := command.(resting)
	if !ok {
		return nil
	}
	l := k.current.Load()
	if l == nil || l.ctx.Err() != nil {
		return remote.ErrNotLeader
	}
	return l.confirmPieces(ctx, cmd)
}

func (l *leader) confirmPieces(ctx context.Context, cmd resting) error {
	var doubtful map[catalog.NodeID][]expected
	if err := l.read(func(v *catalog.View) { doubtful = l.doubtfulPieces(v, cmd) }); err != nil || len(doubtful) == 0 {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, hostPatience)
	defer cancel()
	asking, cutoff := hedge.WithCutoff(asking, hedge.FixedGrace(hubPatience)) // a few slow nodes must not hold up every push
	defer cutoff.Stop()
	var answered sync.Map
	absent := rpc.Each(slices.Collect(maps.Keys(doubtful)), func(id catalog.NodeID) []storage.Location {
		n := l.picture.Load().node(id)
		if !n.up {
			return nil
		}
		lacks, err := l.lacking(asking, n.Node, doubtful[id])
		answered.Store(id, err == nil)
		if err == nil {
			cutoff.Count(len(doubtful)/2 + 1)
		}
		return locate(id, lacks...)
	})
	if _, err := l.markAbsent(ctx, slices.Concat(absent...)); err != nil || ctx.Err() != nil {
		return cmp.Or(err, ctx.Err())
	}
	silent := map[storage.Location]bool{}
	for id, pieces := range doubtful {
		if ok, _ := answered.Load(id); ok != true {
			for _, p := range pieces {
				silent[p.name.On(id)] = true
			}
		}
	}
	return l.checkReadableWithout(silent)
}

// checkReadableWithout fails if some generation is readable only by counting the given pieces.
func (l *leader) checkReadableWithout(pieces map[storage.Location]bool) (unconfirmed error) {
	err := l.read(func(v *catalog.View) {
		checked := map[uint64]bool{}
		for at := range pieces {
			if checked[at.Gen] {
				continue
			}
			checked[at.Gen] = true
			g, _ := storage.GenerationByID(v, at.Gen)
			listed := storage.HealthOf(v, g)
			for at, p := range g.Pieces() {
				p.Missing = p.Missing || pieces[at] // only in this copy of the record
			}
			if listed.Readable() && !storage.HealthOf(v, g).Readable() {
				unconfirmed = errUnconfirmed
			}
		}
	})
	return cmp.Or(err, unconfirmed)
}

// doubtfulPieces lists the pieces under a command that count, are from before the last
// gap, and lie on a node that has not been listed since.
func (l *leader) doubtfulPieces(v *catalog.View, cmd resting) map[catalog.NodeID][]expected {
	gap := storage.LastGap(v).To
	if gap == 0 {
		return nil
	}
	p, unlisted := l.picture.Load(), map[catalog.NodeID]bool{}
	for _, m := range p.members {
		if _, listed := l.listed.Load(m.ID); listed || m.Role == storage.Gateway || m.Lost {
			continue
		}
		if storage.IsSearched(v, m.ID) {
			l.listed.Store(m.ID, true)
		} else {
			unlisted[m.ID] = true
		}
	}
	if len(unlisted) == 0 {
		return nil
	}
	doubtful := map[catalog.NodeID][]expected{}
	for _, hash := range cmd.RestsOn(v) {
		g := storage.CurrentGeneration(v, hash)
		for at, held := range g.Pieces() {
			if unlisted[at.Node] && at.Attempt <= gap && storage.NodeByID(v, at.Node).Counts(*held) {
				doubtful[at.Node] = append(doubtful[at.Node], expected{name: piece.NameAt(at), size: pieceLen(g.Ref, at)})
			}
		}
	}
	return doubtful
}

// lacking returns those of the pieces that the node does not have. After an error it returns those found so far.
// A checkpoint's generations lie close together, so one page answers for many of them.
//
// The node may have restarted since the catalog last heard, as after a power cut. Its pieces count all the same.
func (l *leader) lacking(ctx context.Context, n storage.Node, want []expected) (lacks []piece.Name, _ error) {
	slices.SortFunc(want, func(a, b expected) int { return a.name.Compare(b.name) })
	want = slices.Compact(want)
	for after := (*piece.Name)(nil); len(want) > 0; {
		var page piece.ListPage
		if err := l.call(ctx, n, func(ctx context.Context) (err error) {
			page, err = l.stores.List(ctx, n.Peer(), piece.Range{FromGen: want[0].name.Gen, ToGen: want[len(want)-1].name.Gen + 1, After: after})
			return err
		}); err != nil {
			return lacks, err
		}
		var d difference
		want, d = mergePage(want, page)
		lacks = append(lacks, d.lacks...)
		if page.More {
			after = &page.Pieces[len(page.Pieces)-1].Name
		}
	}
	return lacks, nil
}
