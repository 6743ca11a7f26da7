package upkeep

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/control/leaderapi"
)

// spaceCounts holds the last count of what deletions would free. Counting reads every committed file on a
// snapshot, so it is done only when someone asks, and costs the log nothing.
type spaceCounts struct {
	last    atomic.Pointer[spaceCount]
	running singleflight.Group
}

type spaceCount struct {
	leaderapi.Freeable
	of   catalog.Versions
	took time.Duration
}

// countWait is how long a caller waits for a count. One that takes longer is followed by a rest of nine times its length.
const countWait = 3 * time.Second

func (l *leader) freeable(ctx context.Context, _ struct{}) (none leaderapi.Freeable, _ error) {
	asked, giveUp := time.Now(), time.After(countWait)
	if err := l.confirm(ctx); err != nil {
		return none, err
	}
	for {
		now, err := l.meta()
		if err != nil {
			return none, err
		}
		last := l.space.last.Load()
		switch {
		case last == nil:
			last = &spaceCount{}
		case last.of.Names == now.Names && last.of.Data == now.Data:
			current := last.Freeable
			current.Counted = time.Now()
			return current, nil
		case last.Counted.After(asked), last.took > countWait && time.Since(last.Counted) < 10*last.took:
			return last.Freeable, nil
		}
		select {
		case counted := <-l.space.running.DoChan("", func() (any, error) { return nil, l.View(l.countSpace) }):
			if counted.Err != nil {
				return none, counted.Err
			}
		case <-giveUp:
			return last.Freeable, nil
		}
	}
}

func (l *leader) countSpace(v *catalog.View) error {
	c := &spaceCount{of: v.Meta().Versions,
		Freeable: leaderapi.Freeable{Counted: time.Now(), Repos: map[catalog.RepoID]int64{}, Owners: map[catalog.UserID]int64{}}}
	owned := map[catalog.UserID][]catalog.RepoID{}
	for repo := range repos.All(v) {
		owned[repo.Owner] = append(owned[repo.Owner], repo.ID)
	}
	for owner, ids := range owned {
		var all files.Freeing
		for _, id := range ids {
			var one files.Freeing
			for _, f := range files.ListCommitted(v, id, 0, catalog.SHA256{}) {
				if err := l.ctx.Err(); err != nil {
					return err
				}
				one.AddFile(v, id, f.SHA256)
			}
			c.Repos[id] = one.Bytes
			all.Add(v, one)
		}
		c.Owners[owner] = all.Bytes
	}
	c.took = time.Since(c.Counted)
	l.space.last.Store(c)
	return nil
}
