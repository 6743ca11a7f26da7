package catalogtest

import (
	"crypto/sha256"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// PatchLen is the size of each patch in a pack from Pack.
const PatchLen = 10

// Pack returns the command that records a pack as the open generation gen, staged on the first three stagers. Each list of
// hashes is a stored bundle and then its bases. The pack has no real bytes, so its members can be judged but not read.
func Pack(v *catalog.View, gen uint64, repo catalog.RepoID, members ...[]xet.Hash) storage.RecordPack {
	c := storage.RecordPack{Repo: repo, Ref: bundle.Ref{Gen: gen, Hash: sha256.Sum256(catalog.IDKey(gen).Str("pack")),
		BodyLen: uint32(PatchLen * len(members)), TableLen: uint32(bundle.TableLen(1 + len(members)))}}
	for _, n := range must.Get(storage.ListNodes{}.Run(v)) {
		if n.Role == storage.Stager && len(c.Receipts) < storage.Copies {
			c.Receipts = append(c.Receipts, storage.Receipt{Node: n.ID, BootID: n.BootID, Index: storage.CopyIndex})
		}
	}
	for i, hashes := range members {
		ref, at := storage.CurrentGeneration(v, hashes[0]).Ref, uint16(1+i)
		m := storage.Member{Ref: ref, Replaces: ref.Gen, Place: storage.Place{First: at, Index: at, End: at + 1}, Len: PatchLen}
		for _, base := range hashes[1:] {
			m.Bases = append(m.Bases, storage.Carrier{Hash: base, Chunks: bundle.Chunks(0, storage.CurrentGeneration(v, base).Ref.Chunks()), Repo: repo})
		}
		c.Members = append(c.Members, m)
	}
	return c
}
