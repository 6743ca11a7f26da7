package xetupload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"go.uber.org/goleak"

	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fakeHub stores bundles, and rebuilds the files of each manifest. It finds no chunks.
type fakeHub struct {
	OwnHub  // is nil, so a test that sends a patch fails
	mu      sync.Mutex
	bundles map[xet.Hash][][]byte
	files   map[[32]byte]xet.File // by the SHA-256 of what was rebuilt
	stored  int
}

func newFakeHub() *fakeHub {
	return &fakeHub{bundles: map[xet.Hash][][]byte{}, files: map[[32]byte]xet.File{}}
}

func (*fakeHub) Address() string                                                  { return "fake" }
func (*fakeHub) FindChunk(context.Context, xet.Hash, func(io.Reader) error) error { return nil }

func (*fakeHub) TakesPlanes() bool { return true }

func (*fakeHub) SendStart(context.Context, []byte) error { return nil }

func (h *fakeHub) SendBundle(_ context.Context, hash xet.Hash, pieces [][]byte) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	var tree xet.Tree
	var decoder xet.Decoder
	var chunks [][]byte
	for body := bytes.Join(pieces, nil); len(body) > 0; {
		n := must.Get(xet.ParseFrameHeader(body)).Len
		chunk := must.Get(decoder.Append(nil, body[:n]))
		tree.Add(xet.ChunkHash(chunk), len(chunk))
		chunks, body, h.stored = append(chunks, chunk), body[n:], h.stored+len(chunk)
	}
	if tree.BundleHash() != hash {
		return errors.New("a bundle has the wrong hash")
	}
	h.bundles[hash] = chunks
	return nil
}

func (h *fakeHub) SendManifest(_ context.Context, manifest []byte) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range must.Get(xet.ReadManifest(bytes.NewReader(manifest))) {
		sum := sha256.New()
		for _, t := range f.Terms {
			chunks := h.bundles[t.Bundle][t.Start:t.End]
			for _, chunk := range chunks {
				sum.Write(chunk)
			}
			if t.Verification != xet.VerificationHash(0, len(chunks), func(i int) xet.Hash { return xet.ChunkHash(chunks[i]) }) {
				return errors.New("a term has the wrong verification hash")
			}
		}
		h.files[[32]byte(sum.Sum(nil))] = f
	}
	return nil
}

// push checks that the hub then has each file, with the hash that cutting it in one piece gives.
func (h *fakeHub) push(t *testing.T, journal *Journal, files ...[]byte) {
	t.Helper()
	var contents []Content
	for _, data := range files {
		contents = append(contents, Content{Size: int64(len(data)), Data: iotest.HalfReader(bytes.NewReader(data))})
	}
	for i, sum := range must.Get(Push(t.Context(), h, journal, contents)) {
		var tree xet.Tree
		for rest := files[i]; len(rest) > 0; {
			n := xet.Cut(rest)
			tree.Add(xet.ChunkHash(rest[:n]), n)
			rest = rest[n:]
		}
		if f, ok := h.files[sum]; !ok || sum != sha256.Sum256(files[i]) || f.SHA256 != sum || f.Hash != tree.FileHash() {
			t.Errorf("file %d, of %d bytes, did not arrive as it is", i, len(files[i]))
		}
	}
}

func noise(n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestFilesOfAnyShapeArriveWithTheChunksOfOnePass(t *testing.T) {
	rng, source := rand.New(rand.NewPCG(1, 1)), noise(xet.MaxBundleDecoded+2*blockLen)
	files := [][]byte{source, nil}
	for range 30 {
		var data []byte
		for range 1 + rng.IntN(3) {
			n := []int{2, xet.MinChunkLen, xet.MaxChunkLen, blockLen, 1 + rng.IntN(2*blockLen)}[rng.IntN(5)] + rng.IntN(3) - 1
			data = append(data, [][]byte{make([]byte, n), source[rng.IntN(blockLen):][:n]}[rng.IntN(2)]...)
		}
		files = append(files, data)
	}
	newFakeHub().push(t, nil, files...)
}

func TestRepeatsAreSentOnceUnlessTheyWouldFragmentTheFile(t *testing.T) {
	h, tensor := newFakeHub(), noise(4<<20)
	h.push(t, nil, slices.Concat(tensor, make([]byte, 30<<20), tensor))
	if h.stored > 5<<20 {
		t.Errorf("%d bytes were sent of a tensor that comes twice, and zeros", h.stored)
	}
	twoChunks := tensor[:xet.Cut(tensor)+xet.Cut(tensor[xet.Cut(tensor):])]
	alternating := bytes.Repeat(twoChunks, 300)
	h.push(t, nil, alternating)
	if terms := len(h.files[sha256.Sum256(alternating)].Terms); terms > 220 {
		t.Errorf("600 chunks make %d terms", terms)
	}
}

func TestBytesThatTheirBaseDoesNotShrinkAreSentPlain(t *testing.T) {
	h, data := newFakeHub(), noise(2*blockLen)
	base := &Base{Plan: patch.Plan{{Len: len(data), Kind: patch.BFloat16, Base: "zeros"}},
		Read:      func(_ string, into []byte, _ int64) error { clear(into); return nil },
		ReadAgain: func(into []byte, offset int64) error { copy(into, data[offset:]); return nil },
		SHA256:    func(base string) (string, error) { return base, nil }}
	must.Get(Push(t.Context(), h, nil, []Content{{Size: int64(len(data)), Data: bytes.NewReader(data), Base: func() *Base { return base }}}))
	if _, arrived := h.files[sha256.Sum256(data)]; !arrived {
		t.Error("the file did not arrive")
	}
}

func TestAPushBeginsWithFewFilesAndDoublesThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * coresPerFile))
	synctest.Test(t, func(t *testing.T) {
		start, begun := newSlowStart(filesAtOnce), make(chan func(), 100)
		go func() {
			for range cap(begun) {
				begun <- start.await(t.Context())
			}
		}()
		for _, want := range []int{2, 4, 8} {
			synctest.Wait()
			if len(begun) != want {
				t.Fatalf("%d files have begun, want %d", len(begun), want)
			}
			for range want {
				gotGoing := <-begun
				gotGoing()
				gotGoing()
			}
		}
	})
}

func TestAFailedReadIsNoShortFile(t *testing.T) {
	h, data := newFakeHub(), io.MultiReader(bytes.NewReader(noise(3*blockLen)), iotest.ErrReader(io.ErrUnexpectedEOF))
	if _, err := Push(t.Context(), h, nil, []Content{{Size: ownBundlesFrom, Data: data}}); !errors.Is(err, io.ErrUnexpectedEOF) || len(h.files) > 0 {
		t.Errorf("got %v, and %d files", err, len(h.files))
	}
}

func TestAJournalThatIsCutShortKeepsItsWholeListings(t *testing.T) {
	h, path, data := newFakeHub(), filepath.Join(t.TempDir(), "journal"), noise(2<<20)
	push := func(data []byte, wantSent int) {
		t.Helper()
		journal, before := must.Get(OpenJournal(path)), h.stored
		defer journal.Close(true)
		h.push(t, journal, data)
		if h.stored-before != wantSent {
			t.Errorf("sent %d bytes, want %d", h.stored-before, wantSent)
		}
	}
	a, b := data[:1<<20], data[1<<20:]
	push(a, len(a))
	push(b, len(b))
	must.Do(os.Truncate(path, must.Get(os.Stat(path)).Size()-1))
	push(a, 0)
	push(b, len(b))
	push(b, 0)
}

func TestABoundedIndexForgetsItsOldestChunks(t *testing.T) {
	x := index{limit: 100}
	for i := range byte(250) {
		x.add(xet.Hash{}, xet.Listing{Chunks: []xet.Chunk{{Hash: xet.Hash{i}}}})
	}
	_, hasOld := x.find(xet.Hash{149})
	_, hasNew := x.find(xet.Hash{175})
	if hasOld || !hasNew {
		t.Errorf("it has an old chunk: %t, and a new one: %t", hasOld, hasNew)
	}
}
