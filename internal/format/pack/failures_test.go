package pack

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// failingOnce is a Source of which one call fails: the one that brings left to zero.
type failingOnce struct {
	Source
	left int
}

func (f *failingOnce) fails() bool {
	f.left--
	return f.left == 0
}

func (f *failingOnce) Table(hash xet.Hash) (bundle.Table, error) {
	if f.fails() {
		return nil, context.Canceled
	}
	return f.Source.Table(hash)
}

func (f *failingOnce) Frames(hash xet.Hash, from, to int) ([]byte, error) {
	if f.fails() {
		return nil, context.Canceled
	}
	return f.Source.Frames(hash, from, to)
}

func (f *failingOnce) Index(hash xet.Hash) (*Index, error) {
	if f.fails() {
		return nil, context.Canceled
	}
	return f.Source.Index(hash)
}

// The last try has no failure, and works in the pooled memory that the others have left.
func TestAnyFailedReadIsPassedOnAndSpoilsNoLaterWork(t *testing.T) {
	const n = 3 << 19
	d := newDeepVersion(n)
	p, m := d.code()
	all := Memory{d.hash: d.plain}
	fourth := must.Get(newReader(all).appendStretch(nil, Stretch{d.hash, 0, n}))
	fourth[0] ^= 4
	hash := all.store(fourth).Bundle
	sent := all.send(hash, patch.Plan{{Len: n, Kind: patch.BFloat16, Base: d.hash.String()}})

	for name, work := range map[string]func(Source, *Index) ([]byte, error){
		"needs": func(src Source, x *Index) (listed []byte, _ error) {
			needs, err := x.Needs(src, 0, x.Table.Chunks())
			for _, b := range needs {
				listed = append(listed, b.Chunks...)
			}
			return listed, err
		},
		"verify": func(src Source, x *Index) ([]byte, error) { return nil, x.Verify(src) },
		"rebuild": func(src Source, x *Index) ([]byte, error) {
			frames := make([]byte, m.Ref(1).BodyLen)
			return frames, x.Rebuild(src, 0, x.Table.Chunks(), frames)
		},
		"adopt": func(src Source, x *Index) ([]byte, error) {
			plan := sent.Plan.Through(map[string]patch.Plan{d.hash.String(): x.Plan})
			next, err := Maker{Source: src}.Adopt(hash, sent, map[xet.Hash]*Index{d.hash: x}, plan)
			if err != nil {
				return nil, err
			}
			return next.packed.Body, nil
		},
	} {
		try := func(failAt int) (got []byte, failed bool, _ error) {
			src := &failingOnce{leaningOn{d.carriers, d.intermediates}, failAt}
			x, err := Open(src, m.Ref(1), p.Hash, p.Places[0])
			if err == nil {
				got, err = work(src, x)
			}
			return got, src.left <= 0, err
		}
		want, _, err := try(0)
		must.Do(err)
		for call, failed := 1, true; failed; call++ {
			var got []byte
			if got, failed, err = try(call); failed && (!errors.Is(err, context.Canceled) || errors.Is(err, bundle.ErrCorrupt)) {
				t.Errorf("%s: call %d failed, and it ended with %v", name, call, err)
			} else if !failed && (err != nil || !bytes.Equal(got, want)) {
				t.Errorf("%s: after %d failures the result is wrong (%v)", name, call-1, err)
			}
		}
	}
}
