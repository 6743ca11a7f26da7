package folder

// This file says which snapshots a follower's model servers use, so that no pull of that follower removes them.
//
// A server goes on using a snapshot until it has loaded another, and a reload that failed or was stopped may have taken effect all the
// same. So each seat has a file `given`, with the commit that its server last loaded and those that it has been given since.
//
//   - The loaded one and the latest are *in use* while the seat's process runs. They always stay.
//   - The others are *in doubt*, as are all those of a vacant seat. One of them goes only if a pull has no other way to find room,
//     and no process has its files open.
//   - A process that takes over a seat under another name or command may be a renamed server or a different one. What the seat had then
//     is *inherited*: even after the process has loaded another, it stays while a process is known to have its files open.

import (
	"context"
	"encoding/json"
	"io/fs"
	"path"
	"slices"
	"strconv"

	"granary/internal/must"
)

type use int

const (
	unused use = iota
	inherited
	inDoubt
	inUse
)

// given is what one server may have loaded.
type given struct {
	Loaded    string
	Since     []string // the latest is the last
	Server    string   // as in the Seat that last had this record
	Inherited []string
}

// usesOf returns the use of each commit, over all the follower's seats.
func (c *cache) usesOf(rev Revision) map[string]use {
	uses := map[string]use{}
	add := func(g given, isHeld bool) {
		for _, commit := range g.Inherited {
			uses[commit] = max(uses[commit], inherited)
		}
		for i, commit := range append([]string{g.Loaded}, g.Since...) {
			if isHeld && (i == 0 || i == len(g.Since)) {
				uses[commit] = inUse
			}
			uses[commit] = max(uses[commit], inDoubt)
		}
	}
	seats, _ := fs.Glob(c.root.FS(), path.Join(c.seatsOf(rev), "*"))
	for _, seat := range seats {
		if g := c.readGiven(seat); g != nil && (rev.Seat == nil || seat != rev.Seat.dir) {
			add(*g, c.isHeld(seat))
		}
	}
	if rev.Seat != nil {
		add(*c.ownGiven(rev), true)
	}
	return uses
}

// readGiven returns nil if the seat has no such record.
func (c *cache) readGiven(seat string) (g *given) {
	if text, _ := c.root.ReadFile(path.Join(seat, "given")); json.Unmarshal(text, &g) != nil {
		return nil
	}
	return g
}

// ownGiven returns the record of the process's own seat, as of its latest reload.
func (c *cache) ownGiven(rev Revision) *given {
	s := rev.Seat
	if s.given == nil {
		s.given = c.readGiven(s.dir)
	}
	if s.given == nil {
		s.given = c.givenBeforeSeats(rev)
	}
	g := s.given
	if g.Server != s.Server {
		g.Server, g.Inherited = s.Server, slices.Concat(g.Inherited, []string{g.Loaded}, g.Since)
	}
	if at := slices.Index(g.Since, s.Loaded()); at >= 0 {
		g.Loaded, g.Since = g.Since[at], g.Since[at+1:]
	}
	return g
}

// givenBeforeSeats returns what a server may be using if its seat is new: any snapshot that has been live. Releases up to cluster
// version 6 narrow that down by followed/FOLLOWER/loaded, which has the time that a record had when its reload succeeded.
func (c *cache) givenBeforeSeats(rev Revision) *given {
	saved, _ := c.root.ReadFile(c.recordOf(rev.Follower, "loaded"))
	loaded, _ := strconv.ParseInt(string(saved), 10, 64)
	g := &given{}
	for _, record := range c.ownSnapshots(rev) {
		if live := record.ModTime().Unix(); live == loaded {
			g.Loaded = record.Name()
		} else if live > max(loaded, neverLive.Unix()) {
			g.Since = append(g.Since, record.Name())
		}
	}
	return g
}

// give records that the process's server is about to be given the revision.
func (c *cache) give(ctx context.Context, rev Revision) {
	if rev.Seat == nil || rev.Follower == "" {
		return
	}
	g := c.ownGiven(rev)
	isGone := func(commit string) bool { return commit == "" || len(c.recordsOf(commit)) == 0 }
	g.Inherited = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(g.Inherited))), isGone)
	g.Since = append(slices.DeleteFunc(g.Since, func(commit string) bool { return commit == rev.Commit || isGone(commit) }), rev.Commit)
	c.saveGiven(ctx, rev)
}

// saveGiven ignores a failure, since the process remembers the record, and the next pull saves it.
func (c *cache) saveGiven(ctx context.Context, rev Revision) {
	if rev.Seat != nil && rev.Follower != "" && c.readOnly == nil {
		_ = c.replace(ctx, path.Join(rev.Seat.dir, "given"), must.Get(json.Marshal(c.ownGiven(rev))))
	}
}
