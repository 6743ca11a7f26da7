package repair

import (
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/plan"
	"granary/internal/format/xet"
)

// maxUnreadable is the most generations that a census remembers for rescue.
const maxUnreadable = 1 << 20

// Census is the result of a survey: the state of every generation, judged by one picture. It is never modified once it
// has been published.
type Census struct {
	By   *fleet.Picture
	Took time.Duration

	// Short counts the placed bundles that have fewer than 30 shards within reach on hosts. Its index is how many shards
	// are within reach, held ones included.
	Short   [storage.Shards + 1]int64
	Exposed int64 // staged bundles with too few copies within reach
	Lost    int64 // bundles that committed files use, and that cannot be rebuilt
	// Abandoned has the generations that the catalog lists as staged, although they cannot be rebuilt and no file uses them. They
	// only wait for cleanup, so they are neither Exposed nor part of the backlog.
	Abandoned map[uint64]bool

	Waiting, WaitingBytes int64 // bundles that need repair, whether or not it can start, and their size
	Stuck                 int64 // how many of those have no host to go to

	Draining  map[catalog.NodeID]int64 // the pieces that are left on each draining node
	Unmovable map[catalog.NodeID]int64 // how many of those no job can move now
	Vital     map[string]bool          // the failure domains that some bundle cannot do without
	// DomainMargin is how many whole failure domains every bundle can lose. It is counted only if hosts have domains.
	DomainMargin int
	// Sought counts, by role, the needed bundles that cannot be read now, and of which a node that has not been searched
	// for orphans may have a piece. It is counted only while some node is draining.
	Sought map[storage.Role]int64

	Unread map[catalog.NodeID]bool // the hosts that are up, and whose shards are out of reach only because nobody could read them

	began      time.Time // when its figures were last known to be right
	spoilt     int64     // bundles that cannot be rebuilt, and that no committed file uses
	unreadable []uint64  // generations with too few pieces that count, for the Rescuer
	command    uint64    // the catalog's last command when the survey began
	changes    int64     // the ChangeCount at that time
}

// Age is how long ago the figures were last known to be right.
func (c *Census) Age(now time.Time) time.Duration { return now.Sub(c.began) }

// Degraded counts the placed bundles that have fewer than 30 shards within reach on hosts.
func (c *Census) Degraded() (n int64) {
	for _, bundles := range c.Short {
		n += bundles
	}
	return n
}

// tally is a census that is being counted, with the tasks found so far. It keeps only the most urgent repairs, so its
// memory is bounded.
type tally struct {
	*Census
	p        *fleet.Picture
	repairs  []*dispatch.Task
	rechecks []*dispatch.Task

	unreadShards map[uint64][]storage.Location // see Changes.Unread
	unsearched   map[catalog.NodeID]bool       // the result of UnsearchedHosts, once it has been needed
	lostCarriers map[xet.Hash]bool             // the bundles that are counted as Lost, and that only patches use
}

func newTally(p *fleet.Picture) *tally {
	c := &Census{By: p, Draining: map[catalog.NodeID]int64{}, Unmovable: map[catalog.NodeID]int64{}, Vital: map[string]bool{},
		Sought: map[storage.Role]int64{}, Unread: map[catalog.NodeID]bool{}, Abandoned: map[uint64]bool{}, DomainMargin: fleet.AnyDomains}
	for _, n := range p.Nodes {
		if n.Draining {
			c.Draining[n.ID] = 0
		}
	}
	return &tally{Census: c, p: p, lostCarriers: map[xet.Hash]bool{}}
}

// add counts one generation, and plans the repair or the recheck that it needs.
func (c *tally) add(v *catalog.View, g *storage.Generation) {
	p := c.p
	_, moving := p.Crowded(g)
	if len(c.Draining) > 0 && c.countDraining(v, g) {
		moving = true
	}
	near := fleet.Count(g, p.Reaches)
	if domain := p.VitalDomain(g, near, moving); domain != "" {
		c.Vital[domain] = true
	}
	if unread := c.unreadShards[g.Ref.Gen]; len(unread) > 0 {
		near = c.countWithout(g, unread)
	}
	if p.HasDomains() {
		c.lowerMargin(v, *g)
	}
	if near.Shards == storage.Shards && !moving {
		return
	}
	// A superseded generation is repaired like any other. But only backups need it, so the operator's counts leave it out.
	current := !storage.IsSuperseded(v, g.Ref.Gen)
	if current && g.Placed && near.Shards < storage.Shards {
		// A held shard counts only if three stagers hold it. But one that fewer hold can still be read, so it counts as
		// far as it is needed to show the bundle as readable.
		c.Short[max(near.Shards+near.SafelyHeld, min(near.AllShards(), storage.ShardsNeeded))]++
	}
	remains := fleet.Count(g, p.Remains).Readable()
	switch {
	case !current || g.Placed || near.Durable():
	case !remains && !storage.IsReferenced(v, g.Ref.Hash):
		c.Abandoned[g.Ref.Gen] = true
	default:
		c.Exposed++
	}
	if !remains {
		if current && storage.IsReferenced(v, g.Ref.Hash) {
			c.Lost++
			if storage.OnlyCarries(v, g.Ref.Hash) {
				c.lostCarriers[g.Ref.Hash] = true
			}
		} else {
			c.spoilt++
		}
		if !fleet.Count(g, p.MayCount).Readable() && len(c.unreadable) < maxUnreadable {
			c.unreadable = append(c.unreadable, g.Ref.Gen)
		}
		if job, ok := plan.Job(p, g, leaderapi.Recheck); ok && len(c.rechecks) < dispatch.MaxWaiting/2 {
			c.rechecks = append(c.rechecks, dispatch.NewTask(p, job))
		}
		if job, ok := plan.Job(p, g, leaderapi.Repair); ok {
			c.addRepair(v, job)
		}
		return
	}
	if g.Staged() || fleet.Count(g, p.MayCount).Shards == storage.Shards && !moving {
		return
	}
	c.Waiting++
	c.WaitingBytes += g.Ref.Len()
	if job, ok := plan.Job(p, g, leaderapi.Repair); ok {
		c.addRepair(v, job)
	} else if p.Room(g) == 0 {
		c.Stuck++
	}
}

// excuseCarriers stops counting a carrier as lost if no file uses any of its patches. It follows the last call of add.
func (c *tally) excuseCarriers(v *catalog.View) {
	storage.RemoveCarriersOfFiles(v, c.lostCarriers)
	c.Lost -= int64(len(c.lostCarriers))
	c.spoilt += int64(len(c.lostCarriers))
}

// lowerMargin takes a generation into the DomainMargin, less its shards that could not be read.
func (c *tally) lowerMargin(v *catalog.View, g storage.Generation) {
	if unread := c.unreadShards[g.Ref.Gen]; len(unread) > 0 {
		g.Shards, g.Held = slices.Clone(g.Shards), slices.Clone(g.Held)
		for at, piece := range g.Pieces() {
			if at.Index != storage.CopyIndex && slices.Contains(unread, at) {
				piece.Missing = true
			}
		}
	}
	if margin := c.p.DomainMargin(&g); margin < c.DomainMargin && !storage.IsSuperseded(v, g.Ref.Gen) {
		c.DomainMargin = margin
	}
}

// countWithout counts g's pieces within reach, less some that could not be read. It notes the hosts of those.
func (c *tally) countWithout(g *storage.Generation, unread []storage.Location) storage.Health {
	return g.HealthBy(func(piece storage.Piece, index uint8) bool {
		at := storage.Location{Node: piece.Node, Gen: g.Ref.Gen, Attempt: piece.Attempt, Index: index}
		if c.p.Reaches(piece) && slices.Contains(unread, at) {
			c.Unread[at.Node] = true
			return false
		}
		return c.p.Reaches(piece)
	})
}

func (c *tally) addRepair(v *catalog.View, job leaderapi.Job) {
	c.repairs = append(c.repairs, dispatch.NewTaskIn(v, c.p, job))
	if len(c.repairs) == 2*dispatch.MaxWaiting {
		c.trim()
	}
}

// trim drops all but the most urgent repairs.
func (c *tally) trim() {
	if len(c.repairs) > dispatch.MaxWaiting {
		slices.SortFunc(c.repairs, dispatch.ByUrgency)
		c.repairs = slices.Delete(c.repairs, dispatch.MaxWaiting, len(c.repairs))
	}
}
