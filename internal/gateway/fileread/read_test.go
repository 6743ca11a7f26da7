package fileread

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// repeating returns a file whose terms are each two chunks of one bundle, and a function that gives its byte at an offset.
func (h *hosts) repeating(terms int) (f files.Located, at func(offset int64) byte) {
	f.Refs = []bundle.Ref{h.table.Ref(1, xet.Hash{})}
	for i := range terms {
		first := uint32(i % 7)
		f.Terms = append(f.Terms, files.Term{Start: first, End: first + 2, Size: 2 * chunkLen})
	}
	f.Size = int64(terms) * 2 * chunkLen
	return f, func(offset int64) byte { return h.data[offset/(2*chunkLen)%7*chunkLen+offset%(2*chunkLen)] }
}

type writerFunc func([]byte) error

func (f writerFunc) Write(p []byte) (int, error) { return len(p), f(p) }

func TestRangeIsRightAcrossThePartsOfALongListOfTerms(t *testing.T) {
	s, h := newScanner(t)
	close(h.open)
	f, at := h.repeating(10)
	for _, termsAtOnce := range []int{1, 3, 9, 10} {
		var got bytes.Buffer
		from, to := int64(chunkLen+5), f.Size-chunkLen-5
		must.Do(s.files.copyWith(t.Context(), &got, Layout{f.Refs, f.Terms}, from, to, termsAtOnce, decodeInStep, s.files.frames))
		want := make([]byte, to-from)
		for i := range want {
			want[i] = at(from + int64(i))
		}
		if !bytes.Equal(got.Bytes(), want) {
			t.Errorf("with %d terms at once, the bytes are wrong", termsAtOnce)
		}
	}
}

func TestASlowReaderKeepsNoCopyOfALongListOfTerms(t *testing.T) {
	s, h := newScanner(t)
	close(h.open)
	f, _ := h.repeating(4 << 20) // 64 MiB of terms
	inUse := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := inUse()
	err := s.files.Read(t.Context(), writerFunc(func([]byte) error {
		if grown := inUse() - before; grown > 32<<20 {
			t.Errorf("the reader keeps %d MiB", grown>>20)
		}
		return context.Canceled
	}), f, 1, f.Size-2)
	runtime.KeepAlive(f)
	if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}
