package checkpoint

import (
	"math/rand/v2"
	"slices"
)

// Order is a way to pick the repository of the next push.
type Order string

// The two orders.
const (
	InTurn Order = "turn"
	ByZipf Order = "zipf"
)

// Push is one push of the standard traffic.
type Push struct {
	Repo       int
	Change     Change // empty for a first version
	EmptyCache bool   // the client has forgotten its earlier pushes
	Order      Order
}

// Traffic returns n pushes in groups of atOnce, each group to different repositories. The first
// half of the groups take the repositories in turn, and the rest by Zipf's law. Changes and empty
// caches are dealt from shuffled decks, so that a short run has the same shares as a long one.
func Traffic(rng *rand.Rand, repos, n, atOnce int) (groups [][]Push) {
	changes, empty := deal(rng, n, mix), deal(rng, n, []bool{true, false})
	for i := range n {
		if i%atOnce == 0 {
			groups = append(groups, nil)
		}
		group := &groups[len(groups)-1]
		p := Push{Repo: i % repos, Change: changes[i], EmptyCache: empty[i], Order: InTurn}
		if i-i%atOnce >= n/2 {
			p.Order, p.Repo = ByZipf, DrawZipf(rng, repos)
			for slices.ContainsFunc(*group, func(q Push) bool { return q.Repo == p.Repo }) {
				p.Repo = DrawZipf(rng, repos)
			}
		}
		*group = append(*group, p)
	}
	return groups
}

// deal returns at least n cards, from as many shuffled copies of deck as that takes.
func deal[T any](rng *rand.Rand, n int, deck []T) (cards []T) {
	for len(cards) < n {
		for _, i := range rng.Perm(len(deck)) {
			cards = append(cards, deck[i])
		}
	}
	return cards
}

// mix lists each kind of change as many times as it occurs in ten pushes of the standard traffic.
var mix = []Change{Tensors, Tensors, Tensors, Tensors, Tensors, Trained, Trained, Rows, Layout, Everything}

// faultMix is the same for twenty pushes of the fault tests.
var faultMix = slices.Concat(slices.Repeat([]Change{Tensors}, 12), slices.Repeat([]Change{Rows}, 3),
	slices.Repeat([]Change{Layout}, 3), slices.Repeat([]Change{Everything}, 2))

// DrawChange picks a change for the fault tests: 60% replace tensors, 15% edit rows, 15% change the layout and 10%
// change everything.
func DrawChange(rng *rand.Rand) Change { return faultMix[rng.IntN(100)*len(faultMix)/100] }

// DrawZipf picks one of n repositories, the k-th with weight 1/k.
func DrawZipf(rng *rand.Rand, n int) int {
	// The library needs an exponent above 1.
	return int(rand.NewZipf(rng, 1.0001, 1, uint64(n-1)).Uint64())
}
