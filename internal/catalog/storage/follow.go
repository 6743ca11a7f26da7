package storage

import (
	"iter"

	"granary/internal/catalog"
)

// GenerationChange decodes c if it is about a generation. old is nil if the generation is new, and now is nil if it is gone.
func GenerationChange(c catalog.RowChange) (gen uint64, old, now *Generation) {
	k, before, after := generations.Change(c)
	if k == nil {
		return 0, nil, nil
	}
	return k.U64At(0), (*Generation)(before), (*Generation)(after)
}

// Supersession returns the generation that c supersedes, or zero. If the same command changes the generation
// itself, a Feed reports that change first. A generation stays superseded until it is gone.
func Supersession(c catalog.RowChange) (gen uint64) {
	if k, _, now := superseded.Change(c); now != nil {
		return k.U64At(0)
	}
	return 0
}

// Superseded yields the superseded generations from the given one up.
func Superseded(v *catalog.View, from uint64) iter.Seq[uint64] { return superseded.IDsFrom(v, from) }
