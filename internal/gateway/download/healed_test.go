package download

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/upload"
)

func TestADownloadFinishesFromTheBundlesThatHaveHealedItsFile(t *testing.T) {
	r := newPullRig(t)
	begun := r.plan(2, "")
	r.assemble(begun) // which leaves no read ahead under way
	r.pushAnew(r.purge())

	// The gateway keeps the old bundles' tables, and their bytes go out of reach.
	r.Cache.Drop()
	for _, ref := range r.file.Refs {
		must.Get(r.Cache.Table(t.Context(), ref))
	}
	refused := r.refuseOldBundles()
	if got := bytes.Join(r.assemble(begun), nil); !bytes.Equal(got, r.data) || !refused.Load() {
		t.Errorf("got %d bytes of %d, and the old bundles were asked for: %v", len(got), len(r.data), refused.Load())
	}
}

// refuseOldBundles has the stagers fail each read of the file's first bundles. The result says whether they have.
func (r *pullRig) refuseOldBundles() *atomic.Bool {
	refused := new(atomic.Bool)
	for _, stager := range r.Stagers {
		stager.Intercept.Store(new(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
			if slices.ContainsFunc(r.file.Refs, func(ref bundle.Ref) bool { return strings.Contains(req.URL.Path, fmt.Sprintf("%016x", ref.Gen)) }) {
				refused.Store(true)
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			next.ServeHTTP(w, req)
		}))
	}
	return refused
}

func TestADownloadFinishesAfterAHealingAlthoughTheOldTablesAreLost(t *testing.T) {
	r := newPullRig(t)
	begun := r.plan(2, "")
	r.assemble(begun)
	for _, ref := range r.file.Refs {
		var lost storage.MarkPieces
		for at := range ingesttest.Get(r.Rig, storage.GetGenerations{Gens: []uint64{ref.Gen}})[0].Pieces() {
			lost.Missing = append(lost.Missing, at)
		}
		ingesttest.Do(r.Rig, lost)
	}
	r.refuseOldBundles()
	r.Cache.Drop()
	r.pushAnew(upload.Target{User: ingesttest.Get(r.Rig, accounts.GetAccount{Name: "ann"}).ID, Repo: r.file.Repo})
	if got := bytes.Join(r.assemble(begun), nil); !bytes.Equal(got, r.data) {
		t.Errorf("got %d bytes of %d", len(got), len(r.data))
	}
}

func TestADownloadResumesWithinARangeAfterAHealing(t *testing.T) {
	r := newPullRig(t)
	r.assemble(r.plan(2, ""))
	url, whole := r.firstRange()
	want := r.get(url, whole).Body
	r.pushAnew(r.purge())
	r.Cache.Drop()
	for _, ref := range r.file.Refs {
		must.Get(r.Cache.Table(t.Context(), ref))
	}
	refused := r.refuseOldBundles()
	if got := r.get(url, fmt.Sprintf("1000-%d", len(want)-10)); !bytes.Equal(got.Body, want[1000:len(want)-9]) || !refused.Load() {
		t.Errorf("status %d, and the old bundle was asked for: %v", got.Status, refused.Load())
	}
}

func TestADownloadWaitsForItsOldBundleAfterAHealingInOtherChunks(t *testing.T) {
	r := newPullRig(t)
	r.assemble(r.plan(2, ""))
	url, whole := r.firstRange()
	want := r.get(url, whole).Body
	r.pushInEvenChunks(r.purge())
	r.Cache.Drop()
	for _, ref := range r.file.Refs {
		must.Get(r.Cache.Table(t.Context(), ref))
	}
	r.refuseOldBundles()
	if got := r.get(url, whole); got.Status != http.StatusServiceUnavailable {
		t.Errorf("status %d while the old bundle is out of reach", got.Status)
	}
	for _, stager := range r.Stagers {
		stager.Intercept.Store(nil)
	}
	if got := r.get(url, whole); !bytes.Equal(got.Body, want) {
		t.Errorf("status %d once the old bundle is back", got.Status)
	}
}

// pushInEvenChunks uploads the file as a client would that cuts it in other places than the hub does.
func (r *pullRig) pushInEvenChunks(to upload.Target) {
	var tree xet.Tree
	var hashes []xet.Hash
	var body []byte
	for chunk := range slices.Chunk(r.data, 100_000) {
		hash := xet.ChunkHash(chunk)
		tree.Add(hash, len(chunk))
		hashes, body = append(hashes, hash), xet.AppendUncompressed(body, chunk)
	}
	term := xet.Term{Bundle: tree.BundleHash(), End: uint32(len(hashes)), Size: uint32(len(r.data)),
		Verification: xet.VerificationHash(0, len(hashes), func(i int) xet.Hash { return hashes[i] })}
	must.Do(r.PutBundle(r.T.Context(), to, term.Bundle, int64(len(body)), bytes.NewReader(body), nil))
	ingesttest.CommitManifest(r.Rig, to, xet.File{Hash: tree.FileHash(), SHA256: sha256.Sum256(r.data), Terms: []xet.Term{term}})
}
