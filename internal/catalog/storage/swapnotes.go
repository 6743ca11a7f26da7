package storage

// Swapping a staged generation for a patch frees its only pieces. If that command is then lost, the catalog may still have the file's
// commit, but neither the pack's key nor the patch's row. So the staged generation of a bundle that files use stays at first, as a
// superseded one that is not placed. The leader writes a note of the swap to the hosts in the background (see package backup), and then
// drops that generation with FreeSwapped. A catalog that has lost the swap reads the note: see lostswaps.go.
//
// The note cannot help a catalog that lacks one of the patch's bases. If there can be such a catalog, the staged generation is placed and
// stays for the grace, like any other that is superseded.

import (
	"crypto/sha256"
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
)

var unnoted = catalog.NewTable[uint64](0xe1).AddedIn(catalog.V7) // superseded generation: the patched one that replaced it

func init() { catalog.RegisterCommand(catalog.V7, "FreeSwapped", FreeSwapped{}) }

// Swap is all that an earlier catalog needs to put a patch in the place of a staged generation.
type Swap struct {
	Replaces uint64
	// KeySum is the SHA-256 of that generation's key. Somebody who has only a retired key of the cluster cannot make it up.
	KeySum [32]byte
	Ref    bundle.Ref // of the patched generation
	Patch  Patch
	Packs  []KeyedPack // the carriers that are packs, in their order
}

// KeyedPack is what it takes to open a pack's pieces.
type KeyedPack struct {
	Ref bundle.Ref
	Key [32]byte
}

// giveWayToPatch ends a generation that was never placed and that no backup needs. It returns the pieces that this condemns.
func giveWayToPatch(tx *catalog.Tx, old, fresh Generation) []Location {
	if !tx.Has(catalog.SwapsOutliveLostCommands) {
		return dropGeneration(tx, old)
	}
	own, _ := bundles.Get(tx.View, fresh.Ref.Hash[:])
	if own.FirstUse == notYet {
		return dropGeneration(tx, old)
	}
	supersede(tx, old, supersession{LastUse: tx.Meta().LastID, Replaced: tx.Now})
	leansOnLater := slices.ContainsFunc(fresh.Patch.Bases(), func(c Carrier) bool {
		base, _ := bundles.Get(tx.View, c.Hash[:])
		return !c.Pack && max(base.Gen, base.FirstUse) > own.FirstUse
	})
	if !leansOnLater && Assess(tx.View, fresh).Standing() >= ToKeepSent { // only RedoSwap makes a patch that is not safe
		unnoted.Put(tx, catalog.IDKey(old.Ref.Gen), fresh.Ref.Gen)
	}
	return nil
}

// AwaitsNote reports whether a generation stays only until the hosts have the note of its swap.
func AwaitsNote(v *catalog.View, gen uint64) bool { return unnoted.Has(v, catalog.IDKey(gen)) }

// UnnotedSwaps returns the oldest swaps that await their notes, by their packs' generations. Under zero are those
// whose patches are gone already, which need no note and have only Replaces.
func UnnotedSwaps(v *catalog.View, limit int) map[uint64][]Swap {
	byPack := map[uint64][]Swap{}
	for k, patchedGen := range unnoted.Scan(v, nil, nil) {
		s, pack := Swap{Replaces: k.U64At(0)}, uint64(0)
		if fresh := PatchedByID(v, patchedGen); fresh.Patch != nil {
			old, _ := GenerationByID(v, s.Replaces)
			s.KeySum, s.Ref, s.Patch = sha256.Sum256(old.Key[:]), fresh.Ref, *fresh.Patch
			for _, c := range s.Patch.Carriers {
				if c.Pack {
					g := CurrentGeneration(v, c.Hash)
					s.Packs = append(s.Packs, KeyedPack{g.Ref, g.Key})
				}
			}
			pack = s.Packs[0].Ref.Gen
		}
		byPack[pack] = append(byPack[pack], s)
		limit--
		if limit == 0 {
			break
		}
	}
	return byPack
}

// FreeSwapped is the leader's word that the hosts have the notes of these generations' swaps.
type FreeSwapped struct{ Gens []uint64 }

// Apply returns the pieces that it has condemned. A generation stays for the grace if its patch is gone or cannot be read, or if a backup
// of lost commands may need it by now.
func (c FreeSwapped) Apply(tx *catalog.Tx) (condemned []Location, _ error) {
	for _, gen := range c.Gens {
		patchedGen, awaits := unnoted.Get(tx.View, catalog.IDKey(gen))
		if !awaits {
			continue
		}
		unnoted.Delete(tx, catalog.IDKey(gen))
		if Assess(tx.View, PatchedByID(tx.View, patchedGen)).Standing() >= ToRead && !ReadBackups(tx.View).need(gen, 0) {
			g, _ := GenerationByID(tx.View, gen)
			condemned = append(condemned, dropGeneration(tx, g)...)
		}
	}
	return condemned, nil
}
