package sha256lanes

// This file decides which streams are hashed together.
//
// No block ever waits for a partner. There are just fewer workers than streams, and each takes as many of the waiting
// streams as it has lanes. So lanes fill up exactly when hashing is what holds the process back.

import (
	"runtime"
	"slices"
	"sync"

	"granary/internal/filemap"
)

const (
	// MostLanes is how many streams a caller should hash at once, if it can, to spend the least processor time.
	MostLanes = 16
	// Sixteen lanes take as long however many are in use. With fewer than fewestLanes, pairs are cheaper.
	fewestLanes = 10
	// With fewer streams than this for each core, pairs on all cores finish sooner than sixteen lanes on some.
	streamsPerCore = 5
	// turnLen is how much of each stream a worker hashes in one turn. Assembly cannot be preempted, so turns are short.
	turnLen = 128 << 10
)

var workers crew

// crew is the process's workers. One starts when there is work for it, and ends when there is none.
type crew struct {
	mu      sync.Mutex
	waiting []*Hash // the streams that have a queue and no worker, the longest waiting first
	active  int     // how many streams have a queue
	running int
	cores   coreGauge
}

// arrangement returns how many workers should hash so many streams, and how many streams each should take at most.
func arrangement(streams, cores int) (workers, lanes int) {
	if hasSixteen && streams >= max(fewestLanes, streamsPerCore*cores) {
		return (streams + MostLanes - 1) / MostLanes, MostLanes
	}
	workers = (streams + narrowLanes - 1) / narrowLanes
	if pairsAreSlower {
		workers = max(workers, cores/2) // The other cores are left to the callers, who make the blocks.
	}
	return workers, narrowLanes
}

func (p *crew) add(h *Hash, more []queued) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(h.queue) == 0 {
		p.waiting = append(p.waiting, h)
		p.active++
	}
	h.queue = append(h.queue, more...)
	h.unhashed++
	p.startWorkers()
}

func (p *crew) startWorkers() {
	for streams := p.take(nil); len(streams) > 0; streams = p.take(nil) {
		go p.work(streams)
	}
}

// take appends the streams for one more worker's turn, and counts that worker as running. It appends none if there should
// be no such worker.
func (p *crew) take(streams []*Hash) []*Hash {
	wanted, lanes := arrangement(p.active, p.cores.usable())
	if p.running >= wanted || len(p.waiting) == 0 {
		return streams
	}
	n := min(lanes, len(p.waiting))
	if n < fewestLanes {
		n = min(n, narrowLanes)
	}
	if len(p.waiting) <= wanted-p.running {
		n = 1
	}
	streams = append(streams, p.waiting[:n]...)
	p.waiting = slices.Delete(p.waiting, 0, n)
	p.running++
	return streams
}

func (p *crew) work(streams []*Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var room [MostLanes]queued
	for len(streams) > 0 {
		n, firsts, isAlone := turnLen, room[:0], p.active == 1
		for _, h := range streams {
			n, firsts = min(n, len(h.queue[0].data)), append(firsts, h.queue[0])
		}
		if n > 0 {
			p.mu.Unlock()
			hashTurn(streams, firsts, n)
			if !isAlone {
				p.cores.update()
			}
			if len(streams) < MostLanes && p.cores.usable() == 1 {
				runtime.Gosched() // The callers may have blocks for the empty lanes, once they get the core.
			}
			p.mu.Lock()
		}
		for _, h := range streams {
			p.advance(h, n)
		}
		p.running--
		streams = p.take(streams[:0])
		p.startWorkers()
	}
}

// hashTurn hashes n bytes of each stream's first block. It stops at each waypoint that is wanted.
func hashTurn(streams []*Hash, firsts []queued, n int) {
	var room [MostLanes]lane
	for done := 0; done < n; {
		step, lanes := n-done, room[:0]
		for i, h := range streams {
			if w := firsts[i].waypoints; w != nil {
				w.note(h)
				step = min(step, Stride-int(h.hashed%Stride))
			}
		}
		for i, h := range streams {
			lanes = append(lanes, lane{&h.state, firsts[i].data[done:][:step]})
			h.hashed += uint64(step)
		}
		hashDespiteFaults(lanes)
		done += step
	}
}

// hashDespiteFaults skips the data of a lane that cannot be read, such as a mapping of a file that has been cut short.
func hashDespiteFaults(lanes []lane) {
	if !filemap.Touch(func() { hashTogether(lanes) }) && len(lanes) > 1 {
		for i := range lanes { // No state has changed yet.
			hashDespiteFaults(lanes[i : i+1])
		}
	}
}

// advance drops n hashed bytes from a stream's queue, and takes the stream back from its worker.
func (p *crew) advance(h *Hash, n int) {
	first := &h.queue[0]
	first.data = first.data[n:]
	if len(first.data) == 0 {
		if first.endsAdd {
			if w := first.waypoints; w != nil {
				w.note(h)
				w.known.Done()
			}
			h.unhashed--
			if h.unhashed == h.awaited {
				h.progress.Signal()
			}
		}
		*first, h.queue = queued{}, h.queue[1:]
	}
	if len(h.queue) > 0 {
		p.waiting = append(p.waiting, h)
	} else {
		p.active--
	}
}
