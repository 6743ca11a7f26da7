package filehash_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/xet"
	"granary/internal/gateway/filehash"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/upload"
	"granary/internal/must"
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
			c.known[hash] = xet.Term{Start: uint32(len(fresh)), End: uint32(len(fresh) + 1), Size: uint32(len(chunk)),
				Verification: xet.VerificationHash(0, 1, func(int) xet.Hash { return hash })}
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
	for _, hash := range all {
		f.Terms = append(f.Terms, c.known[hash])
	}
	return f
}

const mib = 1 << 20

func edited(data []byte, seed byte, offsets ...int) []byte {
	data = slices.Clone(data)
	for i, at := range offsets {
		copy(data[at:], Noise(seed+byte(i), 200_000))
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

func TestHashingResumesAtTheFilesHome(t *testing.T) {
	home := New(t)
	other, c, data := home.Gateway("gateway-1"), newClient(home.User("ann")), Noise(1, 33*mib)
	CommitManifest(home, c.to, c.send(home, data))

	data = edited(data, 10, 25*mib)
	if n := readBack(other, c.to, c.send(other, data)); n < 8*mib || n > 11*mib {
		t.Errorf("an edit 8 MiB from the end had %d bytes hashed", n)
	}
	data = append(data, Noise(20, mib)...)
	if n := readBack(other, c.to, c.send(other, data)); n > 4*mib {
		t.Errorf("an append of 1 MiB had %d bytes hashed", n)
	}

	home.Stalled.Store(true)
	if f := CommitManifest(other, c.to, c.send(other, edited(data, 30, mib))); f.Home != other.Cluster.Self().ID {
		t.Errorf("with its home stalled, the file was hashed on node %d", f.Home)
	}
}

func TestHashingStartsBeforeTheManifest(t *testing.T) {
	home := New(t)
	other, c, data := home.Gateway("gateway-1"), newClient(home.User("ann")), Noise(1, 33*mib)
	home.Hasher.HashEarlyFrom(mib)
	other.Hasher.HashEarlyFrom(mib)
	CommitManifest(home, c.to, c.send(home, data))
	hashEarly := func(version []byte) xet.File {
		other.Hasher.Expect(c.to, []int64{int64(len(data))})
		until(t, "an early hash starts", func() bool { return home.Hasher.EarlyHashes() == 1 })
		before := filehash.Hashed("ahead")
		f := c.send(other, version)
		until(t, "the guess is hashed", func() bool { return filehash.Hashed("ahead")-before >= 28*mib })
		return f
	}

	data = edited(data, 10, mib, 15*mib, 30*mib)
	if n := readBack(other, c.to, hashEarly(data)); n > 3*mib {
		t.Errorf("after a right guess, %d bytes were hashed", n)
	}

	// The bundle that the early hash sees is not all of the truth.
	misleading := edited(data, 20, mib, 30*mib)
	hashEarly(misleading)
	f := c.send(other, edited(misleading, 30, 10*mib))
	if n := readBack(other, c.to, f); n < 23*mib || n > 26*mib {
		t.Errorf("after a guess that was right for 10 MiB, %d bytes were hashed", n)
	}
	if got := Get(home, files.GetFile{Repo: c.to.Repo, Hash: f.Hash}); sha256.Sum256(ReadRange(other, got, 0, got.Size)) != got.SHA256 {
		t.Error("the recorded SHA-256 is not that of the bytes")
	}
}

// homesOfNextVersions gives n files one home, and counts by home their next versions, which arrive in one manifest at other.
func homesOfNextVersions(home, other *Rig, n byte, meanwhile func()) map[catalog.NodeID]int {
	must.Do(other.Cluster.Refresh(other.T.Context()))
	c := newClient(home.User("ann"))
	var sums, nextSums []catalog.SHA256
	var next []xet.File
	for i := range n {
		data := Noise(i, 33*mib)
		sums = append(sums, CommitManifest(home, c.to, c.send(home, data)).SHA256)
		next = append(next, c.send(other, edited(data, 100+i, mib)))
		nextSums = append(nextSums, next[i].SHA256)
	}
	must.Do(home.Commit(c.to, sums...))
	meanwhile()
	must.Do(other.AddManifest(other.T.Context(), c.to, next))
	must.Do(other.Commit(c.to, nextSums...))
	homes := map[catalog.NodeID]int{}
	for _, sum := range nextSums {
		homes[Get(other, files.GetFile{Repo: c.to.Repo, SHA256: sum}).Home]++
	}
	return homes
}

func TestFilesOfAStalledHomeAreSharedOut(t *testing.T) {
	home := New(t)
	home.Gateway("gateway-1")
	if homes := homesOfNextVersions(home, home.Gateway("gateway-2"), 2, func() { home.Stalled.Store(true) }); len(homes) != 2 {
		t.Errorf("files by the node that hashed them: %v", homes)
	}
}

func TestAHomeGivesUpFilesThatItsCacheCannotHold(t *testing.T) {
	home := New(t)
	if homes := homesOfNextVersions(home, home.Gateway("gateway-1"), 6, func() {}); homes[home.Cluster.Self().ID] != 3 {
		t.Errorf("files by the node that hashed them: %v", homes)
	}
}
