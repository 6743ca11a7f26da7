package disks

import (
	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/piece"
)

// Expected is a piece that the catalog lists on a node.
type Expected struct {
	Name    piece.Name
	Size    int64
	Missing bool // the catalog has marked it as missing
}

// Expect describes one of g's listed pieces.
func Expect(g *storage.Generation, at storage.Location, listed *storage.Piece) Expected {
	return Expected{piece.NameAt(at), PieceLen(g.Ref, at), listed.Missing}
}

// ByName orders pieces as a node lists them.
func ByName(a, b Expected) int { return a.Name.Compare(b.Name) }

// Difference is how one page of a node's listing differs from the catalog.
type Difference struct {
	Lacks []piece.Name // absent or of the wrong size, and not yet marked as missing
	Back  []piece.Name // marked as missing, but there with the right size
	Extra []piece.Info // there, but not listed on this node
}

// ComparePage compares a page with the start of want, and returns the rest of want, for the next page.
// Both must be in order of name.
func ComparePage(want []Expected, page piece.ListPage) (rest []Expected, d Difference) {
	settleFirst := func(there bool) {
		if !there && !want[0].Missing {
			d.Lacks = append(d.Lacks, want[0].Name)
		} else if there && want[0].Missing {
			d.Back = append(d.Back, want[0].Name)
		}
		want = want[1:]
	}
	for _, have := range page.Pieces {
		for len(want) > 0 && want[0].Name.Compare(have.Name) < 0 {
			settleFirst(false)
		}
		if len(want) > 0 && want[0].Name == have.Name {
			settleFirst(want[0].Size == have.Size)
		} else {
			d.Extra = append(d.Extra, have)
		}
	}
	for !page.More && len(want) > 0 {
		settleFirst(false)
	}
	return want, d
}

// Sighting is a piece in a node's listing, with what the catalog knows of it.
type Sighting struct {
	At     storage.Location
	Size   int64
	Stored bool               // the catalog has its generation
	Fits   bool               // its size is right for that generation
	Twins  []storage.Location // pieces of the same name that the catalog lists on other nodes
}

// Identify looks a piece up in the catalog. It also returns the generation, which is zero unless it is stored.
func Identify(v *catalog.View, node catalog.NodeID, have piece.Info) (Sighting, storage.Generation) {
	at := have.Name.On(node)
	g, stored := storage.GenerationByID(v, at.Gen)
	seen := Sighting{At: at, Size: have.Size, Stored: stored, Fits: stored && have.Size == PieceLen(g.Ref, at)}
	for listed := range g.Pieces() {
		if listed.Node != node && piece.NameAt(listed) == have.Name {
			seen.Twins = append(seen.Twins, listed)
		}
	}
	return seen, g
}

// Locate returns the locations of the named pieces on one node.
func Locate(node catalog.NodeID, names ...piece.Name) (pieces []storage.Location) {
	for _, n := range names {
		pieces = append(pieces, n.On(node))
	}
	return pieces
}

// PieceLen is the size that a staged copy or a shard of this bundle must have.
func PieceLen(ref bundle.Ref, at storage.Location) int64 {
	if at.Index == storage.CopyIndex {
		return ref.Len()
	}
	return erasure.ShardLen(ref)
}
