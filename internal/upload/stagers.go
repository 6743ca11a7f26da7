package upload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/hedge"
	"granary/internal/stager/kept"
)

// stagers ranks the stagers by what this gateway has seen of them.
type stagers struct {
	cluster *remote.Client
	budget  hedge.Budget // limits the spares for copies that are only a little late

	mu      sync.Mutex
	sending map[catalog.NodeID]int64 // bytes of the copies under way
	shunned map[catalog.NodeID]time.Time
	// unchained has the time until which a stager gets its copies from this gateway, and passes none on.
	unchained map[catalog.NodeID]time.Time

	heads map[*stagerCopy]time.Time // the first copy of each chain that is under way, and when it began
	rate  float64                   // the bytes a second that chains have together taken of late
}

// firstRate is a guess at stagers.rate, until there are bundles to go by. It is low, since one quick bundle corrects that.
const firstRate = 50e6

// shunFor is how long a stager is ranked after the others that are up, once it has failed or a spare has overtaken it.
const shunFor = 5 * time.Second

func newStagers(c *remote.Client) *stagers {
	return &stagers{cluster: c, budget: hedge.Budget{Spares: 1, Per: 5, Burst: 8},
		sending: map[catalog.NodeID]int64{}, shunned: map[catalog.NodeID]time.Time{}, unchained: map[catalog.NodeID]time.Time{},
		heads: map[*stagerCopy]time.Time{}, rate: firstRate}
}

// ranked lists the stagers that may take a copy of the generation, best first. Its keeper (see package kept) comes
// first unless it has failed lately, because the keeper can then turn its staged copy into a kept one by renaming
// it. So does this node, for a pack. The others are ranked by how busy and how full they are. The second holder has only
// a head start among them, or a slow stager would have to take two of every few bundles.
func (s *stagers) ranked(gen uint64, isPack bool) []remote.Member {
	holders := kept.Holders(s.cluster.Roster(), gen)
	all := slices.DeleteFunc(s.cluster.Roster().WithRole(storage.Stager), func(m remote.Member) bool { return m.Lost || m.Draining })
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	cost := func(m remote.Member) int64 {
		// The roster's figure for fullness is up to a second old, so a full disk weighs only as much as four copies
		// under way.
		cost := s.sending[m.ID] + int64(float64(m.Used)/float64(max(m.Capacity, 1))*4)*largestBuffer
		rank := slices.IndexFunc(holders, func(holder remote.Member) bool { return holder.ID == m.ID })
		switch {
		case !m.Up || m.Avoided:
			cost += 2 << 50
		case now.Before(s.shunned[m.ID]): // it may only have been late
			cost += 1 << 50
		case rank == 0 || isPack && m.ID == s.cluster.Self().ID:
			return math.MinInt64
		case rank > 0 && !isPack:
			return cost*3/4 - 2*largestBuffer
		}
		return cost
	}
	slices.SortStableFunc(all, func(a, b remote.Member) int { return cmp.Compare(cost(a), cost(b)) })
	return all
}

func (s *stagers) load(id catalog.NodeID, delta int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sending[id] += delta
}

func (s *stagers) shun(id catalog.NodeID) {
	hedge.LateStaging.Count(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shunned[id] = time.Now().Add(shunFor)
}

func (s *stagers) unchain(id catalog.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unchained[id] = time.Now().Add(shunFor)
}

func (s *stagers) mayChain(id catalog.NodeID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().After(s.unchained[id])
}

// beginChain counts a chain as under way until end is called.
func (s *stagers) beginChain(head *stagerCopy) (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heads[head] = time.Now()
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.heads, head)
	}
}

// chained is the bytes of the bundles that are waiting for their chains. The caller must have locked mu.
func (s *stagers) chained() (sum float64) {
	for head := range s.heads {
		if !head.awaitsClient() {
			sum += float64(head.race.put.Len)
		}
	}
	return sum
}

// keepsPace reports whether other stagers head chains too, and take their bytes at most twice as fast as this one.
func (s *stagers) keepsPace(head *stagerCopy) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var bytes, seconds float64
	for other, began := range s.heads {
		if other.to.ID != head.to.ID && !other.awaitsClient() {
			bytes, seconds = bytes+float64(other.received.Load()), seconds+time.Since(began).Seconds()
		}
	}
	return seconds > 0 && 2*float64(head.received.Load())/time.Since(s.heads[head]).Seconds() >= bytes/seconds
}

// usualTime is how long a chain should take for its first copy, given the others that share the links with it now.
func (s *stagers) usualTime() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Duration(s.chained() / s.rate * float64(time.Second))
}

// noteTime learns from a chain whose first copy has just been synced. If most of its time went by before the client
// had sent all, it shows only that chains are no slower.
func (s *stagers) noteTime(took, sinceWhole time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if rate := s.chained() / took.Seconds(); rate > s.rate || sinceWhole > took/4 {
		s.rate += (rate - s.rate) / 4
	}
}
