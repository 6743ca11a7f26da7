package patching

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/control/upkeep/tenure"
)

func TestACommitThatFailsIsTriedForOverADayAndThenPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began, failure := NewHistory(tenure.New(t.Context(), remote.New(nil, nil), nil), nil, nil), time.Now(), errors.New("no room")
		for !h.isOver(1, failure) && time.Since(began) < 100*time.Hour {
			time.Sleep(time.Until(h.setbacks[1].retryAt))
		}
		if took := time.Since(began); took < 24*time.Hour || took > 48*time.Hour {
			t.Errorf("it was given up after %v", took)
		}
		if h.isOver(1, failure) || !h.isOver(1, nil) || len(h.setbacks) > 0 {
			t.Error("the next commit does not start afresh")
		}
	})
}
