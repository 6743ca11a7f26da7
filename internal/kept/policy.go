package kept

import (
	"cmp"
	"container/list"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"granary/internal/format/xet"
	"granary/internal/must"
)

const (
	// staleAfter is how long after the last push that wanted a copy its training run is taken to have ended.
	staleAfter = 6 * time.Hour
	// calmAfter is how long room stays empty after uploads have displaced the same copy twice. Uploads that come in
	// bursts would otherwise displace it again as soon as it had been read back.
	calmAfter = 10 * time.Minute
)

// policy decides which copies to evict, and which to read back. It does no I/O and reads no clock.
//
// A copy is proven once a push has built on it, and unproven until then, since it may come from a one-off upload.
// A surge is a time when uploads arrive faster than the hosts take them, and so need the room.
// Copies are evicted in this order:
//
//  1. Spare pages, which only replaced versions used.
//  2. Proven copies that no push has wanted within staleAfter, unless an unproven copy is older still.
//  3. Unproven copies, the oldest first. During a surge the newest go first, so that the surge's own bundles do
//     not flush out the first versions of models that came before it.
//  4. Proven copies that have been displaced before, so that a surge which comes and goes always takes the same
//     ones.
//  5. The other proven copies, the least recently wanted first.
//
// Reading a copy does not change its rank, so pulls have no effect. Only an upload can evict the last two kinds. If
// filling another copy could, then training runs that push in turn, and do not all fit, would each evict the next
// one's checkpoint.
//
// Pages that are evicted, or refused for lack of room, are owed: they are read back when there is room again. An
// unproven copy is read back only once, only into free room, and only when there is no surge. After a copy has
// been displaced twice, nothing is read back into the room that the surge took until calmAfter has gone by.
type policy struct {
	copies map[uint64]*entry // by generation
	// These list entries, oldest first. spare has the copies with spare pages. Each copy is also in one of the
	// other three, of which returned has the proven copies that have been displaced before.
	spare, unproven, returned, proven list.List
	owedUnproven, owedProven          *simplelru.LRU[uint64, Pages] // the pages to read back, by generation

	leastRoom int64     // the least room that the recent surge has left for copies
	calmAt    time.Time // until this time, copies are read back only up to leastRoom
}

type entry struct {
	gen       uint64
	size      int64 // the room that its file takes on disk
	displaced bool  // it has been displaced before
	length    int
	spare     Pages
	used      time.Time

	queue          *list.List // the list that it is in: unproven, returned or proven
	place, inSpare *list.Element
}

func newPolicy() *policy {
	return &policy{copies: map[uint64]*entry{},
		owedUnproven: must.Get(simplelru.NewLRU[uint64, Pages](maxCopies/2, nil)),
		owedProven:   must.Get(simplelru.NewLRU[uint64, Pages](maxCopies/2, nil))}
}

// owe notes that these pages of a copy are being evicted, and should be read back if they are still worth it.
func (p *policy) owe(e *entry, pages Pages, now time.Time) {
	owed := p.owedProven
	if e.queue == &p.unproven {
		owed = p.owedUnproven
	}
	if now.Sub(e.used) < staleAfter && (owed == p.owedProven || !e.displaced) && pages != (Pages{}) {
		addOwed(owed, e.gen, pages)
	}
}

// refuse notes that there was no room for these pages, so they should be read back later.
func (p *policy) refuse(gen uint64, pages Pages) { addOwed(p.owedUnproven, gen, pages) }

func addOwed(owed *simplelru.LRU[uint64, Pages], gen uint64, pages Pages) {
	before, _ := owed.Peek(gen)
	owed.Add(gen, before.Plus(pages))
}

// squeeze notes that copy e is being evicted because uploads have left only this much room for copies. If e has
// been displaced before, that starts or extends a time in which copies stay within the lowest such room.
func (p *policy) squeeze(e *entry, room int64, now time.Time) {
	if now.Before(p.calmAt) {
		room = min(room, p.leastRoom)
	} else if !e.displaced {
		return
	}
	p.leastRoom, p.calmAt = room, now.Add(calmAfter)
}

// settle notes that these pages are no longer owed, because they are back or are not needed any more.
func (p *policy) settle(gen uint64, pages Pages) {
	for _, owed := range []*simplelru.LRU[uint64, Pages]{p.owedUnproven, p.owedProven} {
		if left, _ := owed.Peek(gen); left.Minus(pages) == (Pages{}) {
			owed.Remove(gen)
		} else {
			owed.Add(gen, left.Minus(pages))
		}
	}
}

// nextOwed chooses the next pages to read back, if there is room for them, and makes an entry for their copy. room
// is how many bytes all copies together may take, and size is how many they take now. Proven copies come first, and
// may use the room of unproven ones.
func (p *policy) nextOwed(size, room int64, surge bool, now time.Time) (gen uint64, pages Pages, ok bool) {
	if now.Before(p.calmAt) {
		room = min(room, p.leastRoom)
	}
	room -= xet.MaxBundleLen + room/16 // leave some room free, or the next upload would displace the pages again
	switch {
	case p.owedProven.Len() > 0:
		for at := p.unproven.Front(); at != nil && size > room; at = at.Next() {
			size -= at.Value.(*entry).size
		}
		ok = size <= room
		if ok {
			gen, pages, _ = p.owedProven.GetOldest()
			p.want(p.add(gen, now), now)
			p.owedProven.Remove(gen)
		}
	case p.owedUnproven.Len() > 0 && size <= room && !surge:
		gen, pages, ok = p.owedUnproven.RemoveOldest()
		p.add(gen, now).displaced = true
	}
	return gen, pages, ok
}

// add returns the generation's entry, which it makes if there is none.
func (p *policy) add(gen uint64, now time.Time) *entry {
	e := p.copies[gen]
	if e == nil {
		e = &entry{gen: gen, used: now, queue: &p.unproven, displaced: p.owedUnproven.Contains(gen) || p.owedProven.Contains(gen)}
		e.place, p.copies[gen] = p.unproven.PushBack(e), e
	}
	return e
}

// want notes that a push has built on a copy, which makes it proven.
func (p *policy) want(e *entry, now time.Time) {
	e.queue.Remove(e.place)
	e.queue = &p.proven
	if e.displaced {
		e.queue = &p.returned
	}
	e.used, e.place = now, e.queue.PushBack(e)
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
		return cmp.Or(returned, proven), AllPages
	}
	if unproven != nil && surge && now.Sub(unproven.used) <= staleAfter {
		return p.unproven.Back().Value.(*entry), AllPages
	}
	return unproven, AllPages
}

func oldest(l *list.List) *entry {
	if first := l.Front(); first != nil {
		return first.Value.(*entry)
	}
	return nil
}
