package cleanup

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/tenure"
)

// longestAttempt is the age at which an attempt is closed, unless it is moving bytes. It is longer than any upload can wait
// while staging is full.
const longestAttempt = 30 * time.Minute

// CloseStaleAttempts closes the attempts that nobody will finish. Their pieces become strays, which inventories
// delete.
func CloseStaleAttempts(t *tenure.Tenure, d *dispatch.Dispatcher) error {
	moving, heard := d.MovingAttempts()
	var stale []uint64
	err := t.Read(func(v *catalog.View) {
		for a := range storage.Attempts(v) {
			owner := storage.NodeByID(v, a.Owner)
			abandoned := a.Owner != 0 && (owner.ID == 0 || owner.Lost || owner.Starts != a.OwnerStarts)
			mayMove := !moving[a.ID].IsZero() || !heard && owner.Role == storage.Stager
			if abandoned || !mayMove && v.Age(a.Opened, clock.Now()) > longestAttempt {
				stale = append(stale, a.ID)
				if len(stale) == tenure.StepItems {
					return
				}
			}
		}
	})
	if err == nil && len(stale) > 0 {
		_, err = remote.Do(t.Context(), t.Cluster, storage.CloseAttempts{IDs: stale})
	}
	return err
}
