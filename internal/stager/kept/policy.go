package kept

import (
	"cmp"
	"container/list"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"granary/internal/must"
)

// staleAfter is how long after the last push that wanted a copy its training run is taken to have ended.
const staleAfter = 6 * time.Hour

// policy decides which copies to evict. It does no I/O and reads no clock.
//
// A copy is proven once a push has built on it, and unproven until then, since it may come from a one-off upload.
// A surge is a time when uploads arrive faster than the hosts take them, and so need the room.
// Copies are evicted in this order:
//
//  1. Spare pages, which only replaced versions used.
//  2. Proven copies that no push has wanted within staleAfter, unless an unproven copy is older still.
//  3. Extra copies, which the keeper has too. Those that no step has leaned on go first. But before the others go the unproven copies that
//     are stale, and the packs that runs have left behind.
//  4. Unproven copies, the oldest first. During a surge the newest large ones go first, so that the surge's own bundles
//     flush out neither the first versions of models that came before it, nor the packs that the next steps will read.
//     Live packs are left out.
//  5. Proven copies that have been displaced before, so that a surge which comes and goes always takes the same
//     ones.
//  6. The other proven copies, the least recently wanted first.
//  7. The bases of patches, likewise.
//  8. Live packs, which are those that the latest steps have made or read. One is a fraction of a base's size, and without it
//     a dozen bundles would wait for the hosts.
//
// Reading a copy does not change its rank, so pulls have no effect. Only an upload can evict the last four kinds. If
// filling another copy could, then training runs that push in turn, and do not all fit, would each evict the next
// one's checkpoint. For the same reason no extra copy is filled in place of one that steps lean on.
type policy struct {
	copies map[uint64]*entry // by generation
	// These list entries, oldest first. spare has the copies with spare pages. Each copy is also in one of the
	// others, of which returned has the proven copies that have been displaced before.
	spare, unproven, returned, proven, bases list.List
	extras, idleExtras                       list.List                        // the extra copies that steps have leaned on, and the others
	large                                    int64                            // the least size of a copy that is taken for part of a bulk upload
	basesSize                                int64                            // of the copies in bases
	beat                                     time.Duration                    // about the longest time that has lately passed between a run's steps
	displaced                                *simplelru.LRU[uint64, struct{}] // the generations whose copies were last evicted
}

type entry struct {
	gen        uint64
	size       int64 // the room that its file takes on disk
	displaced  bool  // it has been displaced before
	isForSteps bool  // it is retained, and so is no part of a bulk upload
	spare      Pages
	used       time.Time

	queue          *list.List // the list that it is in, other than spare
	place, inSpare *list.Element
}

func newPolicy() *policy {
	return &policy{large: 16 << 20, copies: map[uint64]*entry{}, displaced: must.Get(simplelru.NewLRU[uint64, struct{}](maxCopies, nil))}
}

// add returns the generation's entry, which it makes if there is none.
func (p *policy) add(gen uint64, now time.Time) *entry {
	e := p.copies[gen]
	if e == nil {
		e = &entry{gen: gen, used: now, queue: &p.unproven, displaced: p.displaced.Remove(gen)}
		e.place, p.copies[gen] = p.unproven.PushBack(e), e
	}
	return e
}

// want notes that a push has built on a copy, which makes it proven.
func (p *policy) want(e *entry, now time.Time, asBase bool) {
	withinAStep := min(max(p.beat/2, time.Second), 30*time.Second) // A base is wanted again by neighbours and by second tries.
	if since := now.Sub(e.used); asBase && since > withinAStep {
		p.beat = max(since, p.beat-p.beat/16)
	}
	switch {
	case asBase || e.queue == &p.bases:
		p.move(e, &p.bases, now)
	case e.displaced:
		p.move(e, &p.returned, now)
	default:
		p.move(e, &p.proven, now)
	}
}

// move makes a copy the newest of a list.
func (p *policy) move(e *entry, to *list.List, now time.Time) {
	size := e.size
	p.resize(e, 0)
	e.queue.Remove(e.place)
	e.queue, e.used, e.place = to, now, to.PushBack(e)
	p.resize(e, size)
}

// renew makes an unproven copy the newest.
func (p *policy) renew(e *entry, now time.Time) {
	if e.queue == &p.unproven {
		e.used, e.isForSteps = now, true
		p.unproven.MoveToBack(e.place)
	}
}

func (p *policy) resize(e *entry, size int64) {
	if e.queue == &p.bases {
		p.basesSize += size - e.size
	}
	e.size = size
}

// endRuns makes ordinary proven copies of the bases that no push has wanted within staleAfter.
func (p *policy) endRuns(now time.Time) {
	for e := oldest(&p.bases); e != nil && now.Sub(e.used) > staleAfter; e = oldest(&p.bases) {
		p.basesSize -= e.size
		p.bases.Remove(e.place)
		e.queue, e.place = &p.proven, p.proven.PushFront(e)
	}
}

func (p *policy) setSpare(e *entry, spare Pages) {
	e.spare = spare
	switch {
	case spare == Pages{} && e.inSpare != nil:
		p.spare.Remove(e.inSpare)
		e.inSpare = nil
	case spare != Pages{} && e.inSpare == nil:
		e.inSpare = p.spare.PushBack(e)
	}
}

func (p *policy) remove(e *entry) {
	p.setSpare(e, Pages{})
	p.resize(e, 0)
	e.queue.Remove(e.place)
	delete(p.copies, e.gen)
}

// victim returns the copy to evict from next, and which of its pages. The entry is nil if nothing may be evicted.
// forUpload says that an upload needs the room, and not another copy.
func (p *policy) victim(now time.Time, forUpload, surge bool) (*entry, Pages) {
	if e, pages := p.unused(now, p.idleExtras.Len()+p.extras.Len() > 0); e != nil {
		return e, pages
	} else if extra := oldest(&p.extras); extra != nil {
		return extra, AllPages
	}
	unproven := p.oldestButLivePacks(now)
	if unproven == nil && forUpload {
		return cmp.Or(oldest(&p.returned), oldest(&p.proven), oldest(&p.bases), oldest(&p.unproven)), AllPages
	}
	if unproven != nil && surge && now.Sub(unproven.used) <= staleAfter {
		return cmp.Or(p.newestLarge(), unproven), AllPages
	}
	return unproven, AllPages
}

// oldestButLivePacks returns the oldest unproven copy that the next steps will not read, or nil. A pack that has missed a step has been left behind.
func (p *policy) oldestButLivePacks(now time.Time) *entry {
	for at := p.unproven.Front(); at != nil; at = at.Next() {
		if e := at.Value.(*entry); !e.isForSteps || now.Sub(e.used) >= 2*p.beat {
			return e
		}
	}
	return nil
}

// unused is victim, for what no run will miss. forExtras includes the unproven copies that are worth less than an extra one.
func (p *policy) unused(now time.Time, forExtras bool) (*entry, Pages) {
	if spare := oldest(&p.spare); spare != nil {
		return spare, spare.spare
	}
	unproven := oldest(&p.unproven)
	isStale := func(e *entry) bool { return e != nil && now.Sub(e.used) > staleAfter }
	for _, e := range []*entry{oldest(&p.extras), oldest(&p.returned), oldest(&p.proven)} {
		if isStale(e) && (unproven == nil || e.used.Before(unproven.used)) {
			return e, AllPages
		}
	}
	if !forExtras {
		return nil, AllPages
	} else if isStale(unproven) {
		return unproven, AllPages
	}
	return cmp.Or(p.leftBehind(), oldest(&p.idleExtras)), AllPages
}

// leftBehind returns a pack that was last read a step before any extra copy was, or nil.
func (p *policy) leftBehind() *entry {
	const earliest, longestStep = 1024, 30 * time.Second
	extra := oldest(&p.extras)
	for at, n := p.unproven.Front(), 0; extra != nil && at != nil && n < earliest; at, n = at.Next(), n+1 {
		if e := at.Value.(*entry); extra.used.Sub(e.used) < longestStep {
			break
		} else if e.isForSteps || e.size < p.large {
			return e
		}
	}
	return nil
}

// newestLarge returns nil if none of the latest unproven copies is large.
func (p *policy) newestLarge() *entry {
	const latest = 1024
	for at, n := p.unproven.Back(), 0; at != nil && n < latest; at, n = at.Prev(), n+1 {
		if e := at.Value.(*entry); e.size >= p.large && !e.isForSteps {
			return e
		}
	}
	return nil
}

func oldest(l *list.List) *entry {
	if first := l.Front(); first != nil {
		return first.Value.(*entry)
	}
	return nil
}
