package upload

import (
	"bytes"
	"context"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// scripted is a Patcher with fixed answers.
type scripted struct{ promising, planned, stored bool }

const patchedGen = 1 << 40

func (s scripted) Promising(context.Context, bundle.Table, []byte) bool { return s.promising }
func (s scripted) Plan(context.Context, bundle.Table, []byte) bool      { return s.planned }
func (scripted) Recording(context.Context, uint64)                      {}
func (scripted) Recorded(bundle.Ref, bundle.Table)                      {}

func (s scripted) Store(_ context.Context, table bundle.Table, frames []byte, _ func()) (ref bundle.Ref) {
	if s.stored && table.Check(0, table.Chunks(), frames) == nil {
		ref.Gen = patchedGen
	}
	return ref
}

func TestABundleIsEitherPatchedOrStaged(t *testing.T) {
	r := newRig(t, 0)
	for i, script := range []scripted{{true, true, true}, {false, true, true}, {true, true, false}, {false, true, false}, {true, false, true}, {false, false, true}} {
		body, hash := randomBundle(uint64(i), 3)
		var announced bundle.Ref
		u := Upload{Hash: hash, Len: int64(len(body)), Body: bytes.NewReader(body), Patcher: script, Patched: func(ref bundle.Ref, _ []uint64) { announced = ref }}
		ref, err := r.Put(t.Context(), u)
		if err != nil {
			t.Fatal(script, err)
		} else if !script.planned || !script.stored {
			r.copies(ref, body)
			continue
		}
		r.control.View(func(v *catalog.View) {
			if plain := storage.CurrentGeneration(v, hash); ref.Gen != patchedGen || announced != ref || plain.Ref.Gen != 0 {
				t.Errorf("%v gives generation %d, and %d is recorded", script, ref.Gen, plain.Ref.Gen)
			}
		})
		u.Hash, u.Body = xet.Hash{1}, bytes.NewReader(body)
		u.Patched = func(bundle.Ref, []uint64) { t.Error("a body was patched under another's hash") }
		if _, err := r.Put(t.Context(), u); err == nil {
			t.Error("a wrong hash is accepted")
		}
	}
}
