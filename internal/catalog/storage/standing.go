package storage

// This file has the one judgement of how safe a bundle's bytes are. Commands, queries and gateways all go by it.

import (
	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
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
	// Health, Placed and Reach change without advancing any version: ignore them in a cached answer.
	Health Health
	Placed bool
	Reach  Reach `cbor:",omitzero" since:"5"`
}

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

// Assess counts the pieces on which a generation's bytes rest. It leaves Retired unset.
func Assess(v *catalog.View, g Generation) Bundle {
	health := HealthOf(v, g)
	return Bundle{Ref: g.Ref, Health: health, Placed: g.Placed, Reach: reachOf(v, g, health)}
}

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
	b := Assess(v, CurrentGeneration(v, hash))
	row, _ := IdleBundles.Get(v, hash[:])
	b.Retired = row.IsRetired()
	return b
}
