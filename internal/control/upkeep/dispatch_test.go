package upkeep

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
)

func TestPlacementGoesOnSoonAfterTheLeaderWasFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozen = time.Minute
		var looks atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go newLeader(ctx, Config{Cluster: &remote.Client{}, Settings: Settings{}.withDefaults(), Applied: func() <-chan struct{} { return nil },
			View: func(func(*catalog.View) error) error {
				if looks.Add(1) == 1 {
					time.Sleep(frozen)
				}
				return nil
			}}).watchStaged()
		time.Sleep(frozen + 5*time.Second)
		if looks.Load() < 2 {
			t.Error("the leader has not looked for staged bundles again")
		}
	})
}
