package filehash

import (
	"slices"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/must"
	"granary/internal/upload"
)

func TestBundlesThatWaitForEarlyHashesStayWithinTheBudget(t *testing.T) {
	const budget = 48 << 20
	s := New(Config{Memory: budget})
	a := arrival{Table: make([]byte, 400<<10), Openings: make([]uint64, 8192), Lender: 1}
	fill := func(to upload.Target) *earlyHash {
		h := &earlyHash{expectation: expectation{To: to}, arrivals: make(chan arrival, maxUnread)}
		s.early.add(h)
		a.Flow = to.Flow()
		for range 2 * maxUnread {
			_, _ = s.arrivedHere(t.Context(), a)
		}
		return h
	}
	first := fill(upload.Target{User: 1, Repo: 1})
	queued := len(first.arrivals)
	if size := int64(queued) * tablesSize(a.Table, a.Openings); size == 0 || size > budget/6 {
		t.Fatalf("%d bytes wait", size)
	}
	if n := len(fill(upload.Target{User: 1, Repo: 2}).arrivals); n > 0 {
		t.Errorf("the same user got room for %d more bundles", n)
	}
	s.early.remove(first)
	if n := len(fill(upload.Target{User: 1, Repo: 3}).arrivals); n != queued {
		t.Errorf("after the first early hash ended, there was room for %d bundles, and not %d", n, queued)
	}
	if len(fill(upload.Target{User: 2, Repo: 4}).arrivals) == 0 {
		t.Error("another user got no room")
	}
}

func TestAFileOfTinyChunksIsNotTracked(t *testing.T) {
	s := New(Config{Files: fileread.New(nil, 0, 0)})
	const terms, chunks = files.MaxInlineTerms, xet.MaxBundleChunks
	withChunksOf := func(size uint32, terms int) (f files.Located) {
		f.Terms, f.Size = slices.Repeat([]files.Term{{End: chunks, Size: chunks * size}}, terms), int64(terms)*chunks*int64(size)
		return f
	}
	if weight := must.Get(s.weigh(t.Context(), withChunksOf(1, terms))); weight <= s.early.room.Share() {
		t.Errorf("there is room to track %d chunks of one byte", terms*chunks)
	}
	usual := withChunksOf(64<<10, 10)
	if weight := must.Get(s.weigh(t.Context(), usual)); weight > usual.Size*101/100 {
		t.Errorf("a usual file of %d bytes weighs %d", usual.Size, weight)
	}
}
