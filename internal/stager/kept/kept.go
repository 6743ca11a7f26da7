// Package kept uses idle room in staging to cache the bundles that the next push will need. A push's SHA-256 check
// reads all the chunks that it reuses, and a copy on a stager is much faster to read than shards on the hosts.
//
// A kept copy is only a cache. The catalog does not know of it, it does not count towards durability, and whoever
// reads it checks it against the chunk table. It lies on the generation's keeper, which is a stager that every node
// can work out from the roster. It gets there in one of three ways:
//
//   - Uploads prefer the keeper for one of their staged copies. Once the bundle is placed, that copy is renamed
//     instead of deleted.
//   - A stager that fetches pages for a SHA-256 check keeps them.
//   - A gateway sends it a bundle that a client has uploaded again, and a stager one that it has compacted.
//
// The stager that would take the keeper's place has an extra copy, while there is room that nothing else wants. The two are the
// generation's holders, and either can code its patches. Uploads prefer it too, and package recode fills it between steps.
//
// A stager also retains the packs that it makes, and whatever else it has had to fetch for a patch. Nobody else looks for those.
//
// Shelf is the stager's side, and Client is everyone else's.
package kept

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/erasure"
	"granary/internal/rendezvous"
)

// Keeper returns the stager that keeps a generation, by rendezvous hashing. It reports false if no stager is up.
func Keeper(roster *remote.Roster, gen uint64) (keeper remote.Member, ok bool) {
	var best uint64
	for _, m := range roster.Members {
		if !mayKeep(m) {
			continue
		}
		if score := rendezvous.Score(uint64(m.ID), gen); score >= best {
			keeper, best, ok = m, score, true
		}
	}
	return keeper, ok
}

// Successors lists the generation's keeper, and then the stagers that would take its place one after another.
func Successors(roster *remote.Roster, gen uint64) []remote.Member {
	stagers := slices.DeleteFunc(roster.WithRole(storage.Stager), func(m remote.Member) bool { return !mayKeep(m) })
	rendezvous.Rank(stagers, 0, func(m remote.Member) uint64 { return rendezvous.Score(uint64(m.ID), gen) })
	return stagers
}

// HolderCount is how many stagers should have a base. Two let any one stager's work spread over all the others, and a third would not fit
// in the staging that is usual.
const HolderCount = 2

// Holders lists the stagers that should have a copy of the generation: its keeper, and then those with an extra one.
func Holders(roster *remote.Roster, gen uint64) []remote.Member {
	stagers := Successors(roster, gen)
	return stagers[:min(len(stagers), HolderCount)]
}

// IsHolder reports whether a stager is among the Holders.
func IsHolder(roster *remote.Roster, gen uint64, stager catalog.NodeID) bool {
	return slices.ContainsFunc(Holders(roster, gen), func(m remote.Member) bool { return m.ID == stager })
}

func mayKeep(m remote.Member) bool {
	return m.Role == storage.Stager && m.Up && !m.Avoided && !m.Lost && !m.Draining
}

// PageLen is the unit in which a copy is listed and evicted. It is one stripe, which is what reading one block from
// each of ten shards gives.
const PageLen = erasure.StripeLen

// Pages is a set of the pages of one stored bundle. It is large enough for the longest bundle.
type Pages [2]uint64

// AllPages stands for a whole bundle of any length.
var AllPages = Pages{math.MaxUint64, math.MaxUint64}

const maxPages = 64 * len(Pages{})

// With adds the pages that bytes [off, end) touch.
func (p Pages) With(off, end int) Pages {
	for i := off / PageLen; i*PageLen < end && i < maxPages; i++ {
		p[i/64] |= 1 << (i % 64)
	}
	return p
}

// Plus returns the union.
func (p Pages) Plus(q Pages) Pages { return Pages{p[0] | q[0], p[1] | q[1]} }

// Minus returns the difference.
func (p Pages) Minus(q Pages) Pages { return Pages{p[0] &^ q[0], p[1] &^ q[1]} }

// Count is the number of pages.
func (p Pages) Count() int { return bits.OnesCount64(p[0]) + bits.OnesCount64(p[1]) }

// Runs yields the byte range of each run of consecutive pages in the set.
func (p Pages) Runs() iter.Seq2[int, int] {
	return func(yield func(off, end int) bool) {
		for i := 0; i < maxPages; i++ {
			off := i * PageLen
			if !p.has(i) {
				continue
			}
			for i+1 < maxPages && p.has(i+1) {
				i++
			}
			if !yield(off, (i+1)*PageLen) {
				return
			}
		}
	}
}

func (p Pages) has(i int) bool { return p[i/64]&(1<<(i%64)) != 0 }

// cutAtMultiples cuts bytes that lie at off wherever the offset is a multiple of n, and yields the parts with their offsets.
// A fill that stops between two such parts ends at the edge of a sector, as Copy.Check needs.
func cutAtMultiples(n, off int, b []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for from := 0; from < len(b); {
			to := min(from+n-(off+from)%n, len(b))
			if !yield(off+from, b[from:to]) {
				return
			}
			from = to
		}
	}
}

// Advice tells a keeper what a push has shown about the pages of one generation.
type Advice struct {
	Gen    uint64
	Wanted Pages // the pushed version uses these, so the next push will probably read them
	Spare  Pages // only the version that was replaced used these, so they can go
	Base   bool  `cbor:",omitzero"` // the push leans on the wanted pages, and the next one would wait for the hosts without them
}
