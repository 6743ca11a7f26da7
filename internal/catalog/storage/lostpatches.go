package storage

// A patched bundle that is lost cannot be made plain, so it would keep its bases on the hosts for ever, even purged ones. That is
// right while a host's return or an upload could still mend it. Once its own pack is gone for good, neither can.

import "granary/internal/catalog"

func init() { catalog.RegisterCommand(catalog.V6, "GiveUpPatches", GiveUpPatches{}) }

// IsGoneForGood reports whether the patch could not be read even if every node returned. So most of its pack's pieces have been
// found missing, or their nodes have been removed.
func (p *Patch) IsGoneForGood(v *catalog.View) bool {
	pack := CurrentGeneration(v, p.Pack().Hash)
	return !pack.HealthBy(func(p Piece, _ uint8) bool { return !p.Missing && NodeByID(v, p.Node).ID != 0 }).Readable()
}

// GiveUpPatches makes at most MaxMembers patched generations let go of their carriers. Each bundle is then a plain one that has
// lost all its shards, which an upload replaces.
type GiveUpPatches struct{ Gens []uint64 }

// Apply skips those whose patch is not gone for good.
func (c GiveUpPatches) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	for _, gen := range c.Gens {
		if g := PatchedByID(tx.View, gen); g.Patch != nil && g.Patch.IsGoneForGood(tx.View) {
			lost := Generation{Ref: g.Ref, Shards: make(Pieces, Shards), Placed: true}
			lost.Ref.Gen = tx.NewID()
			replaceGeneration(tx, g, lost)
		}
	}
	return none, nil
}
