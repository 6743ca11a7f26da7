package cache

import (
	"container/list"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"granary/internal/format/bundle"
)

// policy decides which pages stay on disk. It does no I/O and reads no clock.
//
// A new page is normally admitted at once, because a new release is about to be read again. To
// make room, the policy evicts the least recently used page, with three exceptions:
//
//   - A page that was evicted or refused before is admitted again only if the page that it would displace has been
//     idle 1.5 times as long as the returning page was. When clients loop over more data than fits, that never happens,
//     so the part that is cached stays cached. Plain LRU would never hit.
//   - Pages that have been used again since they came in may keep half of the space, so one long scan cannot flush
//     them.
//   - Borrowed pages are evicted first and never displace owned ones, since it is the owner's copy that saves
//     reading from the hosts. Pages for which this gateway is next in line rank between the two, since they do the
//     same once the owner has died.
//
// The exceptions protect only pages that were used within staleAfter.
type policy struct {
	capacity  int64
	mostFiles int
	files     map[key]*entry
	borrowed  queue[*entry]                  // pages that another gateway owns
	next      queue[*entry]                  // pages that another gateway owns, and for which this one is next in line
	once      queue[*entry]                  // owned pages that were used only once, or were pushed out of the queue below
	again     queue[*entry]                  // owned pages that have been used again, up to half of the capacity
	ghosts    *simplelru.LRU[key, time.Time] // when each of some pages that are not on disk was last used
}

const staleAfter = 15 * time.Minute

// file is a page on disk.
type file struct {
	key
	len   int
	edges bundle.Edges
}

// cost is the space that the file is charged: whole disk blocks, and a little for its name and its entry.
func (f file) cost() int64 { return int64(f.len+4095)&^4095 + 512 }

type entry struct {
	file
	claim claim
	used  time.Time
	queue *queue[*entry]
	place *list.Element
}

// newPolicy returns a policy for capacity bytes of disk, whose own records take up to index bytes of memory.
func newPolicy(capacity, index int64) *policy {
	const perFile, perGhost = 256, 192
	ghosts, _ := simplelru.NewLRU[key, time.Time](int(min(4*capacity/PageLen, index/4/perGhost))+1, nil)
	return &policy{capacity: capacity, mostFiles: int(index / 4 * 3 / perFile), files: map[key]*entry{}, ghosts: ghosts}
}

func (p *policy) bytes() int64 { return p.borrowed.bytes + p.next.bytes + p.once.bytes + p.again.bytes }

func (p *policy) find(k key) (file, bool) {
	if e := p.files[k]; e != nil {
		return e.file, true
	}
	return file{}, false
}

// use records a read of a page, and reports whether the page is on disk.
func (p *policy) use(k key, c claim, now time.Time) bool {
	e := p.files[k]
	if e == nil {
		return false
	}
	e.used = now
	e.claim = c
	if c != owned {
		e.move(p.entrance(c))
		return true
	}
	e.move(&p.again)
	for p.again.bytes > p.capacity/2 {
		p.again.oldest().move(&p.once)
	}
	return true
}

// admit decides whether a page that is not on disk may be saved there. The caller must delete the evicted files
// even if the answer is no.
func (p *policy) admit(f file, c claim, now time.Time) (evicted []file, ok bool) {
	previous, seen := p.ghosts.Peek(f.key)
	for p.bytes()+f.cost() > p.capacity || len(p.files) >= p.mostFiles {
		v := p.victim(now)
		if old := p.again.oldest(); seen && c == owned && old != nil && v.queue == &p.once && old.used.Before(v.used) {
			// The newcomer was seen before, so this is not its first use. It may therefore displace a page that was
			// also used again, if that one is older than the usual victim.
			v = old
		}
		ok = v != nil
		if ok {
			switch {
			case now.Sub(v.used) > staleAfter:
			case c != v.claim:
				ok = c > v.claim
			case seen:
				ok = now.Sub(v.used) > now.Sub(previous)*3/2
			}
		}
		if !ok {
			p.ghosts.Add(f.key, now)
			return evicted, false
		}
		evicted = append(evicted, p.evict(v))
	}
	p.ghosts.Remove(f.key)
	e := &entry{file: f, claim: c, used: now}
	p.files[f.key] = e
	e.move(p.entrance(c))
	return evicted, true
}

// entrance is the queue that a new page joins.
func (p *policy) entrance(c claim) *queue[*entry] {
	return [...]*queue[*entry]{borrowed: &p.borrowed, nextInLine: &p.next, owned: &p.once}[c]
}

// victim returns the next page to evict, or nil if there is none on disk.
func (p *policy) victim(now time.Time) (first *entry) {
	for _, e := range [...]*entry{p.borrowed.oldest(), p.next.oldest(), p.once.oldest(), p.again.oldest()} {
		if e != nil && now.Sub(e.used) > staleAfter {
			return e
		}
		if first == nil {
			first = e
		}
	}
	return first
}

func (p *policy) evict(e *entry) file {
	p.remove(e.key)
	p.ghosts.Add(e.key, e.used)
	return e.file
}

func (p *policy) remove(k key) {
	if e := p.files[k]; e != nil {
		e.queue.remove(e.place)
		delete(p.files, k)
	}
}

func (p *policy) clear() (files []file) {
	for k, e := range p.files {
		files = append(files, e.file)
		p.remove(k)
	}
	p.ghosts.Purge()
	return files
}

func (e *entry) move(to *queue[*entry]) {
	if e.queue != nil {
		e.queue.remove(e.place)
	}
	e.queue, e.place = to, to.push(e)
}
