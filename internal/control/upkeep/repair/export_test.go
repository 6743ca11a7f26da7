package repair

import (
	"context"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/shardindex"
)

// These give the tests in package repair_test access to internals. Those tests need package upkeeptest, which imports this one.

type Tally = tally

var NewTally, NewSurvey = newTally, newSurvey

func (c *tally) Add(v *catalog.View, g *storage.Generation) { c.add(v, g) }
func (c *tally) Trim()                                      { c.trim() }
func (c *tally) Repairs() []*dispatch.Task                  { return c.repairs }

func (c *tally) SetUnread(gen uint64, shards []storage.Location) {
	c.unreadShards = map[uint64][]storage.Location{gen: shards}
}

func (s *survey) Count(b *shardindex.Bucket) []uint64 { return s.count(b) }
func (s *survey) Weakest(shards int) []uint64         { return s.weakest[shards] }

// SurveyBy surveys as if p were the latest picture.
func (s *Surveyor) SurveyBy(ctx context.Context, p *fleet.Picture) (*Tally, error) {
	s.picture = func() *fleet.Picture { return p }
	return s.survey(ctx, p)
}
