package cleanup_test

import (
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

func TestAPassInWhichALeaderDiedIsPutOff(t *testing.T) {
	r := upkeeptest.NewRig(t, 0, 0)
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.NoteWork{Name: "cleaning up", UnfinishedTries: 1}))
	for hours := range uint64(2) {
		must.Do(r.Cleaner.PassIfDue())
		if n := must.Get(r.Tenure.Meta()).CleanupPass; n != hours {
			t.Errorf("after %d hours, %d passes have begun", hours, n)
		}
		r.Tenure.Began = r.Tenure.Began.Add(-time.Hour)
	}
}
