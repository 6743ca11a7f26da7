package recode

import (
	"errors"
	"testing"
	"testing/synctest"

	"granary/internal/bundleread"
	"granary/internal/fair"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/gateway/upload"
	"granary/internal/hashrelay"
)

const poolSize = 128 << 20

func idleReceiver() *Receiver {
	return &Receiver{hasher: hashrelay.NewWorker(nil, nil, nil, 0), patches: fair.NewPool(poolSize), working: fair.NewPool(poolSize)}
}

// A tiny request can give a large stored patch, if the previous version is far from its base.
func TestAPatchNeverOutgrowsTheMemoryThatIsReservedForIt(t *testing.T) {
	r, limits := idleReceiver(), []int{}
	room := r.roomFor(upload.Flow{User: 1})
	_, err := r.make(t.Context(), nil, xet.MaxBundleDecoded, room, func(m pack.Maker) (*pack.Member, error) {
		limits = append(limits, m.MaxLen)
		if m.MaxLen == 0 || r.patches.TryAcquire(2, poolSize-3*int64(m.MaxLen)+1) {
			t.Errorf("three copies of a patch of %d bytes are not reserved", m.MaxLen)
		}
		return nil, pack.ErrTooLong
	})
	room.shrinkTo(0)
	if !errors.Is(err, errLittleGain) || len(limits) != 2 || limits[1] < xet.MaxBundleDecoded/2 || !r.patches.TryAcquire(2, poolSize) {
		t.Errorf("it tried the limits %v and ended with %v, or has kept memory", limits, err)
	}
}

func TestOneUsersSpansLeaveCoresForAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ctx := idleReceiver(), t.Context()
		src := new(bundleread.Reader).Source(ctx)
		go r.spreader(ctx, src, 1)(100, 10<<20, func(pack.Source, int) error {
			<-ctx.Done()
			return nil
		})
		synctest.Wait()
		if err := r.spreader(ctx, src, 2)(8, 10<<20, func(pack.Source, int) error { return nil }); err != nil {
			t.Error(err)
		}
	})
}
