package catalog

import (
	"iter"
	"strings"
	"time"

	"granary/internal/format/xet"
)

var lastCleanup = newTable[time.Time](0x30)

func init() {
	registerCommand(V1, "RestorePieces", RestorePieces{})
	registerCommand(V1, "FinishCleanup", FinishCleanup{})
}

// Piece finds a piece that its generation lists.
func (v *View) Piece(at Location) (Piece, bool) {
	g, _ := v.Generation(at.Gen)
	if p := g.piece(at); p != nil {
		return *p, true
	}
	return Piece{}, false
}

// Referenced reports whether a committed file uses the bundle.
func (v *View) Referenced(hash xet.Hash) bool {
	b, _ := bundles.get(v, hash[:])
	return b.Refs > 0
}

// StagedGenerations is Generations for those that have staged copies.
func (v *View) StagedGenerations(from uint64) iter.Seq[Generation] {
	return func(yield func(Generation) bool) {
		for gen := range v.Staged(from) {
			if g, _ := v.Generation(gen); !yield(g) {
				return
			}
		}
	}
}

// RestorePieces counts missing pieces again, because they have been read and found good.
type RestorePieces struct {
	Pieces []Location
	Lives  map[NodeID]uint32 // of their nodes, from before the reads
}

// Apply ignores a node that has restarted since. It may have come back empty,
// and its inventory would not have looked for a piece that was missing already.
func (c RestorePieces) Apply(tx *Tx) (struct{}, error) {
	for _, at := range c.Pieces {
		g, _ := tx.Generation(at.Gen)
		life, known := c.Lives[at.Node]
		if p := g.piece(at); p != nil && p.Missing && known && life == tx.Node(at.Node).Life {
			p.Missing = false
			tx.changeGeneration(g, g)
		}
	}
	return struct{}{}, nil
}

// FinishCleanup notes that a whole pass is done.
type FinishCleanup struct{}

// Apply implements Command.
func (FinishCleanup) Apply(tx *Tx) (struct{}, error) {
	lastCleanup.put(tx, nil, tx.Now)
	return struct{}{}, nil
}

// LastCleanup is when the last whole pass ended, or zero.
func (v *View) LastCleanup() time.Time {
	t, _ := lastCleanup.get(v, nil)
	return t
}

// FileGenerations yields each bundle of a file, with the zero Generation for one that is gone.
func (v *View) FileGenerations(repo RepoID, sum SHA256) iter.Seq2[xet.Hash, Generation] {
	return func(yield func(xet.Hash, Generation) bool) {
		recipe, _ := recipes.get(v, fileKey(repo, sum))
		for _, hash := range recipe.Bundles {
			if !yield(hash, v.current(hash)) {
				return
			}
		}
	}
}

// NameFile gives a file's repository, and the path under which it was first committed there.
func (v *View) NameFile(id RepoID, sum SHA256) (repo, path string) {
	r, _ := v.Repo(id)
	f, _ := largeFiles.get(v, fileKey(id, sum))
	return strings.TrimPrefix(r.Path(), "/"), f.Path
}
