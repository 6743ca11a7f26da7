package upkeep

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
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
		case last.Counted.After(asked), last.took > countWait && time.Since(last.Counted) < min(10*last.took, 2*time.Hour):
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
	// Repositories and owners are numbered from 1, which leaves 0 for repositories that are being copied or erased.
	repoNumbers, ownerNumbers, groups := map[catalog.RepoID]uint32{}, map[catalog.UserID]uint32{}, map[uint32]uint32{}
	next := func() uint32 { return uint32(1 + len(repoNumbers) + len(ownerNumbers)) }
	for repo := range repos.All(v) {
		if ownerNumbers[repo.Owner] == 0 {
			ownerNumbers[repo.Owner] = next()
		}
		n := next()
		repoNumbers[repo.ID], groups[n] = n, ownerNumbers[repo.Owner]
	}
	freed, err := compaction.Freeable(l.ctx, v, func(id catalog.RepoID, _ catalog.SHA256) uint32 { return repoNumbers[id] }, groups)
	if err != nil {
		return err
	}
	for id, n := range repoNumbers {
		c.Repos[id] = freed[n]
	}
	for id, n := range ownerNumbers {
		c.Owners[id] = freed[n]
	}
	c.took = time.Since(c.Counted)
	l.space.last.Store(c)
	return nil
}
