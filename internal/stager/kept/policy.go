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
//  3. Unproven copies, the oldest first. During a surge the newest large ones go first, so that the surge's own bundles
//     flush out neither the first versions of models that came before it, nor the packs that the next steps will read.
//  4. Proven copies that have been displaced before, so that a surge which comes and goes always takes the same
//     ones.
//  5. The other proven copies, the least recently wanted first.
//  6. The bases of patches, likewise.
//
// Reading a copy does not change its rank, so pulls have no effect. Only an upload can evict the last three kinds. If
// filling another copy could, then training runs that push in turn, and do not all fit, would each evict the next
// one's checkpoint.
type policy struct {
	copies map[uint64]*entry // by generation
	// These list entries, oldest first. spare has the copies with spare pages. Each copy is also in one of the
	// other four, of which returned has the proven copies that have been displaced before.
	spare, unproven, returned, proven, bases list.List
	large                                    int64                            // the least size of a copy that is taken for part of a bulk upload
	basesSize                                int64                            // of the copies in bases
	displaced                                *simplelru.LRU[uint64, struct{}] // the generations whose copies were last evicted
}

type entry struct {
	gen        uint64
	size       int64 // the room that its file takes on disk
	displaced  bool  // it has been displaced before
	isForSteps bool  // it is retained, and so is no part of a bulk upload
	spare      Pages
	used       time.Time

	queue          *list.List // the list that it is in: unproven, returned, proven or bases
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
	size := e.size
	p.resize(e, 0)
	e.queue.Remove(e.place)
	switch {
	case asBase || e.queue == &p.bases:
		e.queue = &p.bases
	case e.displaced:
		e.queue = &p.returned
	default:
		e.queue = &p.proven
	}
	e.used, e.place = now, e.queue.PushBack(e)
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
	if spare := oldest(&p.spare); spare != nil {
		return spare, spare.spare
	}
	unproven, returned, proven := oldest(&p.unproven), oldest(&p.returned), oldest(&p.proven)
	for _, e := range []*entry{returned, proven} {
		if e != nil && now.Sub(e.used) > staleAfter && (unproven == nil || e.used.Before(unproven.used)) {
			return e, AllPages
		}
	}
	if unproven == nil && forUpload {
		return cmp.Or(returned, proven, oldest(&p.bases)), AllPages
	}
	if unproven != nil && surge && now.Sub(unproven.used) <= staleAfter {
		return cmp.Or(p.newestLarge(), unproven), AllPages
	}
	return unproven, AllPages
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
