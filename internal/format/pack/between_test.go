package pack

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// stored returns a Source that has the third version only as its patch, and that version's bytes.
func (d deepVersion) stored() (leaningOn, []byte) {
	p, m := d.code()
	src := leaningOn{d.carriers, map[xet.Hash]*Index{d.hash: must.Get(Open(d.carriers, m.Ref(7), p.Hash, p.Places[0]))}}
	for hash, x := range d.intermediates {
		src.indexes[hash] = x
	}
	n := d.plain.Table.DecodedOffset(d.plain.Table.Chunks())
	return src, readAll(Memory{d.hash: d.plain}, patch.Request{{Len: n, Base: d.hash.String()}})
}

func readAll(src Source, segments patch.Request) []byte {
	data, c := make([]byte, segments.Len()), NewCursor(src)
	defer c.Close()
	must.Do(c.Read(data, segments))
	return data
}

func TestACursorReadsAnyBytesOfADeepPatchAndChecksThem(t *testing.T) {
	d, rng := newDeepVersion(5<<20), rand.New(rand.NewPCG(1, 1))
	src, want := d.stored()
	c := NewCursor(src)
	defer c.Close()
	for range 30 {
		from := rng.IntN(len(want))
		got := make([]byte, 1+rng.IntN(min(len(want)-from, 2<<20)))
		must.Do(c.Read(got, patch.Request{{Len: len(got), Base: d.hash.String(), BaseOffset: int64(from)}}))
		if !bytes.Equal(got, want[from:from+len(got)]) {
			t.Fatalf("%d bytes from %d are wrong", len(got), from)
		}
	}
	src.indexes[d.hash].Plan[0].BaseOffset += 2 // Every read passes its own check, but the patch meets other bytes.
	fresh := NewCursor(src)
	defer fresh.Close()
	if err := fresh.Read(make([]byte, 1), patch.Request{{Len: 1, Base: d.hash.String()}}); !errors.Is(err, bundle.ErrCorrupt) {
		t.Errorf("a wrong block gives %v", err)
	}
}

func TestAStoredBlockIsOfferedOnlyAgainstItsOwnBase(t *testing.T) {
	d := newDeepVersion(5 << 20)
	src, want := d.stored()
	const skipped = 1000
	data := patch.Plan{{Len: len(want) - skipped, Base: d.hash.String(), BaseOffset: skipped}}
	shifted := func(by int64) patch.Plan {
		return patch.Plan{{Len: len(want) - skipped, Base: "all", BaseOffset: by}}.Through(map[string]patch.Plan{"all": d.sent.Plan})
	}
	base := shifted(skipped)
	found := must.Get(StoredBlocks(src, data, base))
	if len(found) != len(src.indexes[d.hash].blocks)-1 {
		t.Errorf("%d blocks are offered, want all but the first", len(found))
	}
	for _, b := range found {
		got := readAll(src, base.Within(b.From, b.To))
		must.Do(patch.Decode(got, got, readAll(src, patch.Request{b.Coded})))
		if !bytes.Equal(got, want[skipped+b.From:skipped+b.To]) {
			t.Errorf("the block at %d gives other bytes", b.From)
		}
	}
	if found := must.Get(StoredBlocks(src, data, shifted(0))); len(found) > 0 {
		t.Errorf("%d blocks are offered against other bytes", len(found))
	}
}
