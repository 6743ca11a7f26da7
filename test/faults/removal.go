package faults

import (
	"context"
	"maps"
	"slices"
)

// remove deletes or squashes a slot's repository. It also deletes those that were given
// up longest ago, so that a long run needs no more space than a short one.
func (u user) remove(ctx context.Context, gateway, i int, repo string) {
	var e Event
	if u.rng.IntN(3) == 0 {
		e = u.History.squash(ctx, u.client(gateway, repo), repo)
	} else {
		e = u.delete(ctx, gateway, repo)
	}
	u.mu.Lock()
	s := &u.slots[i]
	name := s.deletions / 2
	// A deletion with no answer would excuse any later loss, so its name is given up.
	s.deletions += map[Outcome]int{OK: 1, Unknown: 2}[e.Outcome]
	if s.deletions/2 != name {
		u.givenUp = append(u.givenUp, repo)
	}
	n := max(len(u.givenUp)-slots, 0)
	stale := u.givenUp[:n]
	u.givenUp = u.givenUp[n:]
	u.mu.Unlock()
	for _, repo := range stale {
		u.delete(ctx, gateway, repo)
	}
}

func (u user) delete(ctx context.Context, gateway int, repo string) Event {
	e := u.History.delete(ctx, u.client(gateway, repo), repo)
	if e.gone() {
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.pushed, repo)
	}
	return e
}

// gone reports whether a Delete is certain to have left nothing.
func (e Event) gone() bool { return e.Outcome == OK || e.Outcome == Absent }

// countPush adds a version to what a repository holds: its size if it is the first, and else
// what it has changed. The caller holds mu.
func (w *Workload) countPush(repo string, size, changed int64) {
	if w.pushed == nil {
		w.pushed = map[string]int64{}
	}
	w.pushed[repo] = max(w.pushed[repo]+changed, size)
}

func (w *Workload) crowded() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	var sum int64
	for _, bytes := range w.pushed {
		sum += bytes
	}
	return w.Keep > 0 && sum > w.Keep
}

// makeRoom deletes a repository that no slot uses any more, or else removes the largest.
func (u user) makeRoom(ctx context.Context, gateway int) {
	u.mu.Lock()
	unused, slot, largest := maps.Clone(u.pushed), 0, u.slotRepo(0)
	for i := range slots {
		delete(unused, u.slotRepo(i))
		if u.pushed[u.slotRepo(i)] > u.pushed[largest] {
			slot, largest = i, u.slotRepo(i)
		}
	}
	u.mu.Unlock()
	if names := slices.Sorted(maps.Keys(unused)); len(names) > 0 {
		u.delete(ctx, gateway, names[u.rng.IntN(len(names))])
	} else {
		u.remove(ctx, gateway, slot, largest)
	}
}
