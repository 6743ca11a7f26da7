package upkeep

import (
	"context"
	"errors"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// census is the state of every generation, judged by one picture.
type census struct {
	step  uint64
	by    *picture
	marks int64
	began time.Time
	took  time.Duration

	short          [storage.Shards + 1]int64 // placed bundles that lack a host, by the shards within reach, held ones included
	spoilt         int64                     // bundles that cannot be rebuilt, and that no committed file uses
	exposed, lost  int64
	unreadable     []uint64                 // generations with too few pieces that count
	waiting, bytes int64                    // bundles that need repair, whether or not it can start, and their size
	stuck          int64                    // of those, how many have no host to go to
	draining       map[catalog.NodeID]int64 // pieces left
	unmovable      map[catalog.NodeID]int64 // of those, how many no job can move now
	vital          map[string]bool          // failure domains that some bundle cannot do without
}

func (c *census) degraded() (n int64) {
	for _, bundles := range c.short {
		n += bundles
	}
	return n
}

// tally is a census under way. It keeps the most urgent repairs, in bounded memory.
type tally struct {
	*census
	p        *picture
	repairs  []*task
	rechecks []*task
}

func newTally(p *picture) *tally {
	c := &census{by: p, draining: map[catalog.NodeID]int64{}, unmovable: map[catalog.NodeID]int64{}, vital: map[string]bool{}}
	for _, n := range p.nodes {
		if n.Draining {
			c.draining[n.ID] = 0
		}
	}
	return &tally{census: c, p: p}
}

func (c *tally) add(v *catalog.View, g *storage.Generation) {
	p := c.p
	_, moving := p.crowded(g)
	if len(c.draining) > 0 && c.countDraining(g) {
		moving = true
	}
	near := health(g, p.reaches)
	if domain := p.vitalDomain(g, near, moving); domain != "" {
		c.vital[domain] = true
	}
	if near.Shards == storage.Shards && !moving {
		return
	}
	current := !storage.IsSuperseded(v, g.Ref.Gen) // a superseded generation is repaired, but only backups need it, so it is not counted
	if current && g.Placed && near.Shards < storage.Shards {
		// A shard on fewer than three stagers adds no margin, though the bundle may be read through it.
		c.short[max(near.Shards+near.SafelyHeld, min(near.AllShards(), storage.ShardsNeeded))]++
	}
	if current && !g.Placed && !near.Durable() {
		c.exposed++
	}
	if !health(g, p.remains).Readable() {
		if current && storage.IsReferenced(v, g.Ref.Hash) {
			c.lost++
		} else {
			c.spoilt++
		}
		if !health(g, p.holds).Readable() && len(c.unreadable) < maxUnreadable {
			c.unreadable = append(c.unreadable, g.Ref.Gen)
		}
		if job, ok := p.plan(g, leaderapi.Recheck); ok && len(c.rechecks) < maxWaiting/2 {
			c.rechecks = append(c.rechecks, p.task(job))
		}
		if job, ok := p.plan(g, leaderapi.Repair); ok {
			c.addRepair(job)
		}
		return
	}
	if g.Staged() || health(g, p.holds).Shards == storage.Shards && !moving {
		return
	}
	c.waiting++
	c.bytes += g.Ref.Len()
	if job, ok := p.plan(g, leaderapi.Repair); ok {
		c.addRepair(job)
	} else if p.room(g) == 0 {
		c.stuck++
	}
}

// countDraining counts g's pieces on draining nodes, and reports whether there are any.
func (c *tally) countDraining(g *storage.Generation) (found bool) {
	p := c.p
	for at, piece := range g.Pieces() {
		// A missing piece need not move. The wrong shards of a lost bundle must, since they still give most of its chunks.
		if !p.node(at.Node).Draining || piece.Missing && (!piece.Wrong || health(g, p.holds).Readable()) {
			continue
		}
		found = true
		c.draining[at.Node]++
		_, placing := p.plan(g, leaderapi.Place)
		_, repairing := p.plan(g, leaderapi.Repair)
		if !placing && !repairing {
			c.unmovable[at.Node]++
		}
	}
	return found
}

func (c *tally) addRepair(job leaderapi.Job) {
	c.repairs = append(c.repairs, c.p.task(job))
	if len(c.repairs) == 2*maxWaiting {
		c.trim()
	}
}

func (c *tally) trim() {
	if len(c.repairs) > maxWaiting {
		slices.SortFunc(c.repairs, byUrgency)
		c.repairs = slices.Delete(c.repairs, maxWaiting, len(c.repairs))
	}
}

// walkGens is how many generations are read from one snapshot.
const walkGens = 1 << 14

// walk calls visit, which must not block, for up to limit generations from the
// given one. It returns where to go on, or 0 at the end.
func (l *leader) walk(from uint64, limit int, visit func(*catalog.View, *storage.Generation)) (next uint64, err error) {
	err = l.read(func(v *catalog.View) {
		for g := range storage.Generations(v, from) {
			limit--
			if limit < 0 {
				next = g.Ref.Gen
				return
			}
			visit(v, &g)
		}
	})
	return next, err
}

// quickCensus is how long a census may take and still be run whenever it could differ.
const quickCensus = 200 * time.Millisecond

// longestCensusRest bounds the pause after a long census, whose time may have been a freeze of this process.
const longestCensusRest = 20 * time.Second

// recount takes a census if the last one may be out of date, and refills the repair queue from it. A healthy hub
// needs none, because a new bundle has all its shards when it is placed.
func (l *leader) recount(ctx context.Context) (*census, error) {
	if _, err := l.currentIndex(ctx); err != nil { // the picture must not grow old during the build
		return nil, err
	}
	if err := acquire(ctx, l.counting); err != nil {
		return nil, err
	}
	defer func() { <-l.counting }()
	marks, p := l.marks.Load(), l.picture.Load()
	meta, err := l.meta()
	if err != nil {
		return nil, err
	}
	if old := l.census.Load(); old != nil {
		troubled := old.degraded()+old.exposed+old.lost+old.spoilt+old.waiting > 0 || len(old.draining) > 0 || !p.calm() || p.lopsided() && (len(old.vital) == 0) == (meta.Placed > 0)
		if old.by.version == p.version && old.marks == marks && (old.step == meta.LastCommand || !troubled) {
			current := *old
			current.began = time.Now()
			l.census.Store(&current)
			return &current, nil
		}
		if old.took > quickCensus && time.Since(old.began) < old.took+min(old.took, longestCensusRest) && !p.recoveredFrom(old.by) {
			return old, nil
		}
	}
	began := time.Now()
	c, err := l.survey(ctx, p)
	for errors.Is(err, errRecovered) {
		marks, p, began = l.marks.Load(), l.picture.Load(), time.Now()
		c, err = l.survey(ctx, p)
	}
	if err != nil {
		return nil, err
	}
	c.step, c.marks, c.began, c.took = meta.LastCommand, marks, began, time.Since(began)
	l.mu.Lock()
	l.queue.replace(leaderapi.Repair, c.repairs)
	l.mu.Unlock()
	l.offer(c.rechecks...)
	l.census.Store(c.census)
	return c.census, nil
}
