package download

import (
	"slices"
	"testing"
)

// Each pair of layout is the length of a gap in the bundle, and of the span after it.
func FuzzARangeOfAURLReadsOnlyItsSpans(f *testing.F) {
	f.Add([]byte{3, 4, 0, 9, 7, 1}, "bytes=2-6,-3")
	f.Fuzz(func(t *testing.T, layout []byte, header string) {
		var p urlClaims
		var served []int64 // the bundle's offset for each of the URL's
		var at int64
		for pair := range slices.Chunk(layout[:min(len(layout)/2, rangesPerURL)*2], 2) {
			at += int64(pair[0])
			span := chunkRange{From: at, To: at + 1 + int64(pair[1]%16)}
			for p.Spans = append(p.Spans, span); at < span.To; at++ {
				served = append(served, at)
			}
		}
		_, size := p.places()
		ranges, _ := parseRanges(header, size)
		for _, r := range ranges {
			var got []int64
			for _, part := range p.inBundle(r) {
				for at := part.From; at < part.To; at++ {
					got = append(got, at)
				}
			}
			if !slices.Equal(got, served[r.From:r.To]) {
				t.Fatalf("%+v of %+v reads %v", r, p.Spans, got)
			}
		}
	})
}
