package ingest_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/gateway/filehash"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

// weakFile is a committed file that is in the cache, and whose placed bundle lacks a shard.
type weakFile struct {
	*Rig
	hash     xet.Hash
	requests map[string]func() error // each rests on the bundle without sending it
}

func newWeakFile(t *testing.T) weakFile {
	r := New(t)
	ann := r.User("ann")
	b := send(r, ann, 1, 10)
	first, _ := b.file(0, 10)
	second, _ := b.file(0, 9)
	f := CommitManifest(r, ann, first)
	ReadRange(r, f, 0, f.Size)
	g := place(r, b.hash)
	for at := range g.Pieces() {
		Do(r, storage.MarkPieces{Missing: []storage.Location{at}})
		break
	}
	sums := []catalog.SHA256{f.SHA256}
	return weakFile{r, b.hash, map[string]func() error{
		"a commit":    func() error { return r.MakeDurable(t.Context(), ann, sums) },
		"a duplicate": func() error { return r.MakePartDurable(t.Context(), ann, sums) },
		"a manifest":  func() error { return r.AddManifest(t.Context(), ann, []xet.File{second}, new(filehash.Progress)) },
	}}
}

func TestPlacedBundlesAreStagedAgainOnlyIfTheyCanMoveOnOrLeaveRoom(t *testing.T) {
	for name, c := range map[string]struct {
		request         string
		hostsDown       int
		roomy, restaged bool
	}{
		"a large commit with 29 hosts":     {"a commit", 1, false, false},
		"a large manifest with 29 hosts":   {"a manifest", 1, false, false},
		"a large commit out of reach":      {"a commit", 21, false, false},
		"a small commit with 29 hosts":     {"a commit", 1, true, true},
		"a large commit with 30 hosts":     {"a commit", 0, false, true},
		"a large manifest with 30 hosts":   {"a manifest", 0, false, true},
		"a duplicate with 29 hosts":        {"a duplicate", 1, true, false},
		"a duplicate that is out of reach": {"a duplicate", 21, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWeakFile(t)
			takeDown(w.Rig, generationOf(w.Rig, w.hash).Shards[:c.hostsDown]...)
			if !c.roomy {
				w.SetRestageShare(1e-12)
			}
			err := w.requests[c.request]()
			if c.restaged {
				must.Do(err)
			} else {
				wantError(t, err, storage.NotDurable, "no host can take")
			}
			if g := generationOf(w.Rig, w.hash); g.Staged() != c.restaged {
				t.Errorf("the bundle has %d copies", len(g.Copies))
			}
		})
	}
}

func TestADuplicateWaitsForSlowTopUps(t *testing.T) {
	w := newWeakFile(t)
	w.SlowTopUps.Store(60)
	takeDown(w.Rig, generationOf(w.Rig, w.hash).Shards[0])
	wantError(t, w.requests["a duplicate"](), storage.NotDurable, "no host can take") // the leader gives up in the end
	if left := w.SlowTopUps.Load(); left > 0 {
		t.Errorf("it stopped waiting after %d answers", 60-left)
	}
}
