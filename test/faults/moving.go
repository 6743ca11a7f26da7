package faults

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// commitsInRepo is how many commits the mover makes before it goes on to a new repository.
const commitsInRepo = 100

// mover keeps a branch moving under the stock clients' downloads. It deletes
// its old repositories, so that a long run needs no more space than a short one.
type mover struct {
	user
	current atomic.Pointer[string] // the repository, once it has a commit
}

func (m *mover) run(ctx context.Context) {
	var old []string
	for i := 0; ctx.Err() == nil; i++ {
		repo := m.repo(organisation, fmt.Sprint("moving-", i))
		for commits := 0; commits < commitsInRepo && ctx.Err() == nil; m.think(100 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(context.Background(), atHome/2)
			c := m.client(m.home, repo)
			if commits == 0 {
				m.History.create(ctx, c, repo)
			}
			if e := m.pushModel(ctx, c, mainOf(repo)); e.Kind == Commit && e.Outcome == OK {
				m.current.Store(&repo)
				commits++
			} else {
				m.home = (m.home + 1) % len(m.Endpoints)
			}
			if commits > commitsInRepo/2 { // by now few downloads of the last one are under way
				old = slices.DeleteFunc(old, func(repo string) bool { return m.History.delete(ctx, c, repo).gone() })
			}
			cancel()
		}
		old = append(old, repo)
	}
}
