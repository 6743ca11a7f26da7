// Package repair finds the bundles that are short of pieces, and has them made whole.
//
// A Surveyor goes through all generations, counts their state in a Census, and queues the weakest. Two things cannot
// wait for a survey: WatchStaged queues each new upload for placement, and TopUps serves the pushes that build on a
// bundle which lacks shards. A Rescuer brings back a lost bundle from pieces that the catalog no longer lists. Stagers
// do all other reading and writing, in the jobs that package dispatch gives them.
package repair

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/shardindex"
	"granary/internal/control/upkeep/tenure"
)

const (
	// QuickSurvey is how long a survey may take and still be run whenever its result could differ.
	QuickSurvey = 200 * time.Millisecond
	// longestRest bounds the pause after a slow survey, which may have been slow only because this process was frozen.
	longestRest = 20 * time.Second
)

// Changes counts the changes to pieces that a picture does not show, such as marks.
type Changes interface {
	// ChangeCount grows with each call of NoteChange.
	ChangeCount() int64
	NoteChange()
	// Unread returns, by generation, the shards that are not marked and yet could not be read at their last check.
	Unread() map[uint64][]storage.Location
}

// Surveyor surveys the generations whenever that could find something new, and queues the repairs that they need.
// It is safe for concurrent use.
type Surveyor struct {
	tenure     *tenure.Tenure
	picture    func() *fleet.Picture
	index      *shardindex.Index
	dispatcher *dispatch.Dispatcher
	changes    Changes

	census    atomic.Pointer[Census]
	surveying *semaphore.Weighted // lets one survey run at a time
	domains   *shardindex.Domains // as of the last survey; only a survey uses this field
	reach     *shardindex.Reach   // likewise
}

// NewSurveyor returns a Surveyor that has no census yet.
func NewSurveyor(t *tenure.Tenure, picture func() *fleet.Picture, index *shardindex.Index, d *dispatch.Dispatcher, changes Changes) *Surveyor {
	return &Surveyor{tenure: t, picture: picture, index: index, dispatcher: d, changes: changes, surveying: semaphore.NewWeighted(1)}
}

// Census returns the latest census, or nil before the first.
func (s *Surveyor) Census() *Census { return s.census.Load() }

// Recount takes a new census if the last one may be out of date, and refills the repair queue from it. After a slow
// survey it goes on returning the last census for as long as that survey took, up to longestRest.
func (s *Surveyor) Recount(ctx context.Context) (*Census, error) {
	if err := s.index.CatchUp(ctx); err != nil { // this comes first, or the picture would grow old while the index is built
		return nil, err
	}
	if err := s.surveying.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.surveying.Release(1)
	changes, p := s.changes.ChangeCount(), s.picture()
	meta, err := s.tenure.Meta()
	if err != nil {
		return nil, err
	}
	if old := s.Census(); old != nil {
		if old.stillRight(p, meta, changes) {
			current := *old
			current.began = time.Now()
			s.census.Store(&current)
			return &current, nil
		}
		resting := old.Took > QuickSurvey && time.Since(old.began) < old.Took+min(old.Took, longestRest)
		if resting && !outageEased(old.By, p) {
			return old, nil
		}
	}
	began := time.Now()
	c, err := s.survey(ctx, p)
	for errors.Is(err, errOutageEased) {
		changes, p, began = s.changes.ChangeCount(), s.picture(), time.Now()
		c, err = s.survey(ctx, p)
	}
	if err != nil {
		return nil, err
	}
	c.command, c.changes, c.began, c.Took = meta.LastCommand, changes, began, time.Since(began)
	s.dispatcher.Replace(leaderapi.Repair, c.repairs)
	s.dispatcher.Offer(c.rechecks...)
	s.census.Store(c.Census)
	return c.Census, nil
}

// stillRight reports whether a new survey would find the same as this census. In a healthy hub with no failure domains
// that is so even after more commands, because a new bundle has all its shards when it is placed.
func (c *Census) stillRight(p *fleet.Picture, meta catalog.Meta, changes int64) bool {
	if c.By.Version != p.Version || c.changes != changes {
		return false
	}
	troubled := c.Degraded()+c.Exposed+c.Lost+c.spoilt+c.Waiting > 0 || len(c.Draining) > 0 || !p.AllUp()
	if troubled && !maps.Equal(c.By.Tight, p.Tight) {
		return false // the hosts may have room for other repairs
	}
	// Placing or deleting any bundle can change the margin of failure domains, and which of them are vital.
	return c.command == meta.LastCommand || !troubled && !p.HasDomains()
}
