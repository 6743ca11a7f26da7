// Package kept lets idle staging room hold one copy of the placed bundles that a next push will
// need, so that its SHA-256 check does not have to read them from the hosts.
//
// A kept copy is only a cache. The catalog does not know of it, no promise counts it, and whoever
// reads it checks it against the chunk table. It lies on the generation's keeper, a stager that
// every node can work out from the roster. It gets there in one of four ways:
//
//   - Uploads favour the keeper, whose staged copy is renamed instead of deleted.
//   - If the keeper had no staged copy, the stager that placed the bundle sends it one.
//   - A check that had to read pages elsewhere sends it those pages.
//   - What an upload has displaced, the keeper reads back from the hosts when there is room again.
//
// Shelf is the stager's side, and Client everyone else's.
package kept

import (
	"iter"
	"math"
	"math/bits"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/erasure"
	"granary/internal/rendezvous"
)

// Keeper returns the stager that keeps a generation, by rendezvous hashing. It reports false if no stager is up.
func Keeper(roster *remote.Roster, gen uint64) (keeper remote.Member, ok bool) {
	var best uint64
	for _, m := range roster.Members {
		if m.Role != storage.Stager || !m.Up || m.Lost || m.Draining {
			continue
		}
		if score := rendezvous.Score(uint64(m.ID), gen); score >= best {
			keeper, best, ok = m, score, true
		}
	}
	return keeper, ok
}

// PageLen is the unit in which a copy is filled and trimmed. It is what one read of ten shards gives.
const PageLen = erasure.StripeLen

// Pages is a set of the pages of one stored bundle. It has room for the longest.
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

// Runs yields the byte ranges of the runs of pages within the first n bytes, cut at multiples of longest.
func (p Pages) Runs(n, longest int) iter.Seq2[int, int] {
	return func(yield func(off, end int) bool) {
		for i := 0; i < maxPages && i*PageLen < n; i++ {
			off := i * PageLen
			if !p.has(i) {
				continue
			}
			for i+1 < maxPages && p.has(i+1) && (i+1)*PageLen%longest != 0 {
				i++
			}
			if !yield(off, min((i+1)*PageLen, n)) {
				return
			}
		}
	}
}

func (p Pages) has(i int) bool { return p[i/64]&(1<<(i%64)) != 0 }

// Advice is what a push has shown about one generation.
type Advice struct {
	Gen    uint64
	Wanted Pages // the new version has them, so the next push will read them
	Spare  Pages // only the version that it replaces had them
}
