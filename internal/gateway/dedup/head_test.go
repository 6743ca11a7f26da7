package dedup_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/upload"
	"granary/internal/must"
)

// commitFragmented commits n files whose records each have 64 KiB of terms.
func commitFragmented(r *ingesttest.Rig, to upload.Target, n int) {
	f := r.Push(to, []byte("one chunk")).File
	f.Terms, f.Size = slices.Repeat(f.Terms, files.MaxInlineTerms), f.Size*files.MaxInlineTerms
	all, sums := make([]files.File, n), make([]catalog.SHA256, n)
	for i := range all {
		f.SHA256[0], f.SHA256[1], f.SHA256[2] = byte(i), byte(i>>8), 1
		all[i], sums[i] = f, f.SHA256
	}
	must.Do(ingest.Record(r.T.Context(), r.Cluster, to, all))
	must.Do(r.Commit(to, sums...))
}

func heapInUse() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestHeadsStayWithinTheirMemory(t *testing.T) {
	r := ingesttest.New(t)
	to := r.User("ann")
	commitFragmented(r, to, 270)
	if n := len(must.Get(r.Dedup.Head(t.Context(), to))); n < 200 || n > 256 {
		t.Errorf("the head has %d files of 64 KiB each", n)
	}

	// Each name of the branch is another head. The first one already fills most of the cache.
	before := heapInUse()
	for _, to.Rev = range []string{"main", "refs/heads/main"} {
		must.Get(r.Dedup.Head(t.Context(), to))
	}
	if grown := heapInUse() - before; grown > 16<<20 {
		t.Errorf("two more heads take %d MiB", grown>>20)
	}

	ctx, account := memory.Open(t.Context(), memory.NewBudget(16<<20), 0)
	defer account.Close()
	if _, err := r.Dedup.Head(ctx, to); !errors.Is(err, memory.ErrTooLarge) {
		t.Errorf("a request without room for the head got: %v", err)
	}
}
