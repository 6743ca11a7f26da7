package health

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/control/upkeep/fleet"
	"granary/internal/rpc"
)

func TestProbeOutlastsHungRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for hangs, want := range map[int32]error{0: nil, 6: nil, 100: context.DeadlineExceeded} {
			var asked atomic.Int32
			began := time.Now()
			h, err := keepAsking(t.Context(), fleet.HostPatience, func(ctx context.Context) (rpc.Health, error) {
				if asked.Add(1) <= hangs {
					<-ctx.Done()
					return rpc.Health{}, ctx.Err()
				}
				return rpc.Health{Boot: 7}, nil
			})
			if !errors.Is(err, want) || err == nil && (h.Boot != 7 || asked.Load() != hangs+1) || time.Since(began) > fleet.HostPatience {
				t.Errorf("with %d hung: %+v, %v after %d asks and %v", hangs, h, err, asked.Load(), time.Since(began))
			}
		}
	})
}
