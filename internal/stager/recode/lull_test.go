package recode

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWhatCanWaitWaitsForAStepInProportionToItsLength(t *testing.T) {
	for step, want := range map[time.Duration]time.Duration{
		100 * time.Millisecond: 150 * time.Millisecond,
		2 * time.Second:        3 * time.Second,
		time.Minute:            lullAwaited,
	} {
		synctest.Test(t, func(t *testing.T) {
			var a activity
			began := time.Now()
			a.awaitLull(t.Context()) // no step has come yet
			defer time.AfterFunc(step, a.receive()).Stop()
			a.awaitLull(t.Context())
			if got := time.Since(began); got < want || got > want+calmFor/10 {
				t.Errorf("it waited %v for a step of %v", got, step)
			}
		})
	}
}
