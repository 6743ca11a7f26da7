package ingest_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/gateway/filehash"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

// markPatched has the catalog take a file's one bundle for a patch against another's, and returns the pack's hash.
func markPatched(r *Rig, f, base files.Located) xet.Hash {
	var swap storage.RecordPack
	gen := Do(r, storage.OpenUpload{}).Gen
	r.Control.View(func(v *catalog.View) {
		swap = catalogtest.Pack(v, gen, f.Repo, []xet.Hash{f.Bundles[0], base.Bundles[0]})
	})
	Do(r, swap)
	return swap.Ref.Hash
}

func TestACommitOfAPatchedFileStrengthensItsBase(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	base, next := r.Push(ann, Noise(1, 1000)), r.Push(ann, Noise(2, 1000))
	markPatched(r, next, base)
	for at := range new(generationOf(r, base.Bundles[0])).Pieces() {
		Do(r, storage.MarkPieces{Missing: []storage.Location{at}})
		break
	}
	wantError(t, r.Commit(ann, next.SHA256, next.SHA256), storage.NotDurable, "")
	must.Do(r.MakeDurable(t.Context(), ann, []catalog.SHA256{next.SHA256}))
	must.Do(r.Commit(ann, next.SHA256, next.SHA256))
	if generationOf(r, next.Bundles[0]).Patch == nil {
		t.Error("the patched bundle itself was staged again")
	}
}

func TestAManifestThatNamesAPackIsRefusedUnread(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	pack := markPatched(r, r.Push(ann, Noise(2, 1000)), r.Push(ann, Noise(1, 1000)))
	manifest := []xet.File{{Terms: []xet.Term{{Bundle: pack, End: 2, Size: 10}}}}
	wantError(t, r.AddManifest(t.Context(), ann, manifest, new(filehash.Progress)), files.BundleMissing, "")
}
