package patch

import (
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"
)

func FuzzRequest(f *testing.F) {
	f.Add("bases=a,b&segments=0-10-3-1-2-7,10-5-1-0-0-0")
	f.Add("segments=0-0-3-9-1-0")
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		r, err := ParseRequest(query)
		if err != nil {
			return
		}
		if !r.FitsPiece() || slices.ContainsFunc(r, func(s Segment) bool { return s.Offset < 0 || s.End() <= s.Offset || s.BaseOffset < 0 }) {
			t.Fatalf("%v was accepted", r)
		}
		if r.Len() < 1<<12 {
			roundTrip(t, r, noise(1, r.Len()), noise(2, r.Len()))
		}
	})
}

func TestThroughFollowsEachByte(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	draw := func(bases ...string) (p Plan) {
		for at := int64(0); at < 200; at = p[len(p)-1].End() + rng.Int64N(2) {
			p = p.Append(Segment{Offset: at, Len: 1 + rng.IntN(30), Kind: Float32, Lead: rng.IntN(4), Base: bases[rng.IntN(2)], BaseOffset: rng.Int64N(200)})
		}
		return p
	}
	for range 100 {
		outer, inner := draw("patched", "plain"), draw("a", "b")
		through := outer.Through(map[string]Plan{"patched": inner})
		for i := range int64(250) {
			want := outer.Within(i, i+1)[0]
			if want.Base == "patched" {
				in := inner.Within(want.BaseOffset, want.BaseOffset+1)[0]
				want.Base, want.BaseOffset = in.Base, in.BaseOffset
			}
			if got := through.Within(i, i+1)[0]; got != want || !through.Valid() {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	}
}
