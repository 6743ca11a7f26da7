package importer

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/must"
)

func TestASmallJobDoesNotWaitForAllThePartsOfALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := semaphore.NewWeighted(4)
		transfer := func(j *Job) {
			must.Do(j.awaitTransfer(t.Context()))
			time.Sleep(time.Second)
			shared.Release(1)
		}
		large := &Job{Transfers: shared}
		for range 400 {
			go transfer(large)
		}
		synctest.Wait()
		began := time.Now()
		transfer(&Job{Transfers: shared})
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("one part took %v", took)
		}
		time.Sleep(time.Hour)
	})
}
