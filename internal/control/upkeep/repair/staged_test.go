package repair

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
)

func TestPlacementGoesOnSoonAfterTheLeaderWasFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozen = time.Minute
		var looks atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		leading := tenure.New(ctx, &remote.Client{}, func(func(*catalog.View) error) error {
			if looks.Add(1) == 1 {
				time.Sleep(frozen)
			}
			return nil
		})
		go WatchStaged(leading, func() *fleet.Picture { return nil }, nil, func() <-chan struct{} { return nil })
		time.Sleep(frozen + 5*time.Second)
		if looks.Load() < 2 {
			t.Error("the leader has not looked for staged bundles again")
		}
	})
}
