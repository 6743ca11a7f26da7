package dedup_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"weak"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/memory"
	"granary/internal/must"
	"granary/internal/upload"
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

func TestHeadsStayWithinTheirMemory(t *testing.T) {
	r := ingesttest.New(t)
	finder, to := dedup.New(r.Cluster, r.Reader, r.Secret, 256<<10), r.User("ann")
	commitFragmented(r, to, 5)
	first := must.Get(finder.Head(t.Context(), to))
	if len(first) != 3 {
		t.Fatalf("the head has %d files of 64 KiB each", len(first))
	}
	record := weak.Make(&first[0].Terms[0])

	to.Rev = "main" // which is another head to the cache
	must.Get(finder.Head(t.Context(), to))
	runtime.GC()
	if record.Value() != nil {
		t.Error("the first head is kept beside the second, although only one fits")
	}

	ctx, account := memory.Open(t.Context(), memory.NewBudget(256<<10), 0)
	defer account.Close()
	if _, err := finder.Head(ctx, to); !errors.Is(err, memory.ErrTooLarge) {
		t.Errorf("a request without room for the head got: %v", err)
	}
}
