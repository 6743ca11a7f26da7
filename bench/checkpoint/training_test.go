package checkpoint

import (
	"testing"

	"granary/internal/format/patch"
)

// compare returns the share of the weights that differ between two versions of one file, and their patch over their size.
func compare(t *testing.T, old, next *Checkpoint) (changed, patched float64) {
	base, data := content(t, old.Files[0])[len(old.Files[0].header):], content(t, next.Files[0])[len(next.Files[0].header):]
	for i := 0; i < len(data); i += 2 {
		if [2]byte(base[i:]) != [2]byte(data[i:]) {
			changed += 2
		}
	}
	wire := patch.Encode(nil, patch.Request{{Len: len(data), Kind: patch.KindOf(string(old.tensors[0].dtype)), Base: old.Files[0].SHA256()}}, base, data)
	return changed / float64(len(data)), float64(len(wire)) / float64(len(data))
}

// The figures are from really training SmolLM2-135M with AdamW.
func TestTrainingGivesThePatchesOfARealModel(t *testing.T) {
	for change, want := range map[Change]struct{ changed, patch, meanOfNine float64 }{
		SmallStep: {0.012, 0.0051, 0.0156},
		Trained:   {0.049, 0.017, 0.042},
		Tuned:     {0.22, 0.061, 0.104},
		Dense:     {0.72, 0.196, 0.272},
	} {
		first := New(6, 2<<20, 1).Next(change)
		changed, patched := compare(t, first, first.Next(change))
		next, mean := first, 0.0 // of the next nine versions' patches against the first
		for range 9 {
			next = next.Next(change)
			_, share := compare(t, first, next)
			mean += share / 9
		}
		t.Logf("%s: %.4f of the weights changed, the patch is %.4f, and the mean of nine %.4f", change, changed, patched, mean)
		near := func(got, want float64) bool { return got > 0.85*want && got < 1.15*want }
		if !near(changed, want.changed) || !near(patched, want.patch) || !near(mean, want.meanOfNine) {
			t.Errorf("%s: want %+v", change, want)
		}
	}
}

// The figures are from the same model: its weights rounded to fp8, its master weights, and the mean of both moments.
func TestOtherDtypesGiveThePatchesOfARealModel(t *testing.T) {
	for _, c := range []struct {
		dtype  Dtype
		change Change
		want   float64
	}{{FP8, Tuned, 0.023}, {FP32, Trained, 0.40}, {FP32, State, 0.78}} {
		first := New(6, 2<<20, 1).In(c.dtype).Next(c.change)
		if _, got := compare(t, first, first.Next(c.change)); got < 0.85*c.want || got > 1.15*c.want {
			t.Errorf("%s in %s takes %.4f, want %.4f", c.change, c.dtype, got, c.want)
		}
	}
}
