package xetupload

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// patchHub takes patches, and keeps their blocks.
type patchHub struct {
	*fakeHub
	patched []pushed.Bundle
	answer  func() // is called before each answer, if it is set
}

func (h *patchHub) SendPatched(_ context.Context, hash xet.Hash, pieces [][]byte) (bool, error) {
	b, err := pushed.Parse(bytes.Join(pieces, nil), hash)
	h.mu.Lock()
	h.patched = append(h.patched, b)
	h.mu.Unlock()
	if h.answer != nil {
		h.answer()
	}
	return false, err
}

func (*patchHub) SendManifest(context.Context, []byte) error { return nil }

// trained returns the weights with one in 50 changed, behind a header of this length.
func trained(rng *rand.Rand, header int, weights []byte) []byte {
	next := append(make([]byte, header), weights...)
	for at := header; at < len(next); at += 2 * (1 + rng.IntN(99)) {
		next[at]++
	}
	return next
}

// stepOn returns a file's content, and what it is compared with. The base has no header.
func stepOn(base, data []byte) Content {
	header := len(data) - len(base)
	b := &Base{Plan: patch.Plan{{Offset: int64(header), Len: len(base), Kind: patch.BFloat16, Base: "base"}},
		Read: func(_ string, into []byte, offset int64) error {
			_, err := bytes.NewReader(base).ReadAt(into, offset)
			return err
		},
		SHA256: func(base string) (string, error) { return base, nil }}
	return Content{Size: int64(len(data)), Data: bytes.NewReader(data), Base: func() *Base { return b }}
}

func TestEachBundleOfAStepLeansOnOneOfThePreviousVersion(t *testing.T) {
	base, first := noise(2*slotLen+blockLen), newFakeHub()
	first.push(t, nil, base)
	var ends []int64
	for _, f := range first.files {
		var end int64
		for _, term := range f.Terms {
			end += int64(term.Size)
			ends = append(ends, end)
		}
	}
	if len(ends) != 3 {
		t.Fatalf("the first version's bundles end at %v", ends)
	}
	var bare int
	for seed, header := range []int{0, 8, 0} {
		h, data := &patchHub{fakeHub: newFakeHub()}, trained(rand.New(rand.NewPCG(uint64(seed), 1)), header, base)
		step := stepOn(base, data)
		must.Get(Push(t.Context(), h, nil, []Content{step}))
		for _, b := range h.patched {
			leanedOn := map[int]bool{}
			for _, s := range b.Plan() {
				if s.Base == "" {
					bare += s.Len
					continue
				}
				from, _ := slices.BinarySearch(ends, s.BaseOffset+1)
				to, _ := slices.BinarySearch(ends, s.BaseOffset+int64(s.Len))
				leanedOn[from], leanedOn[to] = true, true
			}
			if len(leanedOn) != 1 {
				t.Errorf("a bundle leans on these of the previous version: %v", leanedOn)
			}
			frames, _ := b.Frames(step.Base().Read)
			if err := newFakeHub().SendBundle(t.Context(), bundleHash(chunksOf(b)), [][]byte{must.Get(io.ReadAll(frames))}); err != nil {
				t.Error(err)
			}
		}
		if len(h.patched) != len(ends) {
			t.Errorf("%d bundles were sent as patches", len(h.patched))
		}
	}
	if bare <= 8 || bare > 6*xet.MaxChunkLen/2 {
		t.Errorf("%d bytes had no base at six boundaries", bare)
	}
}

func chunksOf(b pushed.Bundle) (chunks []xet.Chunk) {
	for _, block := range b {
		chunks = append(chunks, block.Chunks...)
	}
	return chunks
}

func TestAFileThatFitsInOneBundleIsNotSplitAtItsSlot(t *testing.T) {
	h := newFakeHub()
	h.push(t, nil, noise(xet.MaxBundleDecoded))
	if len(h.bundles) != 1 {
		t.Errorf("it has %d bundles", len(h.bundles))
	}
}

func TestASlotMayEndAmongChunksThatTheHubHas(t *testing.T) {
	source, start := noise(slotLen+16*blockLen), 0
	for start < slotLen-4*blockLen {
		start += xet.Cut(source[start:])
	}
	h, path := newFakeHub(), filepath.Join(t.TempDir(), "journal")
	for _, data := range [][]byte{source[start:][:8*blockLen], source} {
		journal := must.Get(OpenJournal(path))
		h.push(t, journal, data)
		journal.Close(true)
	}
	if h.stored > len(source)+xet.MaxChunkLen {
		t.Errorf("%d bytes were sent, so the hub's chunks were not used", h.stored)
	}
}

func TestSmallPatchesAreNotHeldBackByTheirNumber(t *testing.T) {
	const bundles = 100
	var arrived sync.WaitGroup
	arrived.Add(bundles)
	h := &patchHub{fakeHub: newFakeHub(), answer: func() { arrived.Done(); arrived.Wait() }}
	var contents []Content
	rng, base := rand.New(rand.NewPCG(1, 1)), noise(xet.MaxChunkLen)
	for range bundles {
		step := stepOn(base, trained(rng, 0, base))
		step.Size = ownBundlesFrom // so it has a bundle to itself
		contents = append(contents, step)
	}
	must.Get(Push(t.Context(), h, nil, contents))
	if len(h.patched) != bundles {
		t.Errorf("%d bundles were sent", len(h.patched))
	}
}
