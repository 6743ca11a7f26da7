package feed

// This file gives recent records a second copy again, after the stager that had one has gone or has lost its disk.

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"granary/internal/catalog/remote"
)

const (
	// settleFor is how long the stagers must stay the same before records are copied. Most restarts take less.
	settleFor = 30 * time.Second
	// worthRestoring is the age of the oldest record that is copied. Few servers are further behind.
	worthRestoring = time.Hour
)

// restorer notices when the stagers have changed.
type restorer struct {
	stagers string
	due     time.Time // zero if the records have been restored since
}

func (r *restorer) isDue(stagers []remote.Member) bool {
	var now string
	for _, m := range stagers {
		now += fmt.Sprintln(m.Name, m.Up, m.Starts)
	}
	if now != r.stagers {
		r.stagers, r.due = now, time.Now().Add(settleFor)
	}
	return !r.due.IsZero() && time.Now().After(r.due)
}

// restore copies each recent record that no other stager gives, one at a time. Those that fail are not tried again.
func (s *Store) restore(ctx context.Context, cluster *remote.Client) {
	s.mu.Lock()
	recent := slices.DeleteFunc(slices.Collect(maps.Values(s.whole)), func(e *entry) bool { return time.Since(e.written) > worthRestoring })
	s.mu.Unlock()
	slices.SortFunc(recent, func(a, b *entry) int { return b.written.Compare(a.written) })
	others := slices.DeleteFunc(stagersOf(cluster), func(m remote.Member) bool { return m.Name == cluster.Self().Name })
	for some := range slices.Chunk(recent, perQuery) {
		var keys []Key
		for _, e := range some {
			keys = append(keys, e.key)
		}
		var lone []*entry
		NewReader(cluster).findAmong(others, keys, func(i int, o *Outline) {
			if o == nil {
				lone = append(lone, some[i])
			}
		})
		for _, e := range lone {
			if ctx.Err() != nil {
				return
			}
			s.copyTo(ctx, cluster, takers(e.key, others), e)
		}
	}
}

// copyTo sends a record to the first of the stagers that takes it. The copy keeps its age and its verdict, so it goes when this one does.
func (s *Store) copyTo(ctx context.Context, cluster *remote.Client, stagers []remote.Member, e *entry) {
	ctx, cancel := context.WithTimeout(ctx, lingerFor)
	defer cancel()
	record, err := os.ReadFile(s.path(e))
	if _, errOutline := parseOutline(e.key, s.outline(ctx, e.key)); err != nil || errOutline != nil {
		return // It is damaged, or this stager has coded it for itself.
	}
	again := &sending{rpc: cluster.RPC, key: e.key, pages: record, seen: e.seen, age: time.Since(e.written), judged: make(chan struct{})}
	close(again.judged)
	_ = slices.ContainsFunc(stagers, func(m remote.Member) bool { return again.sendTo(ctx, m.Peer()) == nil })
}
