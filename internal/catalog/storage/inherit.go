package storage

import (
	"bytes"
	"slices"

	"granary/internal/catalog"
)

func init() { catalog.RegisterCommand(catalog.V2, "InheritGenerations", InheritGenerations{}) }

// GenerationInRow decodes a row of another catalog, whose rows come in order. It returns the zero Generation for a row
// of another table, and past says that no generation follows. That catalog numbers its nodes in its own way.
func GenerationInRow(key, value []byte) (_ Generation, past bool, err error) {
	table := generations.RowKey(nil)
	if !bytes.HasPrefix(key, table) {
		return Generation{}, bytes.Compare(key, table) > 0, nil
	}
	var row generationRow
	err = catalog.Unmarshal(value, &row)
	return Generation(row), false, err
}

// RowOfGeneration is a generation as a catalog stores it.
func RowOfGeneration(g Generation) (key, value []byte) {
	return generations.RowKey(catalog.IDKey(g.Ref.Gen)), catalog.Marshal(generationRow(g))
}

// MayInherit reports whether a generation is one that only lost commands can have recorded.
func MayInherit(v *catalog.View, gen uint64) bool {
	return ResultMayBeLost(v, gen) && !generations.Has(v, catalog.IDKey(gen))
}

// MayInheritListed is MayInherit for a generation as a backup lists it. It also holds for one that this catalog has dropped, if the
// backup's history went on from before then and wrote more pieces of it.
func MayInheritListed(v *catalog.View, g Generation) bool {
	if v.Has(catalog.DroppedGenerationsAreInherited) && !generations.Has(v, catalog.IDKey(g.Ref.Gen)) {
		var latest uint64
		for at := range g.Pieces() {
			latest = max(latest, at.Attempt)
		}
		if IsUnclaimed(v, latest) {
			return true
		}
	}
	return MayInherit(v, g.Ref.Gen)
}

// InheritGenerations adds generations that only an Adopted backup knows, so that they are repaired and drained like
// any other. They are added as superseded, so cleanup drops them once no backup needs them. They list no pieces at first.
// Their pieces on the hosts become orphans (see Gap), which the leader then finds and adopts.
type InheritGenerations struct {
	Backup      uint64
	Generations []Generation
	Last        bool // the backup has no more
}

// Apply does nothing if the backup is no longer kept, because its pieces may have been condemned.
func (c InheritGenerations) Apply(tx *catalog.Tx) (struct{}, error) {
	b := ReadBackups(tx.View)
	i := slices.IndexFunc(b.Kept, func(k Backup) bool { return k.ID == c.Backup && k.OwesGenerations() })
	if i < 0 {
		return struct{}{}, nil
	}
	for _, g := range c.Generations {
		if MayInheritListed(tx.View, g) {
			inherit(tx, g)
			if IsReferenced(tx.View, g.Ref.Hash) {
				// Lost commands may have replaced this catalog's generation with this one, and then deleted its shards.
				b.KeepAdopted = tx.Meta().CleanupPass + 1
			}
		}
	}
	if c.Last {
		b.Kept[i].Inherited, b.InheritedAt = true, tx.NewID()
	}
	backups.Put(tx, nil, b)
	return struct{}{}, nil
}

// inherit adds a generation as a superseded one that lists no pieces.
func inherit(tx *catalog.Tx, g Generation) {
	k := catalog.IDKey(g.Ref.Gen)
	attempts.Delete(tx, k) // its upload may still be open here, and must not record it a second time
	superseded.Put(tx, k, supersession{})
	changeGeneration(tx, Generation{}, Generation{Ref: g.Ref, Key: g.Key, Placed: g.Placed})
}

// SearchRound returns a number that rises whenever nodes may have new orphans, and must be searched again.
// That is so after a gap, and after generations are inherited. It is zero until the first of those.
func SearchRound(v *catalog.View) uint64 { return max(LastGap(v).To, ReadBackups(v).InheritedAt) }
