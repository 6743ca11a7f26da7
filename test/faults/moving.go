package faults

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"granary/internal/clock"
)

// commitsInRepo is how many commits the stock clients' mover makes before it goes on to a new repository.
const commitsInRepo = 100

// mover keeps a branch moving under downloads. It deletes
// its old repositories, so that a long run needs no more space than a short one.
type mover struct {
	user
	name    string // starts its repositories' names
	commits int    // in each of them
	pause   time.Duration
	model   func(marker []byte) model

	current atomic.Pointer[string] // the repository, once it has a commit
}

func (m *mover) run(ctx context.Context) {
	var old []string
	for i := 0; ctx.Err() == nil; i++ {
		repo := m.repo(organisation, fmt.Sprint(m.name, i))
		for commits := 0; commits < m.commits && ctx.Err() == nil; m.think(m.pause) {
			ctx, cancel := context.WithTimeout(context.Background(), atHome/2)
			c := m.client(m.home, repo)
			if commits == 0 {
				m.History.create(ctx, c, repo)
			}
			if e := m.pushGivenModel(ctx, c, mainOf(repo), m.model(m.newMarker())); e.Kind == Commit && e.Outcome == OK {
				m.current.Store(&repo)
				commits++
			} else {
				m.home = (m.home + 1) % len(m.Endpoints)
			}
			if commits > m.commits/2 { // by now few downloads of the last one are under way
				old = slices.DeleteFunc(old, func(repo string) bool { return m.History.delete(ctx, c, repo).gone() })
			}
			cancel()
		}
		old = append(old, repo)
	}
}

// isCurrent reports whether the mover still uses the repository, and so has not deleted it.
func (m *mover) isCurrent(repo string) bool { return *m.current.Load() == repo }

// repos yields the current repository again and again, from when there is one until ctx ends.
func (m *mover) repos(ctx context.Context) iter.Seq[string] {
	return func(yield func(string) bool) {
		for clock.Sleep(ctx, 10*time.Millisecond) == nil {
			if repo := m.current.Load(); repo != nil && !yield(*repo) {
				return
			}
		}
	}
}
