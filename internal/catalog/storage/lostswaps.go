package storage

// This file lets a catalog that has lost a swap make it again, from its note: see swapnotes.go.

import (
	"crypto/sha256"
	"iter"
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/xet"
)

func init() { catalog.RegisterCommand(catalog.V7, "RedoSwap", RedoSwap{}) }

// onlyStaged returns a generation, and whether it is its bundle's current one and has never been placed.
func onlyStaged(v *catalog.View, gen uint64) (Generation, bool) {
	g, exists := GenerationByID(v, gen)
	return g, exists && !g.Placed && !IsSuperseded(v, gen)
}

// AnyStagedBeforeGap reports whether PerhapsSwapped has anything to look at.
func AnyStagedBeforeGap(v *catalog.View) bool {
	for gen := range StagedSince(v, 0) {
		return gen < LastGap(v).From
	}
	return false
}

// PerhapsSwapped yields, in order, the generations that lost commands may have swapped for patches. Each was staged before the last gap, and
// cannot be read from the nodes that are up and have been searched since.
func PerhapsSwapped(v *catalog.View) iter.Seq[Generation] {
	return func(yield func(Generation) bool) {
		isShown := func(p Piece, _ uint8) bool { return pieceCounts(v, p) && !v.IsDown(p.Node) && IsSearched(v, p.Node) }
		gap := LastGap(v)
		for gen := range StagedSince(v, 0) {
			if gen >= gap.From {
				return
			}
			if g, isStaged := onlyStaged(v, gen); isStaged && !g.HealthBy(isShown).Readable() && !yield(g) {
				return
			}
		}
	}
}

// anySwapped is the key under which a view remembers whether PerhapsSwapped yields anything.
type anySwapped struct{}

// mayBeLostPack reports whether a generation may be a pack of a lost swap that is yet to be done again.
func mayBeLostPack(v *catalog.View, gen uint64) bool {
	if !ResultMayBeLost(v, gen) {
		return false
	}
	memo := catalog.Memo[anySwapped, bool](v)
	some, known := memo[anySwapped{}]
	if !known {
		for range PerhapsSwapped(v) {
			some = true
			break
		}
		memo[anySwapped{}] = some
	}
	return some
}

// NeedsSwapsOf reports whether the hosts must keep the swaps of a pack, however old they are.
func NeedsSwapsOf(v *catalog.View, pack uint64) bool {
	return IsUnclaimed(v, pack) || ReadBackups(v).isForeign(pack) || mayBeLostPack(v, pack)
}

// awaitsSwaps reports whether the generation is an inherited pack that may be the only way to a staged generation's bytes.
func (s supersession) awaitsSwaps(v *catalog.View) bool {
	return slices.ContainsFunc(s.StandsInFor, func(gen uint64) bool {
		_, isStaged := onlyStaged(v, gen)
		return isStaged
	})
}

// RedoSwap takes the next step in doing a lost swap again, if the generation that it replaced cannot be read. The first steps inherit
// the packs, whose pieces are then adopted as orphans. The last swaps the patch in, once all its carriers can be read.
type RedoSwap struct{ Swap Swap }

// IsDue reports whether the command would take a step.
func (c RedoSwap) IsDue(v *catalog.View) bool { return c.Swap.nextStep(v) != nil }

// Apply implements Command.
func (c RedoSwap) Apply(tx *catalog.Tx) (struct{}, error) {
	if step := c.Swap.nextStep(tx.View); step != nil {
		step(tx)
	}
	return struct{}{}, nil
}

// nextStep returns nil if there is nothing to do now.
func (s Swap) nextStep(v *catalog.View) func(*catalog.Tx) {
	old, isStaged := onlyStaged(v, s.Replaces)
	if !isStaged || sha256.Sum256(old.Key[:]) != s.KeySum || Assess(v, old).Standing() >= ToRead {
		return nil
	}
	inherited := map[xet.Hash]Generation{}
	for _, pack := range s.newPacks(v) {
		g, _ := GenerationByID(v, pack.Ref.Gen)
		if g.Ref != pack.Ref && !MayInherit(v, pack.Ref.Gen) {
			return nil
		}
		if row, _ := superseded.Get(v, catalog.IDKey(pack.Ref.Gen)); !slices.Contains(row.StandsInFor, s.Replaces) {
			return func(tx *catalog.Tx) { s.inheritPack(tx, pack) }
		}
		inherited[pack.Ref.Hash] = g
	}
	for _, c := range s.Patch.Carriers {
		g, dropped := CurrentWithDropped(v, c.Hash)
		if pack, isNew := inherited[c.Hash]; isNew {
			g = pack
		}
		if !HealthInReach(v, g).Readable() || dropped.Meets(c.Chunks) {
			return nil
		}
	}
	return s.swapIn
}

// newPacks returns the packs that are not yet bundles of this catalog.
func (s Swap) newPacks(v *catalog.View) []KeyedPack {
	return slices.DeleteFunc(slices.Clone(s.Packs), func(p KeyedPack) bool { return bundles.Has(v, p.Ref.Hash[:]) })
}

func (s Swap) inheritPack(tx *catalog.Tx, pack KeyedPack) {
	k := catalog.IDKey(pack.Ref.Gen)
	if !generations.Has(tx.View, k) {
		inherit(tx, Generation{Ref: pack.Ref, Key: pack.Key, Placed: true})
		b := ReadBackups(tx.View)
		b.InheritedAt = tx.NewID()
		backups.Put(tx, nil, b)
	}
	row, _ := superseded.Get(tx.View, k)
	row.StandsInFor = append(row.StandsInFor, s.Replaces)
	superseded.Put(tx, k, row)
}

// swapIn lets the patch lean even on chunks that have been closed or retired since, because there is no other way to the bundle.
func (s Swap) swapIn(tx *catalog.Tx) {
	for _, p := range s.newPacks(tx.View) {
		inherited, _ := GenerationByID(tx.View, p.Ref.Gen)
		superseded.Delete(tx, catalog.IDKey(p.Ref.Gen))
		tally(tx, inherited, +1)
		pack := inherited.cloned()
		pack.Placed = len(pack.Copies) == 0 // only placement frees the copies
		changeGeneration(tx, inherited, pack)
		putNewBundle(tx, p.Ref.Hash, bundleRow{Gen: p.Ref.Gen, Pack: true})
	}
	for _, c := range s.Patch.Carriers {
		row, _ := bundles.Get(tx.View, c.Hash[:])
		keepChunks(tx, c.Hash, row, c.Chunks)
	}
	fresh := Generation{Ref: s.Ref, Patch: &s.Patch}
	fresh.Ref.Gen = tx.NewID()
	replaceGeneration(tx, CurrentGeneration(tx.View, s.Ref.Hash), fresh)
}
