package filehash_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/xet"
	"granary/internal/gateway/filehash"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/stager/hashrelay"
	"granary/internal/upload"
)

// client chunks files and sends only the chunks that it has not sent before.
type client struct {
	to    upload.Target
	known map[xet.Hash]xet.Term
}

func newClient(to upload.Target) *client { return &client{to, map[xet.Hash]xet.Term{}} }

// send uploads data's new chunks as one bundle, and returns its manifest.
func (c *client) send(r *Rig, data []byte) xet.File {
	var file, bundle xet.Tree
	var all, fresh []xet.Hash
	var body []byte
	e := new(xet.Encoder)
	for rest := data; len(rest) > 0; {
		chunk := rest[:xet.Cut(rest)]
		hash := xet.ChunkHash(chunk)
		if _, ok := c.known[hash]; !ok {
			c.known[hash] = xet.Term{Start: uint32(len(fresh)), End: uint32(len(fresh) + 1), Size: uint32(len(chunk))}
			bundle.Add(hash, len(chunk))
			fresh, body = append(fresh, hash), e.Append(body, chunk, xet.Uncompressed)
		}
		file.Add(hash, len(chunk))
		all, rest = append(all, hash), rest[len(chunk):]
	}
	name := bundle.BundleHash()
	must.Do(r.PutBundle(r.T.Context(), c.to, name, int64(len(body)), bytes.NewReader(body), nil))
	for _, hash := range fresh {
		t := c.known[hash]
		t.Bundle = name
		c.known[hash] = t
	}
	f := xet.File{Hash: file.FileHash(), SHA256: sha256.Sum256(data)}
	for i := 0; i < len(all); {
		t, first := c.known[all[i]], i
		for i++; i < len(all) && c.known[all[i]].Bundle == t.Bundle && c.known[all[i]].Start == t.End; i++ {
			t.End, t.Size = t.End+1, t.Size+c.known[all[i]].Size
		}
		t.Verification = xet.VerificationHash(first, i, func(i int) xet.Hash { return all[i] })
		f.Terms = append(f.Terms, t)
	}
	return f
}

const mib = 1 << 20

func edited(data []byte, seed byte, offsets ...int) []byte {
	data = slices.Clone(data)
	for i, at := range offsets {
		copy(data[at:], Noise(seed+byte(i), 400_000))
	}
	return data
}

// readBack is how many bytes are hashed after the manifest. The commit fails unless the SHA-256 is right.
func readBack(r *Rig, to upload.Target, f xet.File) int64 {
	before := filehash.Hashed("after")
	CommitManifest(r, to, f)
	return filehash.Hashed("after") - before
}

func until(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never:", what)
		}
	}
}

func TestHashingStartsBeforeTheManifest(t *testing.T) {
	one := New(t)
	other, c, data := one.Gateway("gateway-1"), newClient(one.User("ann")), Noise(1, 33*mib)
	must.Do(one.Cluster.Refresh(t.Context()))
	last := CommitManifest(one, c.to, c.send(one, data))
	hashEarly := func(version []byte) xet.File {
		until(t, "no early hash is left", func() bool { return one.Hasher.EarlyHashes()+other.Hasher.EarlyHashes() == 0 })
		one.Hasher.Expect(c.to, []filehash.Announced{{Size: int64(len(version)), Sample: version[:512], Replaces: last.SHA256}})
		until(t, "an early hash starts", func() bool { return one.Hasher.EarlyHashes()+other.Hasher.EarlyHashes() == 1 })
		before := filehash.Hashed("ahead") + filehash.Hashed("skipped")
		f := c.send(other, version)
		until(t, "the guess is hashed", func() bool {
			return filehash.Hashed("ahead")+filehash.Hashed("skipped")-before == int64(len(version))
		})
		return f
	}

	// The header grows, and the other edits are in place.
	data = slices.Concat(Noise(9, 108), edited(data, 10, mib, 15*mib, 30*mib)[100:])
	f := hashEarly(data)
	if n := readBack(other, c.to, f); n != 0 {
		t.Errorf("after a right guess, %d bytes were hashed", n)
	}
	last = Get(one, files.GetFile{Repo: c.to.Repo, Hash: f.Hash})

	// The bundle that the early hash sees is not all of the truth.
	misleading := edited(data, 20, 8*mib, 30*mib)
	hashEarly(misleading)
	f = c.send(other, edited(misleading, 30, 10*mib))
	if n := readBack(one, c.to, f); n < 23*mib || n > 26*mib {
		t.Errorf("after a guess that was right for 10 MiB, %d bytes were hashed", n)
	}
	if got := Get(one, files.GetFile{Repo: c.to.Repo, Hash: f.Hash}); sha256.Sum256(ReadRange(other, got, 0, got.Size)) != got.SHA256 {
		t.Error("the recorded SHA-256 is not that of the bytes")
	}
}

func TestSavedStatesServeEveryGatewayAndOneRepository(t *testing.T) {
	one := New(t)
	other, c, data := one.Gateway("gateway-1"), newClient(one.User("ann")), Noise(1, 12*mib)
	CommitManifest(one, c.to, c.send(one, data))
	data = edited(data, 10, 10*mib)
	CommitManifest(one, c.to, c.send(one, data))

	if n := readBack(other, c.to, c.send(other, edited(data, 20, 11*mib))); n > 2*mib {
		t.Errorf("an edit near the end had %d bytes hashed", n)
	}
	// A quick answer would tell bob that someone has stored a file that starts like his.
	bob := newClient(one.User("bob"))
	bob.known = c.known
	if n := readBack(other, bob.to, bob.send(other, edited(data, 30, 11*mib))); n != 12*mib {
		t.Errorf("in another repository, only %d bytes were hashed", n)
	}
}

func TestAFileWithoutAClaimIsHashedTwice(t *testing.T) {
	r := New(t)
	c, data := newClient(r.User("ann")), Noise(1, 3*mib)
	f, progress := c.send(r, data), new(filehash.Progress)
	f.SHA256 = [32]byte{}
	before := filehash.Hashed("twice")
	must.Do(r.AddManifest(t.Context(), c.to, []xet.File{f}, progress))
	must.Do(r.Commit(c.to, catalog.SHA256(sha256.Sum256(data))))
	if n := filehash.Hashed("twice") - before; n != 3*mib || progress.Done.Load() != n || progress.Total.Load() != n {
		t.Errorf("%d bytes were hashed twice, and the progress is %d of %d", n, progress.Done.Load(), progress.Total.Load())
	}
}

// Exact counts would tell which of many small files someone else has stored.
func TestProgressHidesWhichFilesWereKnown(t *testing.T) {
	r := New(t)
	secret := Noise(1, 1000)
	r.Push(r.User("ann"), secret)
	c, progress := newClient(r.User("bob")), new(filehash.Progress)
	must.Do(r.AddManifest(t.Context(), c.to, []xet.File{c.send(r, secret), c.send(r, Noise(2, 2000))}, progress))
	if done, total := progress.Done.Load(), progress.Total.Load(); done != 3000 || total != 3000 || progress.Percent() != 100 {
		t.Errorf("the progress is %d of %d", done, total)
	}
}

// Each file takes connections and goroutines, on the gateway and on stagers.
func TestOneUserHashesOnlySoManyFilesAtOnce(t *testing.T) {
	t.Run("large", func(t *testing.T) { hashesAtOnce(t, 3*mib, filehash.FilesOfAllUsers/2) })
	t.Run("small", func(t *testing.T) { hashesAtOnce(t, 1000, 128) })
}

// endlessRelay counts the files that it is given, and never ends one. Stagers could not do that, since a gateway that finds them
// late hashes the files itself.
type endlessRelay struct {
	filehash.Relay
	begun atomic.Int64
	repos sync.Map
}

func (r *endlessRelay) Hash(ctx context.Context, _ hashrelay.State, legs []hashrelay.Leg, _ func(int64)) (hashrelay.State, error) {
	r.begun.Add(1)
	r.repos.Store(legs[0].Repo, true)
	<-ctx.Done()
	return "", ctx.Err()
}

func hashesAtOnce(t *testing.T, size, share int64) {
	r := New(t)
	ann, bob := r.User("ann"), r.User("bob")
	ref := r.Push(ann, Noise(1, 1000)).Refs[0]
	table := must.Get(r.Cache.Table(t.Context(), ref))
	var lastRepo catalog.RepoID // each file has its own
	relay, cfg := &endlessRelay{Relay: r.Relay}, r.Hasher.Config
	cfg.Relay = relay
	hasher, begun, seen := filehash.New(cfg), &relay.begun, &relay.repos
	var sums sync.WaitGroup
	t.Cleanup(sums.Wait)
	sum := func(to upload.Target, n int, ofAStep bool) {
		all := make([]filehash.File, n)
		for i := range all {
			lastRepo++
			plan := hashrelay.NewPlan(lastRepo)
			plan.Add(ref, table, 0, 1)
			all[i] = filehash.File{Located: new(files.Located), Legs: plan.Legs(), Claim: catalog.SHA256{1}, OfAStep: ofAStep}
			all[i].Size = size
		}
		sums.Go(func() { hasher.Sum(t.Context(), to, all, new(filehash.Progress)) })
	}
	for range share/100 + 3 {
		sum(ann, 100, false)
	}
	until(t, "ann has her share", func() bool { return begun.Load() >= share })
	sum(bob, 1, false)
	until(t, "bob's file is being hashed", func() bool { _, ok := seen.Load(lastRepo); return ok })
	time.Sleep(300 * time.Millisecond)
	if n := begun.Load(); n != share+1 {
		t.Errorf("%d files are being hashed", n)
	}
	sum(ann, 1, true)
	until(t, "ann's step is being hashed", func() bool { _, ok := seen.Load(lastRepo); return ok })
}
