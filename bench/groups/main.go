// Command groups models two ways of knowing where shards lie, at full size:
// free placement with an index by host, and placement groups.
package main

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	hosts, shards = 600, 30
	shardBytes    = 64 << 20 / 10
	hostRate      = 12.5e6
	lateShare     = 0.05
)

var (
	bundles = flag.Int("bundles", 27_000_000, "")
	rng     = rand.New(rand.NewPCG(1, 1))
	deck    = rng.Perm(hosts)
)

// draw returns 30 different hosts, followed by the others. It is valid until the next call.
func draw() []int {
	for i := range shards {
		j := i + rng.IntN(hosts-i)
		deck[i], deck[j] = deck[j], deck[i]
	}
	return deck
}

func main() {
	flag.Parse()
	index()
	for _, n := range []int{2_000, 20_000, 200_000} {
		groups(n)
	}
}

func index() {
	lists := make([][hosts][]uint16, *bundles>>16+1)
	var lost loss
	for b := range *bundles {
		set := draw()
		for _, h := range set[:shards] {
			lists[b>>16][h] = append(lists[b>>16][h], uint16(b))
		}
		lost.add(set[:shards], 1)
	}
	began := time.Now()
	var on []uint32
	for i := range lists {
		for _, offset := range lists[i][0] {
			on = append(on, uint32(i)<<16|uint32(offset))
		}
	}
	fmt.Printf("index: MB=%d answer_ms=%.1f shards=%d %v loss=%s\n", *bundles*(2*shards+12)/1e6, time.Since(began).Seconds()*1e3, len(on), &lost, chance(*bundles))
}

// groups gives each bundle a group, and each group 30 hosts. A late shard that goes to a spare is an exception.
func groups(n int) {
	sets, members := make([][]int, n), make([][]uint32, n)
	for g := range sets {
		sets[g] = slices.Clone(draw()[:shards])
	}
	var left, arrived [hosts][]uint32
	exceptions, affected := 0, 0
	for b := range *bundles {
		g, before := rng.IntN(n), exceptions
		members[g] = append(members[g], uint32(b))
		for _, h := range sets[g] {
			if rng.Float64() < lateShare {
				spare := spareFor(sets[g])
				left[h], arrived[spare] = append(left[h], uint32(b)), append(arrived[spare], uint32(b))
				exceptions++
			}
		}
		if exceptions > before {
			affected++
		}
	}
	var lost loss
	for g, set := range sets {
		lost.add(set, len(members[g]))
	}
	began := time.Now()
	var on []uint32
	for g, set := range sets {
		if slices.Contains(set, 0) {
			on = append(on, members[g]...)
		}
	}
	slices.Sort(on) // a disk lists in order
	gone := left[0]
	on = append(slices.DeleteFunc(on, func(b uint32) bool {
		if len(gone) == 0 || gone[0] != b {
			return false
		}
		gone = gone[1:]
		return true
	}), arrived[0]...)
	fmt.Printf("%d groups: MB=%d exceptions_MB=%d bundles_with_exceptions=%.0f%% answer_ms=%.1f shards=%d %v loss=%s\n", n, (4**bundles+2*shards*n)/1e6,
		8*exceptions/1e6, 100*float64(affected)/float64(*bundles), time.Since(began).Seconds()*1e3, len(on), &lost, chance(n))
}

func spareFor(set []int) int {
	for {
		if h := rng.IntN(hosts); !slices.Contains(set, h) {
			return h
		}
	}
}

// loss is the traffic, in shards, that each host has when host 0 is rebuilt.
type loss struct{ reads, writes, held [hosts]float64 }

func (l *loss) add(set []int, bundles int) {
	rebuilt := slices.Contains(set, 0)
	for _, h := range set {
		if l.held[h] += float64(bundles); rebuilt && h != 0 {
			l.reads[h] += float64(bundles) * 10 / 29
		}
	}
	if rebuilt {
		l.writes[spareFor(set)] += float64(bundles)
	}
}

func (l *loss) String() string {
	var writers int
	var busiest float64
	for h := range hosts {
		if busiest = max(busiest, l.reads[h]+l.writes[h]); l.writes[h] > 0 {
			writers++
		}
	}
	return fmt.Sprintf("writers=%d busiest_h=%.1f fullest=%.2f", writers, busiest*shardBytes/hostRate/3600, slices.Max(l.held[:])*hosts/shards/float64(*bundles))
}

// chance is that of losing any of so many independent sets of 30 hosts, when 20, 25 and 30% of hosts vanish at once.
func chance(sets int) (s string) {
	choose := func(n, k int) float64 {
		lg := func(x int) float64 { v, _ := math.Lgamma(float64(x + 1)); return v }
		return lg(n) - lg(k) - lg(n-k)
	}
	for _, dead := range []int{120, 150, 180} {
		var p float64
		for k := 21; k <= shards; k++ {
			p += math.Exp(choose(dead, k) + choose(hosts-dead, shards-k) - choose(hosts, shards))
		}
		s += fmt.Sprintf("%.2g,", -math.Expm1(-float64(sets)*p))
	}
	return s
}
