package hubcall

import (
	"context"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/format/pullpatch"
	"granary/internal/must"
)

func FuzzAPreviewThatIsCutShortSaysNothing(f *testing.F) {
	sum := "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef"
	whole := must.Get(cbor.Marshal(pullpatch.Preview{
		Listing: []byte(`[{"type":"file","path":"a.bin","size":9,"oid":"` + sum[:40] + `","sha256":"` + sum + `"}]`),
		Files:   []string{sum},
		Plans:   append(pullpatch.Answer{}.Start(), pullpatch.Plan{Ends: []int64{9}}.MarshalWithEarlier()...),
	}))
	open := func(wire []byte) Previewed {
		p := &Preview{make(chan struct{}), wire}
		close(p.arrived)
		return new(Client).Open(context.Background(), p)
	}
	if got := open(whole); len(got.Files) != 1 || len(got.Plans.Plans[got.Plans.Index[sum]].Ends) != 1 {
		f.Fatalf("a whole preview gives %+v", got)
	}
	f.Add(whole)
	f.Fuzz(func(t *testing.T, wire []byte) {
		if open(wire).Files != nil && open(wire[:len(wire)-1]).Files != nil {
			t.Error("it has a listing without its last byte")
		}
	})
}
