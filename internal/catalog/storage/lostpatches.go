package storage

import "granary/internal/catalog"

func init() { catalog.RegisterCommand(catalog.V6, "GiveUpPatches", GiveUpPatches{}) }

// looksLost reports whether most of the pieces of the patch's pack have been found missing, or their nodes have been removed.
func (p *Patch) looksLost(v *catalog.View) bool {
	pack := CurrentGeneration(v, p.Pack().Hash)
	return !pack.HealthBy(func(p Piece, _ uint8) bool { return !p.Missing && NodeByID(v, p.Node).ID != 0 }).Readable()
}

// GiveUpPatches makes at most MaxMembers patched generations let go of their carriers. Each bundle is then a plain one that has
// lost all its shards, which an upload replaces.
//
// Nothing may send it, since a pack that looks lost can come back. It is here to apply the logs of version 6.
type GiveUpPatches struct{ Gens []uint64 }

// Apply skips those whose patch does not look lost.
func (c GiveUpPatches) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	for _, gen := range c.Gens {
		if g := PatchedByID(tx.View, gen); g.Patch != nil && g.Patch.looksLost(tx.View) {
			lost := Generation{Ref: g.Ref, Shards: make(Pieces, Shards), Placed: true}
			lost.Ref.Gen = tx.NewID()
			replaceGeneration(tx, g, lost)
		}
	}
	return none, nil
}
