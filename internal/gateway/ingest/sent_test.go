package ingest_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/ingest"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/upload"
)

// addManifest records a file of a bundle's first chunks. listed says whether the client has just sent that bundle.
func addManifest(r *Rig, to upload.Target, b sent, chunks int, listed bool) catalog.SHA256 {
	f, _ := b.file(0, chunks)
	f.Terms[0].Listed = listed
	must.Do(r.AddManifest(r.T.Context(), to, []xet.File{f}, new(filehash.Progress)))
	return f.SHA256
}

func TestSentBytesAreNotCommittedOnHostsThatWentDownSince(t *testing.T) {
	put := func(r *Rig, to upload.Target, data []byte) catalog.SHA256 {
		return must.Get(r.PutBytes(r.T.Context(), to, data))[0].SHA256
	}
	for name, uploadTo := range map[string]func(*Rig, upload.Target) catalog.SHA256{
		"by Xet": func(r *Rig, to upload.Target) catalog.SHA256 { return addManifest(r, to, send(r, to, 1, 10), 10, true) },
		"by an interrupted push": func(r *Rig, to upload.Target) catalog.SHA256 {
			return addManifest(r, to, send(r, to, 1, 10), 10, false)
		},
		"that another user has saved": func(r *Rig, to upload.Target) catalog.SHA256 {
			bea := r.User("bea")
			must.Do(r.Commit(bea, addManifest(r, bea, send(r, bea, 1, 10), 10, true)))
			b := send(r, to, 1, 10)
			addManifest(r, to, b, 10, true)
			return addManifest(r, to, b, 10, false) // the command is run again
		},
		"that the repository has": func(r *Rig, to upload.Target) catalog.SHA256 {
			r.Push(to, Noise(1, 1000))
			return put(r, to, Noise(1, 1000))
		},
		"of a file that is prepared": func(r *Rig, to upload.Target) catalog.SHA256 { return put(r, to, make([]byte, files.PrepareFrom)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := New(t)
			ann := r.User("ann")
			sums := []catalog.SHA256{uploadTo(r, ann)}
			var hash xet.Hash
			r.Control.View(func(v *catalog.View) { hash = files.BundlesOf(v, ann.Repo, sums[0])[0] })
			shards := place(r, hash).Shards
			must.Do(ingest.Prepare(t.Context(), r.Cluster, ann, sums))
			takeDown(r, shards[0])
			wantError(t, r.Commit(ann, sums...), storage.NotDurable, "")
			must.Do(ingest.Prepare(t.Context(), r.Cluster, ann, sums))
			wantError(t, r.Commit(ann, sums...), storage.NotDurable, "")

			// The rig's hosts cannot be read, so the test does the top-up's work.
			_ = r.MakeDurable(t.Context(), ann, sums)
			if !generationOf(r, hash).Shards[0].Missing {
				t.Fatal("the shard on the host that is down still counts, so no top-up would write it")
			}
			spare := Do(r, storage.AddNodes{Nodes: []storage.Node{{Name: "spare", Role: storage.Host, URL: "http://spare", BootID: 1}}})
			recordShards(r, hash, spare, 0, 1)
			must.Do(r.Commit(ann, sums...))

			takeDown(r, shards[:20]...)
			must.Do(r.Commit(ann, sums[0], sums[0])) // the bytes are saved now, and this commit only reuses them
		})
	}
}

func TestANewFileMayReuseABundleOnAbsentHosts(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	b := send(r, ann, 1, 10)
	must.Do(r.Commit(ann, addManifest(r, ann, b, 10, true)))
	sum := addManifest(r, ann, b, 5, false)
	takeDown(r, place(r, b.hash).Shards[:20]...)
	if weak := Get(r, files.WeakBundles{Repo: ann.Repo, SHA256s: []catalog.SHA256{sum}}); len(weak) > 0 {
		t.Error("a push waits for a top-up of what it only reuses")
	}
	must.Do(r.Commit(ann, sum))
}

func TestAnotherPushsCommitDoesNotVouchForSentBytes(t *testing.T) {
	for name, c := range map[string]struct{ sameUser, bothSend bool }{
		"a colleague has sent the file too": {bothSend: true},
		"the user has sent it twice":        {sameUser: true, bothSend: true},
		"a colleague reuses it":             {},
	} {
		t.Run(name, func(t *testing.T) {
			r := New(t)
			ann, data := r.User("ann"), Noise(1, 1000)
			late := ann
			if !c.sameUser {
				late.User = r.User("bob").User
			}
			if c.bothSend {
				must.Get(r.PutBytes(t.Context(), ann, data))
			} else {
				r.Push(ann, data)
			}
			sum := must.Get(r.PutBytes(t.Context(), late, data))[0].SHA256
			must.Do(r.Commit(ann, sum, sum))
			takeDown(r, place(r, Get(r, files.GetFile{Repo: ann.Repo, SHA256: sum}).Bundles[0]).Shards[0])
			if len(Get(r, files.WeakBundles{Repo: ann.Repo, SHA256s: []catalog.SHA256{sum}})) == 0 {
				t.Error("the other push would commit with no top-up")
			}
			wantError(t, r.Commit(ann, sum, sum, sum), storage.NotDurable, "")
		})
	}
}
