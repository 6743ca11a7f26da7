package recode

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/upload"
)

func TestOnlyTheNewestVersionBecomesABaseAndNotDuringAStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		made := make(chan uint64, 10)
		n := &newBases{steps: new(activity), makePlain: func(_ context.Context, _ upload.Flow, ref bundle.Ref) error {
			made <- ref.Gen
			return nil
		}}
		go n.run(t.Context())
		makesWithin := func(wait time.Duration, want ...uint64) {
			t.Helper()
			time.Sleep(wait)
			synctest.Wait()
			var got []uint64
			for len(made) > 0 {
				got = append(got, <-made)
			}
			if !slices.Equal(got, want) {
				t.Errorf("generations %v were made plain, want %v", got, want)
			}
		}
		end := n.steps.receive()
		n.want(upload.Flow{}, xet.Hash{'a'}, bundle.Ref{Gen: 1})
		n.want(upload.Flow{}, xet.Hash{'b'}, bundle.Ref{Gen: 2})
		n.want(upload.Flow{}, xet.Hash{'a'}, bundle.Ref{Gen: 3})
		makesWithin(calmAwaited / 2)
		end()
		makesWithin(calmFor / 2)
		makesWithin(calmFor, 3, 2)

		// A base that is left from an earlier step does not hold up the next.
		end = n.steps.receive()
		n.mu.Lock()
		n.queue = append(n.queue, wantedBase{patched: bundle.Ref{Gen: 5}, since: time.Now().Add(-2 * calmAwaited)})
		n.mu.Unlock()
		makesWithin(calmAwaited / 2)
		end()
		makesWithin(2*calmFor, 5)

		defer n.steps.receive()() // The stager is never calm again.
		n.want(upload.Flow{}, xet.Hash{'c'}, bundle.Ref{Gen: 4})
		makesWithin(calmAwaited+calmFor, 4)
	})
}
