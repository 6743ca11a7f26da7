package patching

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/format/xet"
	"granary/internal/piece"
	"granary/internal/rpc"
)

var releasedEarly = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_holds_given_up_total",
	Help: "Bundles that were placed plain instead of waiting for their patches: for lack of room, of time, or of sound stagers."}, []string{"for"})

const (
	// longestHold bounds the wait of an abandoned bundle in a repository that others keep pushing to.
	longestHold = 10 * time.Minute
	// passage is the room that held bundles leave to uploads even on the smallest stager: one bundle, with its table and headroom.
	passage = xet.MaxBundleLen + 18<<20
)

// hold is the room that a bundle takes while it is kept back from placement.
type hold struct {
	stagers  []catalog.NodeID // nil unless it is held
	size     int64
	released bool // it is never held again
	// committed is when a commit was first seen to have the bundle, and planDue is when its plan is given up.
	committed, planDue time.Time
}

// Holds reports whether a staged generation's placement is to wait.
func (s *Scheduler) Holds(v *catalog.View, p *fleet.Picture, g *storage.Generation) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.bundles[g.Ref.Hash]
	if c == nil || c.released || len(g.Shards) > 0 || storage.IsSuperseded(v, g.Ref.Gen) {
		return false
	}
	if c.committed.IsZero() && storage.IsReferenced(v, c.Hash) {
		c.committed, c.planDue = time.Now(), time.Now().Add(leaderapi.PlanWithin)
	}
	if lack := s.lackOf(c, p, g); lack != "" {
		releasedEarly.WithLabelValues(lack).Inc()
		s.release(c)
		return false
	}
	if c.stagers == nil {
		s.held++
		c.size = g.Ref.Len()
		for _, at := range g.Copies {
			c.stagers = append(c.stagers, at.Node)
			s.heldOn[at.Node] += c.size
		}
	}
	return true
}

// lackOf names what is lacking for a bundle to be held, if anything is. The caller has locked s.mu.
func (s *Scheduler) lackOf(c *candidate, p *fleet.Picture, g *storage.Generation) string {
	crowds := func(at storage.Piece) bool {
		m, _ := p.Roster.Member(at.Node)
		return s.heldOn[at.Node]+g.Ref.Len() > min(m.Capacity/4, piece.Room(rpc.Health{Capacity: m.Capacity}, false)-passage)
	}
	switch {
	case !fleet.Count(g, func(at storage.Piece) bool { return p.Reaches(at) && !p.Node(at.Node).Draining }).Durable():
		return "stagers"
	case s.isOverdue(c):
		return "time"
	case c.stagers == nil && slices.ContainsFunc(g.Copies, crowds):
		return "room"
	}
	return ""
}

func (s *Scheduler) isOverdue(c *candidate) bool {
	planIsLate := c.plannedAt.IsZero() && !c.committed.IsZero() && time.Now().After(c.planDue)
	return planIsLate || time.Since(s.uploads[c.repo].progress) > leaderapi.HoldFor || time.Since(c.announced) > longestHold
}

// notePlanning gives more time to the bundles that may be of a commit which a gateway has been planning for a while. Those of
// earlier commits get none, since their gateway may have died. The caller has locked s.mu.
func (s *Scheduler) notePlanning(repo catalog.RepoID, while time.Duration) {
	if u := s.uploads[repo]; u != nil {
		for _, c := range u.bundles {
			if !c.committed.IsZero() && time.Since(c.committed) < while+leaderapi.PlanWithin {
				c.planDue = time.Now().Add(leaderapi.PlanWithin)
			}
		}
	}
}

// mayBecomePatch reports whether a bundle is held or has a plan. The caller has locked s.mu.
func (s *Scheduler) mayBecomePatch(hash xet.Hash) bool {
	c := s.bundles[hash]
	return c != nil && (c.stagers != nil || c.Plan != nil)
}

// release lets a bundle be placed. The caller has locked s.mu.
func (s *Scheduler) release(c *candidate) {
	if c.stagers != nil {
		s.held--
	}
	for _, id := range c.stagers {
		s.heldOn[id] -= c.size
	}
	c.hold = hold{released: true}
}

// Held counts the bundles that wait in staging for their patches.
func (s *Scheduler) Held() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held
}
