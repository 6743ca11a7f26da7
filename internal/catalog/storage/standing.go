package storage

// This file has the one judgement of how safe a bundle's bytes are. Commands, queries and gateways all go by it.

import (
	"cmp"
	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"slices"
)

// Standing says how safe a bundle's bytes are. A higher one is safer.
type Standing uint8

const (
	// Gone means that the catalog has no such bundle.
	Gone Standing = iota
	// Lost means that too few of its pieces count to read it.
	Lost
	// OutOfReach means that it can be read only once some nodes that are down return.
	OutOfReach
	// Short means that it can be read, but is not durable.
	Short
	// Understaged means that it is durable only by counting stagers that are down.
	Understaged
	// Exposed means that it is durable only by counting hosts that are down.
	Exposed
	// Safe means that it is durable on nodes that are up.
	Safe
)

// These are the least standings that each use of a bundle needs. reach.go gives the reasons.
const (
	// ToRead is for reading it now.
	ToRead = Short
	// ToReuse is for a commit whose upload has not sent its bytes.
	ToReuse = Exposed
	// ToKeepSent is for a commit whose upload has sent its bytes, and for dropping those bytes in its favour.
	ToKeepSent = Safe
)

// Bundle is a hash's current generation, and what its Standing follows from. Ref.Gen is zero if there is none.
type Bundle struct {
	Ref     bundle.Ref
	Retired bool // cleanup is about to delete it, so it must stay out of dedup answers
	// Health, Placed, Reach and Base change without advancing any version: ignore them in a cached answer.
	// A patched bundle has the Health and Reach of its weakest carrier, and is Placed once all its carriers are.
	Health Health
	Placed bool
	Reach  Reach `cbor:",omitzero" since:"5"`

	Carriers []Bundle `cbor:",omitzero" since:"6"` // nil unless it is patched; they are as Assess gives them
	// PartlyRetired means that compaction is going to drop some of its chunks.
	PartlyRetired bool      `cbor:",omitzero" since:"6"`
	Pack          bool      `cbor:",omitzero" since:"6"`
	Base          BaseState `cbor:",omitzero" since:"6"`
}

// Plain returns the bundles that must be topped up or staged again to make this one safer: its carriers, or else itself.
func (b Bundle) Plain() []Bundle {
	if b.Carriers != nil {
		return b.Carriers
	}
	return []Bundle{b}
}

// MainBase returns the generation of the plain bundle on which a patch against this one would lean most.
func (b Bundle) MainBase() uint64 {
	plain := b.Plain() // its pack, and then the base on which it leans most
	return plain[min(1, len(plain)-1)].Ref.Gen
}

// IsPlainAndReadable reports whether the bundle can be read now from pieces of its own.
func (b Bundle) IsPlainAndReadable() bool { return b.Carriers == nil && b.Standing() >= ToRead }

// Standing judges the bundle.
func (b Bundle) Standing() Standing {
	switch {
	case b.Ref.Gen == 0:
		return Gone
	case !b.Health.Readable():
		return Lost
	case b.Reach.OutOfReach:
		return OutOfReach
	case !b.Health.Durable():
		return Short
	case b.Reach.Understaged:
		return Understaged
	case b.Reach.Exposed:
		return Exposed
	}
	return Safe
}

// Assess counts the pieces on which a generation's bytes rest. The other fields are left to BundleByHash.
func Assess(v *catalog.View, g Generation) Bundle {
	if g.Patch == nil {
		health := HealthOf(v, g)
		return Bundle{Ref: g.Ref, Health: health, Placed: g.Placed, Reach: reachOf(v, g, health)}
	}
	b := Bundle{Ref: g.Ref, Placed: true}
	for _, c := range g.Patch.Carriers {
		carrier := assessCarrier(v, c.Hash)
		b.Carriers, b.Placed = append(b.Carriers, carrier), b.Placed && carrier.Placed
	}
	weakest := b.weakest()
	b.Health, b.Reach = weakest.Health, weakest.Reach
	return b
}

func (b Bundle) weakest() Bundle {
	return slices.MinFunc(b.Plain(), func(x, y Bundle) int { return cmp.Compare(x.Standing(), y.Standing()) })
}

// assessCarrier remembers its answers in the view. A file's bundles share their carriers, and reading
// those again for each would take the largest files over a command's budget.
func assessCarrier(v *catalog.View, hash xet.Hash) Bundle {
	const mostRemembered = 1 << 14
	known := catalog.Memo[xet.Hash, Bundle](v)
	b, ok := known[hash]
	if !ok {
		if len(known) == mostRemembered {
			clear(known)
		}
		b = Assess(v, CurrentGeneration(v, hash))
		known[hash] = b
	}
	return b
}

// forgetCarriers must be called with every write to a node or a plain generation.
func forgetCarriers(v *catalog.View) { clear(catalog.Memo[xet.Hash, Bundle](v)) }

// StandingOf is the Standing of the bundle that has a hash.
func StandingOf(v *catalog.View, hash xet.Hash) Standing {
	return Assess(v, CurrentGeneration(v, hash)).Standing()
}

// AllStand reports whether every bundle has at least a Standing.
func AllStand(v *catalog.View, hashes []xet.Hash, least Standing) bool {
	for _, hash := range hashes {
		if StandingOf(v, hash) < least {
			return false
		}
	}
	return true
}

// BundleByHash looks a hash up.
func BundleByHash(v *catalog.View, hash xet.Hash) Bundle {
	row, _ := bundles.Get(v, hash[:])
	b := Assess(v, row.generation(v))
	idle, _ := IdleBundles.Get(v, hash[:])
	b.Retired, b.Pack, b.Base = idle.IsRetired(), row.Pack, row.Base
	b.PartlyRetired = row.Chunks.Retired.ID != 0 && v.Has(catalog.BundlesMayBePatched)
	return b
}
