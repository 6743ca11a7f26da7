package recode

// This file makes the patch to store of a bundle that was pushed.
//
// Usually that is the trainer's own, on the previous version, which this stager still has in memory from the last step. Each block is
// then decoded once and hashed. Otherwise the previous version is rebuilt from its carriers, and where a chain of patches must end,
// the blocks are coded again: see levels.go.

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
)

var adopted = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_pushed_bundles_total",
	Help: "Pushed bundles that this stager has checked, by whether it began from a version in its memory, or from the plain base."}, []string{"from"})

// adoptOn makes the patch to store, and checks it against the bundle's hashes.
func (t *task) adoptOn(ctx context.Context, sent Sent, patched pushed.Bundle, announced *question) (l Leaning, member *pack.Member, err error) {
	src := t.coder.bundles.Source(ctx)
	defer src.Close()
	if l, err = t.coder.lean(ctx, src, sent.Plan, announced, t.coder.cluster.Has(catalog.PatchesFormChains)); err != nil {
		return l, nil, err
	} else if len(l.Needs) == 0 || l.HasLostMuch() {
		return l, nil, errNewBase
	} else if !leanOnlyOn(sent.Repo, l.through...) {
		return l, nil, errForeignBase
	}
	go t.coder.keepBases(context.WithoutCancel(ctx), l)
	go t.coder.packer.beginTopUps(context.WithoutCancel(ctx), sent.Flow, l.weakCarriers())

	earlier := slices.Concat(slices.Collect(maps.Keys(sent.Named())), l.below(src))
	room := t.coder.Latest.Room(planLen(patched), earlier)
	defer func() { room.Close(member) }()
	known, release := t.coder.Latest.Borrow(earlier)
	defer release()
	member, err = t.adoptFrom(ctx, src, sent, patched, l, known, room.Bytes)
	if len(known) > 0 && errors.Is(err, bundle.ErrCorrupt) { // The kernel may have taken some of the memory.
		member, err = t.adoptFrom(ctx, src, sent, patched, l, nil, room.Bytes)
	}
	if err == nil {
		t.coder.remember(src, member)
	}
	if err == nil && l.endsChain() {
		chainsEnded.WithLabelValues("during").Inc()
	}
	return l, member, err
}

func (t *task) adoptFrom(ctx context.Context, src *bundleread.Source, sent Sent, patched pushed.Bundle, l Leaning, known pack.Known, into func() []byte) (*pack.Member, error) {
	needs, err := pack.Maker{Source: src, Known: known}.NeedsToAdopt(sent.Plan, l.previous, l.Plan)
	if err != nil {
		return nil, err
	}
	end, err := t.gather(ctx, src, needs)
	defer end()
	if err != nil {
		return nil, err
	}
	blocks := pack.Sent{Plan: sent.Plan}
	for _, b := range patched {
		for _, c := range b.Chunks {
			blocks.Chunks = append(blocks.Chunks, pack.Chunk{Hash: c.Hash, Len: int(c.Size)})
		}
		blocks.Blocks = append(blocks.Blocks, pack.Block{Chunks: len(b.Chunks), Coded: b.Coded})
	}
	member, err := t.make(ctx, src, making{patched.Sections(), func(m pack.Maker) (*pack.Member, error) {
		m.Known, m.Into = known, into
		return m.Adopt(sent.Hash, blocks, l.previous, l.Plan)
	}}, int64(len(sent.Body))+int64(l.costOfDrift(src)*float64(t.size)))
	if err == nil && len(known) > 0 {
		adopted.WithLabelValues("memory").Inc()
	} else if err == nil {
		adopted.WithLabelValues("base").Inc()
	}
	return member, err
}

// LoadDecoded implements latest.Loader. It asks no host.
func (r *Receiver) LoadDecoded(ctx context.Context, hash xet.Hash, table bundle.Table, dst []byte) error {
	ctx, cancel := context.WithTimeout(bundleread.WithoutHosts(ctx), leaderapi.Patience(int64(len(dst))))
	defer cancel()
	refs, err := r.coder.bundles.Current(ctx, hash)
	if err != nil {
		return err
	} else if refs[0] != table.Ref(refs[0].Gen, hash) {
		return errors.New("the hub has the bundle in other frames")
	}
	var parts [][]byte
	for i := range table.Chunks() {
		parts = append(parts, make([]byte, xet.FrameHeaderLen), dst[table.DecodedOffset(i):table.DecodedOffset(i+1)])
	}
	return r.coder.bundles.Read(ctx, refs[0], table, 0, parts, nil)
}

// below lists the intermediates of the previous version, at every depth.
func (l Leaning) below(src pack.Source) (hashes []xet.Hash) {
	for _, x := range l.previous {
		_ = descend(src, x, 0, func(hash xet.Hash, _ level) { hashes = append(hashes, hash) }) // lean has opened them
	}
	return hashes
}

var errForeignBase = errors.New("the previous version leans on another repository")

// leanOnlyOn reports whether the generations are patched, and only on the repository's own bundles. Anybody can come to have
// a patched bundle, by uploading the same bytes. Whether they may read its bases is for the leader to decide, after the commit.
func leanOnlyOn(repo catalog.RepoID, patches ...*storage.Patch) bool {
	return !slices.ContainsFunc(patches, func(p *storage.Patch) bool {
		return p == nil || !p.VisibleTo(func(of catalog.RepoID) bool { return of == repo })
	})
}
