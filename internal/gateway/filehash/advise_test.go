package filehash_test

import (
	"slices"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/fileread"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/stager/kept"
)

func TestAdviceSparesOnlyWhatAPushReplaces(t *testing.T) {
	r := New(t)
	c, data := newClient(r.User("ann")), Noise(1, 12*mib)
	store := func(data []byte) files.Located { return CommitManifest(r, c.to, c.send(r, data)) }
	model, optimizer := store(data), store(Noise(2, 5*mib))
	advise := func(pushed files.Located) map[uint64]kept.Advice {
		byGen := map[uint64]kept.Advice{}
		for _, a := range must.Get(filehash.Compare(r.Hasher, t.Context(), []files.Located{optimizer, model}, []fileread.Layout{{Refs: pushed.Refs, Terms: pushed.Terms}})) {
			byGen[a.Gen] = a
		}
		if a, ok := byGen[optimizer.Refs[0].Gen]; ok {
			t.Errorf("a file that stays got the advice %+v", a)
		}
		return byGen
	}
	old := model.Refs[0]

	a := advise(store(slices.Concat(data[:4*mib], Noise(3, 3*mib), data[7*mib:])))[old.Gen]
	if edit := (kept.Pages{}).With(4*mib, 7*mib+mib/2); a.Spare.Count() < 3 || a.Spare.Minus(edit).Count() > 0 ||
		a.Wanted.Plus(a.Spare) != (kept.Pages{}).With(0, int(old.Len())) || a.Wanted.Minus(a.Spare) != a.Wanted {
		t.Errorf("after an edit, pages %b are wanted and %b spare", a.Wanted, a.Spare)
	}
	if a := advise(store(Noise(4, len(data))))[old.Gen]; a.Spare != kept.AllPages || a.Wanted.Count() > 0 {
		t.Errorf("after a change of everything, pages %b are wanted and %b spare", a.Wanted, a.Spare)
	}
	if advice := advise(store(Noise(5, mib))); len(advice) > 0 {
		t.Errorf("an unrelated file gave the advice %v", advice)
	}
}
