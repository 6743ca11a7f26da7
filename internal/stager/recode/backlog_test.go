package recode

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/bundleread"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/upload"
)

func TestASmallStepPassesALargeOneOfTheSameUser(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	synctest.Test(t, func(t *testing.T) {
		const span = 10 * time.Millisecond
		r, src := idleReceiver(), new(bundleread.Reader).Source(t.Context())
		code := func(flow upload.Flow) {
			task := r.newTask(r.backlog.add(flow, xet.MaxBundleDecoded), 1)
			defer task.end()
			must.Do(task.takePlace(t.Context(), &arrival{}))
			must.Do(task.spreader(t.Context(), src)(8, 10<<20, func(pack.Source, int) error {
				time.Sleep(span)
				return nil
			}))
		}
		var large sync.WaitGroup
		began := time.Now()
		for range 100 {
			large.Go(func() { code(upload.Flow{Repo: 1}) })
		}
		synctest.Wait()
		code(upload.Flow{Repo: 2})
		small := time.Since(began)
		large.Wait()
		// It may wait for the four bundles that have places, which take two spans' time each, as it does itself.
		if all := time.Since(began); small > 5*2*span || all > 101*2*span || len(r.backlog.runs) > 0 || r.backlog.unbegun.Load() != 0 {
			t.Errorf("the small step took %v, and both %v", small, all)
		}
	})
}

func TestSpansGetShorterAsABacklogEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	var b backlog
	var all []work
	for range 20 {
		all = append(all, b.add(upload.Flow{}, xet.MaxBundleDecoded))
	}
	var spans []int
	for _, w := range all {
		spans = append(spans, xet.MaxBundleDecoded/b.spanLen(w)+1)
	}
	if !slices.IsSorted(spans) || spans[10] != 3 || spans[19] < 8 {
		t.Errorf("the bundles have %v spans", spans)
	}
}
