package ingest_test

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/memory"
	"granary/internal/must"
	"granary/internal/upload"
)

func fileHash(data []byte) xet.Hash {
	var tree xet.Tree
	for len(data) > 0 {
		n := xet.Cut(data)
		tree.Add(xet.ChunkHash(data[:n]), n)
		data = data[n:]
	}
	return tree.FileHash()
}

func stored(r *Rig) int64 { return Get(r, catalog.GetMeta{}).UniqueBytes }

func wantError(t *testing.T, err error, code catalog.Code, text string) {
	t.Helper()
	if catalog.CodeOf(err) != code || !strings.Contains(err.Error(), text) {
		t.Fatalf("got %v, want %s: %s", err, code, text)
	}
}

func TestEveryRangeReadsBack(t *testing.T) {
	r := New(t)
	// Noise, a repeat of it, zeros and text: new, reused and compressed chunks.
	data := slices.Concat(Noise(1, 5<<20), Noise(1, 1<<20), make([]byte, 1<<20), bytes.Repeat([]byte("weights "), 100_000))
	f := r.Push(r.User("ann"), data)
	if f.SHA256 != sha256.Sum256(data) || f.Hash != fileHash(data) || f.Size != int64(len(data)) || stored(r) > 5<<20+400<<10 {
		t.Fatalf("recorded %+v in %d bytes", f.FileInfo, stored(r))
	}
	edges := []int64{0, 1, f.Size - 1, f.Size}
	at, rng := int64(0), rand.New(rand.NewPCG(1, 2))
	for _, term := range f.Terms[:len(f.Terms)-1] {
		at += int64(term.Size)
		edges = append(edges, at-1, at, at+1, rng.Int64N(f.Size))
	}
	r.Cache.Drop()
	for range 60 {
		a, b := edges[rng.IntN(len(edges))], edges[rng.IntN(len(edges))]
		if a, b = min(a, b), max(a, b); !bytes.Equal(ReadRange(r, f, a, b-a), data[a:b]) {
			t.Fatalf("bytes [%d, %d) differ", a, b)
		}
	}
	wantError(t, r.Reader.Read(t.Context(), nil, f, 1, f.Size), catalog.Invalid, "not within")
}

func TestSmallFilesShareABundle(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	contents := [][]byte{{}}
	for i := range 200 {
		contents = append(contents, Noise(byte(i), 1+i*100))
	}
	var sums []catalog.SHA256
	for _, info := range must.Get(r.PutBytes(t.Context(), ann, contents...)) {
		sums = append(sums, info.SHA256)
	}
	must.Do(r.Commit(ann, sums...))
	for i, sum := range sums {
		if f := Get(r, files.GetFile{Repo: ann.Repo, SHA256: sum}); !bytes.Equal(ReadRange(r, f, 0, f.Size), contents[i]) {
			t.Fatalf("file %d differs", i)
		}
	}
	if n := Get(r, catalog.GetMeta{}).Bundles; n != 1 {
		t.Fatalf("%d bundles", n)
	}
}

func TestPutReusesOnlyWhatTheUserCanRead(t *testing.T) {
	r := New(t)
	ann, bob := r.User("ann"), r.User("bob")
	data := Noise(1, 4<<20)
	first := r.Push(ann, data)
	edit := func(at int, with byte) []byte {
		changed := slices.Clone(data)
		changed[at] ^= with
		return changed
	}
	if f := r.Push(ann, edit(0, 1)); f.NewBytes > 2*xet.MaxChunkLen {
		t.Errorf("a new first chunk cost %d bytes, although the head has the rest", f.NewBytes)
	}
	if f := r.Push(bob, edit(len(data)-1, 1)); f.NewBytes != f.Size {
		t.Error("chunks were taken from a private repository")
	}
	if must.Get(r.Find(t.Context(), bob, []catalog.SHA256{first.SHA256}))[0] != (files.FileInfo{}) {
		t.Error("a private file was found by its SHA-256")
	}

	Do(r, repos.SetPrivate{User: ann.User, Repo: ann.Repo})
	eve := r.User("eve")
	if f := r.Push(eve, edit(len(data)/2, 1)); f.NewBytes > 3*xet.MaxChunkLen {
		t.Errorf("an edit of a public file cost %d bytes", f.NewBytes)
	}
	must.Get(r.Find(t.Context(), eve, []catalog.SHA256{first.SHA256}))
	must.Do(r.Commit(eve, first.SHA256))
}

func TestPutRefusesOtherBytesThanAnnounced(t *testing.T) {
	r := New(t)
	ann, data := r.User("ann"), Noise(1, 300_000)
	for _, in := range []ingest.Input{{Size: 300_001}, {Size: 299_999}, {Size: 300_000, SHA256: catalog.SHA256{1}}} {
		in.Body = bytes.NewReader(data)
		_, err := r.Put(t.Context(), ann, in)
		wantError(t, err, catalog.Invalid, "changed during upload")
	}
	wantError(t, r.Commit(ann, sha256.Sum256(data)), files.FileMissing, "")
	if stored(r) != 0 {
		t.Error("a refused file was stored")
	}
}

func TestJoinGivesTheSameFileAsOnePiece(t *testing.T) {
	r := New(t)
	ann, data := r.User("ann"), Noise(1, 9<<20)
	parts := make([]catalog.SHA256, 3)
	for _, i := range []int{2, 0, 1} {
		in := ingest.Input{Body: bytes.NewReader(data[i*3<<20:][:3<<20]), Size: 3 << 20, Offset: int64(i * 3 << 20)}
		parts[i] = must.Get(r.Put(t.Context(), ann, in))[0].SHA256
	}
	sum, size := catalog.SHA256(sha256.Sum256(data)), int64(len(data))
	wantError(t, r.Join(t.Context(), r.User("bob"), parts, sum, size), catalog.Invalid, "part 1 was not uploaded")
	wantError(t, r.Join(t.Context(), ann, parts[:2], sum, size), catalog.Invalid, "changed during upload")
	wantError(t, r.Join(t.Context(), ann, []catalog.SHA256{parts[1], parts[0], parts[2]}, sum, size), catalog.Invalid, "changed during upload")
	// A cleanup pass retires the parts, but their grace period has only begun.
	for step := (&files.Sweep{Grace: time.Hour}); step != nil; {
		step = Do(r, *step).Next
	}
	must.Do(r.Join(t.Context(), ann, parts, sum, size))
	must.Do(r.Commit(ann, sum))
	f := Get(r, files.GetFile{Repo: ann.Repo, SHA256: sum})
	if f.Hash != fileHash(data) || !bytes.Equal(ReadRange(r, f, 0, size), data) || stored(r) > size+1<<20 {
		t.Fatalf("joined %+v in %d bytes", f.FileInfo, stored(r))
	}
}

func putParts(r *Rig, to upload.Target, whole catalog.SHA256, data []byte, partSize int) (parts []catalog.SHA256) {
	for at := 0; at < len(data); at += partSize {
		part := data[at:min(at+partSize, len(data))]
		in := ingest.Input{Body: bytes.NewReader(part), Size: int64(len(part)), Offset: int64(at)}
		parts = append(parts, must.Get(r.PutPart(r.T.Context(), to, whole, in)))
	}
	return parts
}

func TestSeamsAreCutAsInOnePiece(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	noise := Noise(7, 1<<20)
	for name, c := range map[string]struct {
		data     []byte
		partSize int
	}{
		"long parts":                     {Noise(1, 5<<20), 1 << 20},
		"parts shorter than a chunk":     {Noise(2, 300_000), 5000},
		"a last part of one byte":        {Noise(3, 1<<20+1), 1 << 20},
		"a seam on a cut":                {noise, xet.Cut(noise)},
		"zeros, whose cuts never rejoin": {slices.Concat(Noise(4, 200_000), make([]byte, 4<<20), Noise(5, 500_000)), 1 << 20},
	} {
		sum, size := catalog.SHA256(sha256.Sum256(c.data)), int64(len(c.data))
		must.Do(r.Join(t.Context(), ann, putParts(r, ann, sum, c.data, c.partSize), sum, size))
		must.Do(r.Commit(ann, sum))
		f := Get(r, files.GetFile{Repo: ann.Repo, SHA256: sum})
		if f.Hash != fileHash(c.data) || !bytes.Equal(ReadRange(r, f, 0, size), c.data) {
			t.Errorf("%s: joined %+v", name, f.FileInfo)
		}
	}
}

func TestJoinFitsInLittleMemory(t *testing.T) {
	r := New(t)
	ann, data := r.User("ann"), Noise(1, 40<<20)
	sum, size := catalog.SHA256(sha256.Sum256(data)), int64(len(data))
	parts := putParts(r, ann, sum, data, 300_000) // so that the seams fill several bundles
	ctx, account := memory.Open(t.Context(), memory.NewBudget(2*(96<<20)), time.Minute)
	defer account.Close()
	memory.Identify(ctx, ann.User)
	must.Do(r.Join(ctx, ann, parts, sum, size))
	must.Do(r.Commit(ann, sum))
	if f := Get(r, files.GetFile{Repo: ann.Repo, SHA256: sum}); f.Hash != fileHash(data) || !bytes.Equal(ReadRange(r, f, 0, size), data) {
		t.Errorf("joined %+v", f.FileInfo)
	}
}

func TestASumMadeOnArrivalVouchesOnlyForThoseParts(t *testing.T) {
	r := New(t)
	ann, data, other := r.User("ann"), Noise(1, 3<<20), Noise(2, 3<<20)
	sum, size := catalog.SHA256(sha256.Sum256(data)), int64(len(data))
	wrong := putParts(r, ann, sum, other, 1<<20)
	wantError(t, r.Join(t.Context(), ann, wrong, sum, size), catalog.Invalid, "changed during upload")
	right := putParts(r, ann, sum, data, 1<<20)
	for _, parts := range [][]catalog.SHA256{wrong, {right[0], wrong[1], right[2]}, {right[1], right[0], right[2]}} {
		wantError(t, r.Join(t.Context(), ann, parts, sum, size), catalog.Invalid, "changed during upload")
	}
	putParts(r, ann, sum, other, 1<<20)
	must.Do(r.Join(t.Context(), ann, right, sum, size))
}

func TestMakeDurableLetsACommitThrough(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	sum := must.Get(r.PutBytes(t.Context(), ann, Noise(1, 1<<20)))[0].SHA256
	loseACopy(r, Get(r, repos.FindFiles{User: ann.User, Repo: ann.Repo, SHA256s: []catalog.SHA256{sum}})[0])
	wantError(t, r.Commit(ann, sum), storage.NotDurable, "")
	must.Do(r.MakeDurable(t.Context(), ann, []catalog.SHA256{sum}))
	must.Do(r.Commit(ann, sum))
}

func loseACopy(r *Rig, f files.Located) {
	g := Get(r, storage.GetGenerations{Gens: []uint64{f.Refs[0].Gen}})[0]
	Do(r, storage.NodesLost{IDs: []catalog.NodeID{g.Copies[0].Node}})
	must.Do(r.Cluster.Refresh(r.T.Context()))
	r.Cache.Drop()
}

// BenchmarkJoin times the last step of an upload in parts, during which the client only waits.
func BenchmarkJoin(b *testing.B) {
	r := New(b)
	ann, data := r.User("ann"), Noise(1, 48<<20)
	for i := 1; i < len(data); i += 2 {
		data[i] &= 0x83 // few exponents, as in bf16 weights
	}
	sum := sha256.Sum256(data)
	parts := putParts(r, ann, sum, data, len(data)/2)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		must.Do(r.Join(b.Context(), ann, parts, sum, int64(len(data))))
	}
}
