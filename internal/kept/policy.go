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
	// staleAfter is how long a copy may go unwanted before its training run is taken to have ended.
	staleAfter = 6 * time.Hour
	// calmAfter is how long a backlog that has come twice must stay away before its room is read into again.
	calmAfter = 10 * time.Minute
)

// policy orders the copies for eviction. It does no I/O and reads no clock. These go, in turn:
//
//  1. spare pages, which only replaced versions had;
//  2. copies that pushes built on, but not within staleAfter;
//  3. copies that no push has built on, which may be one-off uploads: the oldest first, but a backlog
//     takes the newest, so that its own bundles do not flush the first versions that came before it;
//  4. copies that have been displaced before, so that a backlog which comes and goes always takes the same ones;
//  5. the other copies, least recently wanted first.
//
// Reads change nothing, so pulls have no say. Only an upload displaces the last two kinds. If a fill
// could, runs that push in turn and do not all fit would each evict the next one's checkpoint.
//
// A copy that is displaced or refused is owed, and is read back when there is room. One that no push has
// built on is read back only into free room, after the backlog has drained, and only once. Once a copy
// has been displaced twice, nothing is read back into the room that the backlog takes, until calmAfter.
type policy struct {
	copies                            map[uint64]*entry             // by generation
	spare, unproven, returned, proven list.List                     // of entries, oldest first
	owedUnproven, owedProven          *simplelru.LRU[uint64, Pages] // by generation

	leastRoom int64     // that the backlog has left
	calmAt    time.Time // leastRoom holds until then
}

type entry struct {
	gen       uint64
	size      int64 // on disk
	displaced bool  // it has been displaced before
	length    int
	spare     Pages
	used      time.Time

	queue          *list.List // once, back or again
	place, inSpare *list.Element
}

func newPolicy() *policy {
	return &policy{copies: map[uint64]*entry{},
		owedUnproven: must.Get(simplelru.NewLRU[uint64, Pages](maxCopies/2, nil)),
		owedProven:   must.Get(simplelru.NewLRU[uint64, Pages](maxCopies/2, nil))}
}

// owe notes that these pages of a copy are being displaced.
func (p *policy) owe(e *entry, pages Pages, now time.Time) {
	owed := p.owedProven
	if e.queue == &p.unproven {
		owed = p.owedUnproven
	}
	if now.Sub(e.used) < staleAfter && (owed == p.owedProven || !e.displaced) && pages != (Pages{}) {
		addOwed(owed, e.gen, pages)
	}
}

// refuse notes that there was no room for these pages.
func (p *policy) refuse(gen uint64, pages Pages) { addOwed(p.owedUnproven, gen, pages) }

func addOwed(owed *simplelru.LRU[uint64, Pages], gen uint64, pages Pages) {
	before, _ := owed.Peek(gen)
	owed.Add(gen, before.Plus(pages))
}

// squeeze notes that uploads have left only this much room, and so are displacing a copy.
func (p *policy) squeeze(e *entry, room int64, now time.Time) {
	if now.Before(p.calmAt) {
		room = min(room, p.leastRoom)
	} else if !e.displaced {
		return
	}
	p.leastRoom, p.calmAt = room, now.Add(calmAfter)
}

// settle notes that pages are back, or are not needed any more.
func (p *policy) settle(gen uint64, pages Pages) {
	for _, owed := range []*simplelru.LRU[uint64, Pages]{p.owedUnproven, p.owedProven} {
		if left, _ := owed.Peek(gen); left.Minus(pages) == (Pages{}) {
			owed.Remove(gen)
		} else {
			owed.Add(gen, left.Minus(pages))
		}
	}
}

// nextOwed returns pages to read back, and makes their entry. size is what the copies take, of the room.
func (p *policy) nextOwed(size, room int64, backlog bool, now time.Time) (gen uint64, pages Pages, ok bool) {
	if now.Before(p.calmAt) {
		room = min(room, p.leastRoom)
	}
	room -= xet.MaxBundleLen + room/16 // with less to spare, the next upload would displace them again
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
	case p.owedUnproven.Len() > 0 && size <= room && !backlog:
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

// victim returns the pages that go next, or a nil entry if none may.
func (p *policy) victim(now time.Time, forUpload, backlog bool) (*entry, Pages) {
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
	if unproven != nil && backlog && now.Sub(unproven.used) <= staleAfter {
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
