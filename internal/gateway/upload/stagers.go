package upload

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/hedge"
	"granary/internal/kept"
)

// stagers ranks the stagers by what this gateway has seen of them.
type stagers struct {
	cluster *remote.Client
	budget  hedge.Budget // of spares for copies that are only a little late

	mu      sync.Mutex
	sending map[catalog.NodeID]int64 // bytes of the copies under way
	shunned map[catalog.NodeID]time.Time
}

// shunFor is how long a stager that failed or was overtaken is chosen last.
const shunFor = 5 * time.Second

func newStagers(c *remote.Client) *stagers {
	return &stagers{cluster: c, budget: hedge.Budget{Spares: 1, Per: 5, Burst: 8},
		sending: map[catalog.NodeID]int64{}, shunned: map[catalog.NodeID]time.Time{}}
}

// ranked lists the stagers that may take a copy, best first. The generation's keeper comes first
// unless it has failed, since it can then keep its copy with a rename.
func (s *stagers) ranked(gen uint64) []remote.Member {
	keeper, _ := kept.Keeper(s.cluster.Roster(), gen)
	all := slices.DeleteFunc(s.cluster.Roster().WithRole(storage.Stager), func(m remote.Member) bool { return m.Lost || m.Draining })
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	cost := func(m remote.Member) int64 {
		// Fullness is up to a second old, so it weighs only as much as a few copies under way.
		cost := s.sending[m.ID] + int64(float64(m.Used)/float64(max(m.Capacity, 1))*4)*largestBuffer
		if !m.Up || now.Before(s.shunned[m.ID]) {
			cost += 1 << 50
		} else if m.ID == keeper.ID {
			return -1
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
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shunned[id] = time.Now().Add(shunFor)
}
