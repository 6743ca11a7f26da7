package storage

// Swapping a staged generation for a patch frees its only pieces. If that command is then lost, the catalog still has the file's
// commit, but neither the pack's key nor the patch's row. Two rules let it read the file all the same:
//
//   - The leader writes each such Swap to the hosts before it proposes the command (see package backup). After a Gap it
//     reads those back, and RedoSwap does them again.
//   - The staged pieces are freed only if every catalog that has the commit also has the patch's bases: see isNeededBeside.

import (
	"crypto/sha256"
	"iter"
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
)

func init() { catalog.RegisterCommand(catalog.V7, "RedoSwap", RedoSwap{}) }

// Swap is all that an earlier catalog needs to put a patch in the place of a staged generation.
type Swap struct {
	Replaces uint64
	// KeySum is the SHA-256 of that generation's key. Somebody who has only a retired key of the cluster cannot make it up.
	KeySum  [32]byte
	Ref     bundle.Ref // as in Member
	Patch   Patch
	Pack    bundle.Ref
	PackKey [32]byte
}

// StagedSwaps describes the members that replace generations which have never been placed.
func (c RecordPack) StagedSwaps(v *catalog.View) (swaps []Swap) {
	if !v.Has(catalog.SwapsOutliveLostCommands) || len(c.Members) > MaxMembers || slices.ContainsFunc(c.Members, c.isMalformed) {
		return nil
	}
	for _, m := range c.Members {
		old, isStaged := onlyStaged(v, m.Replaces)
		if !isStaged {
			continue
		}
		if supports, mayLean := m.supports(v); mayLean {
			swaps = append(swaps, Swap{m.Replaces, sha256.Sum256(old.Key[:]), m.Ref, c.patchOf(m, supports), c.Ref, c.Key})
		}
	}
	return swaps
}

// onlyStaged returns a generation, and whether it is its bundle's current one and has never been placed.
func onlyStaged(v *catalog.View, gen uint64) (Generation, bool) {
	g, exists := GenerationByID(v, gen)
	return g, exists && !g.Placed && !IsSuperseded(v, gen)
}

// isNeededBeside reports whether a bundle's staged generation must stay although a patch replaces it. That is so if the patch is not safe,
// or leans on something that was stored or first used after the bundle's own first use.
func isNeededBeside(v *catalog.View, fresh Generation) bool {
	if !v.Has(catalog.SwapsOutliveLostCommands) {
		return false
	}
	own, _ := bundles.Get(v, fresh.Ref.Hash[:])
	return Assess(v, fresh).Standing() < ToKeepSent || slices.ContainsFunc(fresh.Patch.Bases(), func(c Carrier) bool {
		base, _ := bundles.Get(v, c.Hash[:])
		return max(base.Gen, base.FirstUse) > own.FirstUse
	})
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

// oldestSwapped is the key under which a view remembers the first of PerhapsSwapped.
type oldestSwapped struct{}

// mayBeLostPack reports whether a generation may be the pack of a lost swap that is yet to be done again.
func mayBeLostPack(v *catalog.View, gen uint64) bool {
	if !ResultMayBeLost(v, gen) {
		return false
	}
	memo := catalog.Memo[oldestSwapped, uint64](v)
	oldest, known := memo[oldestSwapped{}]
	if !known {
		for g := range PerhapsSwapped(v) {
			oldest = g.Ref.Gen
			break
		}
		memo[oldestSwapped{}] = oldest
	}
	return oldest != 0 && oldest < gen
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

// RedoSwap takes the next step in doing a lost swap again, if the generation that it replaced cannot be read. The first step inherits
// the pack, whose pieces are then adopted as orphans. The second swaps the patch in, once all its carriers can be read.
//
// The lost command may have been refused, or never proposed. Then the pack has no pieces, and the second step never comes.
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
	pack, _ := GenerationByID(v, s.Pack.Gen)
	row, isSuperseded := superseded.Get(v, catalog.IDKey(s.Pack.Gen))
	if bundles.Has(v, s.Pack.Hash[:]) { // another of its members has been swapped in
		pack, isSuperseded = CurrentGeneration(v, s.Pack.Hash), false
	} else if pack.Ref != s.Pack && !MayInherit(v, s.Pack.Gen) {
		return nil
	}
	if pack.Ref.Gen == 0 || isSuperseded && !slices.Contains(row.StandsInFor, s.Replaces) {
		return s.inheritPack
	}
	for _, c := range s.Patch.Carriers {
		g, dropped := CurrentWithDropped(v, c.Hash)
		if c.Hash == s.Pack.Hash {
			g = pack
		}
		if !HealthInReach(v, g).Readable() || dropped.Meets(c.Chunks) {
			return nil
		}
	}
	return s.swapIn
}

func (s Swap) inheritPack(tx *catalog.Tx) {
	k := catalog.IDKey(s.Pack.Gen)
	if !generations.Has(tx.View, k) {
		inherit(tx, Generation{Ref: s.Pack, Key: s.PackKey, Placed: true})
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
	if !bundles.Has(tx.View, s.Pack.Hash[:]) {
		inherited, _ := GenerationByID(tx.View, s.Pack.Gen)
		superseded.Delete(tx, catalog.IDKey(s.Pack.Gen))
		tally(tx, inherited, +1)
		pack := inherited.cloned()
		pack.Placed = len(pack.Copies) == 0 // only placement frees the copies
		changeGeneration(tx, inherited, pack)
		putNewBundle(tx, s.Pack.Hash, bundleRow{Gen: s.Pack.Gen, Pack: true})
	}
	for _, c := range s.Patch.Carriers {
		row, _ := bundles.Get(tx.View, c.Hash[:])
		keepChunks(tx, c.Hash, row, c.Chunks)
	}
	fresh := Generation{Ref: s.Ref, Patch: &s.Patch}
	fresh.Ref.Gen = tx.NewID()
	replaceGeneration(tx, CurrentGeneration(tx.View, s.Ref.Hash), fresh) // inventories delete any piece that this condemns
}
