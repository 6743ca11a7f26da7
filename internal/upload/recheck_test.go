package upload

import (
	"errors"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
)

func TestBodyThatChangesAfterItsCheckIsNotRecorded(t *testing.T) {
	r := newRig(t, 0)
	body, hash := randomBundle(1, 1)
	src := alreadyChecked(body, bundle.Table(nil).Append(hash, body, body))
	body[100] ^= 1
	_, err := r.patchOrRecord(t.Context(), Upload{Hash: hash, Len: int64(len(body))}, src)
	r.control.View(func(v *catalog.View) {
		if !errors.Is(err, bundle.ErrCorrupt) || storage.BundleByHash(v, hash).Ref.Gen != 0 {
			t.Errorf("three corrupt copies gave %v, and %+v", err, storage.BundleByHash(v, hash).Health)
		}
	})
}
