package main

import (
	"cmp"
	"slices"
	"sync"
)

// pool starts the longest of the jobs that wait, as soon as there is room for the cores that it keeps busy.
type pool struct {
	costs map[string]cost
	large map[string]int // see largeJobs

	mu      sync.Mutex
	cores   []string
	busy    int
	waiting []waiter // the longest first
}

type waiter struct {
	cost
	start chan []string // gets the cores to run on
}

// give sets the cores of the jobs that start from now on.
func (p *pool) give(cores []string) { p.change(func() { p.cores = cores }) }

// room is how many cores the jobs may keep busy on average. A quarter stays free for their bursts. Three jobs
// fit on any machine since they often wait, and the folders of more than 24 clusters would need too much disk.
func (p *pool) room() int { return min(max(len(p.cores)-len(p.cores)/4, 3), 24) }

// run calls the job when its turn has come.
func (p *pool) run(name string, job func(cores []string) result) result {
	w := waiter{cmp.Or(p.costs[name], unknownCost), make(chan []string, 1)}
	w.cores = max(w.cores, p.large[name])
	p.change(func() {
		p.waiting = append(p.waiting, w)
		slices.SortStableFunc(p.waiting, func(a, b waiter) int { return cmp.Compare(b.seconds, a.seconds) })
	})
	defer p.change(func() { p.busy -= w.cores })
	return job(<-w.start)
}

// change makes a change, and starts the jobs that then fit. One that is larger than the pool runs alone.
func (p *pool) change(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
	for len(p.waiting) > 0 && (p.busy == 0 || p.busy+p.waiting[0].cores <= p.room()) {
		p.busy += p.waiting[0].cores
		p.waiting[0].start <- p.cores
		p.waiting = p.waiting[1:]
	}
}
