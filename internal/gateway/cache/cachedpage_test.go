package cache

import (
	"bytes"
	"context"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/must"
	"granary/internal/stager/kept"
)

func TestTheLeaderGetsOnlyPagesThatAreCached(t *testing.T) {
	r := newRig(t)
	n, s := r.join(64*PageLen), r.store(3*PageLen+100)
	page := func(off int) []byte { return must.Get(n.serveCachedPage(r.ctx, kept.Place{Ref: s.ref, Off: off})) }
	if len(page(0))+len(page(len(s.body))) != 0 {
		t.Fatal("an empty cache gave bytes")
	}
	must.Do(n.readRange(r.ctx, s, 0, PageLen))
	if !bytes.Equal(page(7), s.body[7:PageLen]) || len(page(2*PageLen)) != 0 {
		t.Fatal("it did not give just the first page")
	}
	n.pull(s)
	n.settle()
	r.onPage(func(context.Context, int64) error {
		t.Error("the hosts were asked")
		return nil
	})
	var stored []byte
	for more := true; more && len(stored) < int(s.ref.Len()); {
		next := page(len(stored))
		stored, more = append(stored, next...), len(next) > 0
	}
	if len(stored) != int(s.ref.Len()) || bundle.CheckStored(s.ref, stored) != nil {
		t.Errorf("the pages' %d bytes are not the bundle", len(stored))
	}
	for _, off := range []int{-1, len(s.body) + 1} {
		if _, err := n.serveCachedPage(r.ctx, kept.Place{Ref: s.ref, Off: off}); err == nil {
			t.Errorf("offset %d was served", off)
		}
	}
	n.settle()
}

func TestTheLeaderGetsFramesThatAreCachedOneByOne(t *testing.T) {
	r := newRig(t)
	n, s := r.join(64*PageLen), r.store(PageLen+100)
	left := n.pullScraps(s)
	n.settle()
	for _, at := range must.Get(n.serveCachedRanges(r.ctx, s.ref)) {
		if got := must.Get(n.serveCachedPage(r.ctx, kept.Place{Ref: s.ref, Off: at.Off})); !bytes.Equal(got, s.body[at.Off:at.End]) {
			t.Fatalf("it gave %d bytes for the range %v", len(got), at)
		}
		left -= int64(at.End - at.Off)
	}
	if left != 0 {
		t.Errorf("the ranges lack %d of the cached bytes", left)
	}
	n.settle()
}
