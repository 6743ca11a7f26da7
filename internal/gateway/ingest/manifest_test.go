package ingest_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/format/xet"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/ingest"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/upload"
)

// sent is a bundle as its client knows it.
type sent struct {
	hash   xet.Hash
	chunks [][]byte
}

func describe(seed byte, chunks int) (b sent, body []byte) {
	var tree xet.Tree
	e := new(xet.Encoder)
	b.chunks = slices.Collect(slices.Chunk(Noise(seed, chunks*100), 100))
	for _, c := range b.chunks {
		tree.Add(xet.ChunkHash(c), len(c))
		body = e.Append(body, c, xet.Uncompressed)
	}
	b.hash = tree.BundleHash()
	return b, body
}

func send(r *Rig, to upload.Target, seed byte, chunks int) sent {
	b, body := describe(seed, chunks)
	must.Do(r.PutBundle(r.T.Context(), to, b.hash, int64(len(body)), bytes.NewReader(body), nil))
	return b
}

// file is made of the chunk ranges [bounds[0], bounds[1]), [bounds[2], bounds[3]) and so on.
func (b sent) file(bounds ...int) (f xet.File, data []byte) {
	var tree xet.Tree
	for pair := range slices.Chunk(bounds, 2) {
		before := len(data)
		for _, c := range b.chunks[pair[0]:pair[1]] {
			tree.Add(xet.ChunkHash(c), len(c))
			data = append(data, c...)
		}
		f.Terms = append(f.Terms, xet.Term{
			Bundle: b.hash, Start: uint32(pair[0]), End: uint32(pair[1]), Size: uint32(len(data) - before),
			Verification: xet.VerificationHash(pair[0], pair[1], func(i int) xet.Hash { return xet.ChunkHash(b.chunks[i]) }),
		})
	}
	f.Hash, f.SHA256 = tree.FileHash(), sha256.Sum256(data)
	return f, data
}

func TestBadManifestsRecordNothing(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	b := send(r, ann, 1, 10)
	other, _ := b.file(5, 6)
	for _, known := range []bool{false, true} {
		for _, c := range []struct {
			spoil func(*xet.File)
			code  catalog.Code
			text  string
		}{
			{func(f *xet.File) { f.SHA256[0]++ }, catalog.Invalid, "changed during upload"},
			{func(f *xet.File) { f.Hash[0]++ }, catalog.Invalid, "have the hash"},
			{func(f *xet.File) { f.Terms = f.Terms[:1] }, catalog.Invalid, "have the hash"},
			{func(f *xet.File) { f.Terms[1].Verification[0]++ }, files.BundleMissing, "run the same command again"},
			{func(f *xet.File) { f.Terms[1].Size++ }, files.BundleMissing, "run the same command again"},
			{func(f *xet.File) { f.Terms[1].End = 11 }, files.BundleMissing, "run the same command again"},
			{func(f *xet.File) { f.Terms[0].Bundle[0]++ }, files.BundleMissing, "run the same command again"},
			{func(f *xet.File) {
				f.Terms[0].Size = 1 << 31
				f.Terms = slices.Repeat(f.Terms, 513)
			}, catalog.Invalid, "at most"},
		} {
			f, _ := b.file(0, 3, 7, 10)
			c.spoil(&f)
			wantError(t, r.AddManifest(t.Context(), ann, []xet.File{other, f}, new(filehash.Progress)), c.code, c.text)
			wantError(t, r.Commit(ann, other.SHA256), files.FileMissing, "")
			if !known {
				wantError(t, r.Commit(ann, f.SHA256), files.FileMissing, "")
			}
		}
		f, data := b.file(0, 3, 7, 10)
		if got := CommitManifest(r, ann, f); !bytes.Equal(ReadRange(r, got, 0, got.Size), data) {
			t.Fatal("the file differs")
		}
	}
}

func TestAOneChunkBundleNeedsMoreThanItsHash(t *testing.T) {
	r := New(t)
	ann, bob, eve := r.User("ann"), r.User("bob"), r.User("eve")
	f, _ := send(r, ann, 1, 1).file(0, 1)
	CommitManifest(r, ann, f)
	wantError(t, r.AddManifest(t.Context(), bob, []xet.File{f}, new(filehash.Progress)), files.BundleMissing, "")
	send(r, bob, 1, 1)
	CommitManifest(r, bob, f)

	wantError(t, r.AddManifest(t.Context(), eve, []xet.File{f}, new(filehash.Progress)), files.BundleMissing, "")
	Do(r, repos.SetPrivate{User: ann.User, Repo: ann.Repo})
	CommitManifest(r, eve, f)
}

func TestLongTermListsLiveInBundles(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	var bounds []int
	for i := range 2 * files.MaxInlineTerms {
		bounds = append(bounds, i*7%99, i*7%99+1)
	}
	f, data := send(r, ann, 1, 100).file(bounds...)
	got := CommitManifest(r, ann, f)
	r.Cache.Drop()
	if !got.Indirect || len(got.Terms) > 2 || len(got.Bundles) != 2 || !bytes.Equal(ReadRange(r, got, 50, got.Size-99), data[50:len(data)-49]) {
		t.Fatalf("the file has %d inline terms in %d bundles, or differs", len(got.Terms), len(got.Bundles))
	}
}

func TestAManifestRestagesWeakBundles(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	b := send(r, ann, 1, 10)
	first, _ := b.file(0, 10)
	loseACopy(r, CommitManifest(r, ann, first))
	second, _ := b.file(0, 9)
	CommitManifest(r, ann, second)
}

func TestTheWaitForPlacementIsShort(t *testing.T) {
	r := New(t) // it has no hosts
	ann := r.User("ann")
	f, _ := send(r, ann, 1, 10).file(0, 10)
	f.Terms[0].Listed = true
	CommitManifest(r, ann, f)
	r.SetPlacementWait(time.Minute)
	for name, c := range map[string]struct{ upload, check time.Duration }{
		"a share of the upload":   {10 * time.Second, 0},
		"what the check has left": {time.Hour, time.Minute - 200*time.Millisecond},
	} {
		now := time.Now()
		r.AwaitPlacement(t.Context(), ann, []xet.File{f}, now.Add(-c.upload), now.Add(-c.check))
		if took := time.Since(now); took < 200*time.Millisecond || took > 5*time.Second {
			t.Errorf("%s: waited %v", name, took)
		}
	}
}

// offered lists the chunks of b that a query reveals.
func offered(r *Rig, to upload.Target, b sent, chunk []byte, head bool) (indexes []int) {
	err := r.Dedup.Answer(r.T.Context(), to, xet.ChunkHash(chunk), func(catalog.RepoID) bool { return head }, func(answer dedup.Answer) error {
		key, listings, err := xet.ParseDedupAnswer(bytes.Join(answer.Encode(""), nil))
		for _, l := range listings {
			for i, c := range l.Chunks {
				if c == (xet.Chunk{}) {
					continue
				}
				if hash := xet.ChunkHash(b.chunks[i]); l.Bundle != b.hash || c != (xet.Chunk{Hash: xet.NewKeyed(key).Sum(hash[:]), Size: 100}) || key == (xet.Hash{}) {
					r.T.Errorf("chunk %d is listed wrongly", i)
				}
				indexes = append(indexes, i)
			}
		}
		return err
	})
	if err != nil && !errors.Is(err, dedup.ErrNoMatch) {
		r.T.Fatal(err)
	}
	return indexes
}

func TestDedupRevealsOnlyReadableChunks(t *testing.T) {
	r := New(t)
	ann, bob, eve := r.User("ann"), r.User("bob"), r.User("eve")
	b := send(r, ann, 1, 10)
	secret, _ := b.file(0, 10)
	CommitManifest(r, ann, secret)
	public, _ := b.file(6, 8, 2, 4, 3, 5)
	CommitManifest(r, bob, public)
	Do(r, repos.SetPrivate{User: bob.User, Repo: bob.Repo})

	all, unknown := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, []byte("new")
	for name, c := range map[string]struct{ got, want []int }{
		"own file":       {offered(r, ann, b, b.chunks[0], false), all},
		"own head":       {offered(r, ann, b, unknown, true), all},
		"head, again":    {offered(r, ann, b, unknown, false), nil},
		"private file":   {offered(r, eve, b, b.chunks[0], true), nil},
		"private head":   {offered(r, upload.Target{User: eve.User, Repo: ann.Repo}, b, unknown, true), nil},
		"shared bundles": {offered(r, eve, b, b.chunks[6], true), []int{2, 3, 4, 6, 7}},
	} {
		if !slices.Equal(c.got, c.want) {
			t.Errorf("%s: chunks %v, want %v", name, c.got, c.want)
		}
	}
}

// bytesDescribed adds up the chunks that a query reveals.
func bytesDescribed(r *Rig, to upload.Target, chunk []byte) (size int) {
	err := r.Dedup.Answer(r.T.Context(), to, xet.ChunkHash(chunk), func(catalog.RepoID) bool { return true }, func(answer dedup.Answer) error {
		_, listings, err := xet.ParseDedupAnswer(bytes.Join(answer.Encode(""), nil))
		for _, l := range listings {
			for _, c := range l.Chunks {
				size += int(c.Size)
			}
		}
		return err
	})
	if err != nil && !errors.Is(err, dedup.ErrNoMatch) {
		r.T.Fatal(err)
	}
	return size
}

func TestAnEmptyRepositoryIsOfferedWhatItsUserHasUsedAndCanRead(t *testing.T) {
	r := New(t)
	other := r.Gateway("gateway-1")
	must.Do(r.Cluster.Refresh(t.Context()))
	ann, bob, eve := r.User("ann"), r.User("bob"), r.User("eve")
	var large []byte
	opening := 0
	for seed := byte(1); opening == len(large); seed++ { // until a file has a sampled chunk that a client would ask about
		large, opening = Noise(seed, 33<<20), 0
		for n := 0; opening < len(large) && (n < 256 || !xet.ChunkHash(large[opening:][:xet.Cut(large[opening:])]).Sampled()); n++ {
			opening += xet.Cut(large[opening:])
		}
	}
	must.Do(r.Commit(ann, must.Get(r.PutBytes(t.Context(), ann, large))[0].SHA256))
	Do(r, repos.SetPrivate{User: ann.User, Repo: ann.Repo})
	other.Dedup.NoteUse(bob.User, ann.Repo)
	header := []byte("a new header")
	if got := bytesDescribed(r, bob, header); got != opening || got == 0 {
		t.Errorf("a user who has pulled the file is told of %d bytes, want the %d before its sampled chunk", got, opening)
	}
	if got := bytesDescribed(r, eve, header); got != 0 {
		t.Errorf("a user who has not is told of %d bytes", got)
	}
	Do(r, repos.SetPrivate{User: ann.User, Repo: ann.Repo, Private: true})
	if got := bytesDescribed(r, bob, header); got != 0 {
		t.Errorf("a user who can no longer read the file is told of %d bytes", got)
	}
}

func TestAForkOfAForkIsOfferedTheNearerSource(t *testing.T) {
	r := New(t)
	ann, bob, eve := r.User("ann"), r.User("bob"), r.User("eve")
	shared := Noise(1, 1<<20)
	sizes := map[upload.Target]int{ann: 100_000, bob: 200_000}
	for to, size := range sizes {
		stored := must.Get(r.PutBytes(t.Context(), to, shared, Noise(byte(size>>16)+1, size)))
		must.Do(r.Commit(to, stored[0].SHA256, stored[1].SHA256))
		Do(r, repos.SetPrivate{User: to.User, Repo: to.Repo})
	}
	for source, size := range sizes {
		r.Dedup.NoteUse(eve.User, source.Repo)
		if got := bytesDescribed(r, eve, shared[:xet.Cut(shared)]); got != len(shared)+size {
			t.Errorf("told of %d bytes, want the %d of the repository last used", got, len(shared)+size)
		}
	}
}

func TestAForkIsOfferedTheHeadOfItsSource(t *testing.T) {
	r := New(t)
	ann, bob := r.User("ann"), r.User("bob")
	large, other := Noise(1, 33<<20), Noise(2, 1<<20)
	stored := must.Get(r.PutBytes(t.Context(), ann, large, other))
	must.Do(r.Commit(ann, stored[0].SHA256, stored[1].SHA256))
	described := func(to upload.Target) int { return bytesDescribed(r, to, large[:xet.Cut(large)]) }
	if got := described(bob); got != 0 {
		t.Errorf("a stranger is told of %d private bytes", got)
	}
	Do(r, repos.SetPrivate{User: ann.User, Repo: ann.Repo})
	if got, want := described(bob), len(large)+len(other); got != want {
		t.Errorf("a fork is told of %d bytes, want the whole head's %d", got, want)
	}
	if got := described(ann); got != len(large) {
		t.Errorf("the file's own repository is told of %d bytes, want the file's %d", got, len(large))
	}
}

func TestDedupOffersNoBundleThatAManifestIsRefusedFor(t *testing.T) {
	r := New(t)
	ann, bob, eve := r.User("ann"), r.User("bob"), r.User("eve")
	b := send(r, ann, 1, 1)
	f, _ := b.file(0, 1)
	secret := CommitManifest(r, ann, f)
	send(r, bob, 1, 1)
	CommitManifest(r, bob, f)
	Do(r, repos.SetPrivate{User: bob.User, Repo: bob.Repo})
	if got := offered(r, eve, b, b.chunks[0], true); len(got) != 1 {
		t.Fatalf("a bundle that few files use is offered as %v", got)
	}

	crowd := make([]files.File, 1100) // private files that use the bundle, and come first in the catalog
	for i := range crowd {
		crowd[i] = secret.File
		crowd[i].SHA256, crowd[i].Hash, crowd[i].Samples = sha256.Sum256([]byte{byte(i), byte(i >> 8)}), xet.Hash{1, byte(i), byte(i >> 8)}, nil
	}
	must.Do(ingest.Record(t.Context(), r.Cluster, ann, crowd))
	if len(offered(r, eve, b, b.chunks[0], true)) == 0 {
		send(r, eve, 1, 1)
	}
	if err := r.AddManifest(t.Context(), eve, []xet.File{f}, new(filehash.Progress)); err != nil {
		t.Errorf("a client that follows the dedup answer got: %v", err)
	}
}

func TestAChunkThatRepeatsIsNewOnlyOnce(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	f, data := send(r, ann, 1, 10).file(0, 10, 0, 10, 0, 10)
	for i := range f.Terms {
		f.Terms[i].Listed = true
	}
	if stored := CommitManifest(r, ann, f); stored.NewBytes != int64(len(data)/3) {
		t.Errorf("%d of %d bytes are new", stored.NewBytes, len(data))
	}
}
