package catalog

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
)

// RowChange is what one command did to one row of a followed table.
type RowChange struct {
	Command       uint64
	key, old, now []byte // a value is nil if there is no row
}

// Followed declares that a Feed reports the changes to the table.
func (t Table[V]) Followed() Table[V] {
	tables[t.prefix].followed = true
	return t
}

// Change decodes c if it is about this table. A row that does not exist is nil.
func (t Table[V]) Change(c RowChange) (k Key, old, now *V) {
	if c.key[0] != t.prefix {
		return nil, nil, nil
	}
	if c.old != nil {
		old = new(decodeRow[V](c.old))
	}
	if c.now != nil {
		now = new(decodeRow[V](c.now))
	}
	return c.key[1:], old, now
}

// Feed reports what a Machine does to the followed tables, so that state derived from
// them can be kept current in memory. It is local to one replica and changes no result.
type Feed struct {
	mu        sync.Mutex
	followers map[*Follower]bool
	last      uint64 // the command that it was last told of
}

// Follower collects changes until they are taken.
type Follower struct {
	// Missed is the last command that ran before it began to follow. That may not have been written yet, so no View need show it.
	Missed uint64

	feed    *Feed
	changes []RowChange
}

// Follow collects the changes of the commands that start from now until ctx ends. A change is
// collected before any View shows it. Installing a snapshot from another replica brings no changes.
func (f *Feed) Follow(ctx context.Context) *Follower {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.followers == nil {
		f.followers = map[*Follower]bool{}
	}
	follower := &Follower{Missed: f.last, feed: f}
	f.followers[follower] = true
	context.AfterFunc(ctx, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.followers, follower)
	})
	return follower
}

// Take removes and returns the changes up to the given command, in order of command and then of key.
func (f *Follower) Take(upTo uint64) (taken []RowChange) {
	f.feed.mu.Lock()
	defer f.feed.mu.Unlock()
	n := len(f.changes)
	for n > 0 && f.changes[n-1].Command > upTo {
		n--
	}
	taken, f.changes = f.changes[:n], slices.Clone(f.changes[n:])
	return taken
}

// publish tells the followers what a finished command has changed. f may be nil.
func (f *Feed) publish(tx *Tx) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.last = tx.meta.LastCommand
	if len(f.followers) == 0 {
		return
	}
	before := map[string][]byte{}
	for _, undo := range slices.Backward(tx.undo) {
		if tables[undo[0][0]].followed {
			before[string(undo[0])] = undo[1]
		}
	}
	for _, k := range slices.Sorted(maps.Keys(before)) {
		if c := (RowChange{tx.meta.LastCommand, []byte(k), before[k], tx.draft.rows[k].now}); !bytes.Equal(c.old, c.now) {
			for follower := range f.followers {
				follower.changes = append(follower.changes, c)
			}
		}
	}
}

// forget is for a new state, which may never come to have the last command. f may be nil.
func (f *Feed) forget() {
	if f != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.last = 0
	}
}
