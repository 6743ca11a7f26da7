package cleanup_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/cleanup"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

func TestAnOldAttemptStaysOpenWhileItMovesBytes(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	gen := r.Place(upkeeptest.InOrder)[0].Gen
	opened := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenAttempts{Owner: 1, Gens: []uint64{gen, gen}}))
	moving, still := opened[0].Attempt, opened[1].Attempt
	clock.Shift(time.Hour)
	t.Cleanup(func() { clock.Shift(0) })
	expectOpen := func(when string, want ...uint64) {
		must.Do(cleanup.CloseStaleAttempts(r.Tenure, r.Dispatcher))
		var open []uint64
		r.Control.View(func(v *catalog.View) {
			for a := range storage.Attempts(v) {
				open = append(open, a.ID)
			}
		})
		if !slices.Equal(open, want) {
			t.Fatalf("%s, the open attempts are %v, want %v", when, open, want)
		}
	}
	r.Tenure.Began = time.Now().Add(time.Hour)
	expectOpen("before a new leader has heard the stagers", moving, still)

	r.Tenure.Began = time.Time{}
	hungUp, hangUp := context.WithCancel(r.Ctx)
	hangUp()
	_, _ = r.Dispatcher.Poll(hungUp, leaderapi.Poll{Stager: 1, Memory: 1, Moving: []uint64{moving}})
	expectOpen("after a poll", moving)
}
