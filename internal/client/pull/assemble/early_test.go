package assemble

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/semaphore"

	"granary/internal/must"
	"granary/internal/sha256lanes"
)

// Some stretches come early, and the others after the commit. The early ones are right, and perhaps only held, or are of another version, or lie in
// a spare that has not become the draft. A file that is checked must be right, and a second Patching must always give it.
func TestEarlyStretchesNeverGiveAWrongFile(t *testing.T) {
	const right, held, otherVersion, otherSpare = 0, 1, 2, 3
	for seed := range uint64(12) {
		rng, kind, want := rand.New(rand.NewPCG(seed, 2)), seed%4, make([]byte, 8<<20)
		rand.NewChaCha8([32]byte{byte(seed)}).Read(want)
		newFile := func() *File {
			f := &File{Name: "f", SHA256: fmt.Sprintf("%x", sha256.Sum256(want)), Size: int64(len(want)), Root: must.Get(os.OpenRoot(t.TempDir())), Draft: "draft"}
			giveSpare(t, f, want)
			return f
		}
		f, done := newFile(), new(atomic.Int64)
		patched, early := f.Spare, want
		switch kind {
		case otherVersion:
			early = bytes.Repeat([]byte{7}, len(want))
			patched.Spoil(0, f.Size) // so that blocksOf copies
		case held:
			patched = nil
		case otherSpare:
			patched = newFile().Spare
		}
		e := NewEarly(patched, f.Size, semaphore.NewWeighted(2))
		applyEarly(t, e, rng, early)
		f.Adopt(e)

		waypoints, ranges := sha256lanes.New().AddWithWaypoints(want), someSteps(rng, 1, f.Size)[0].Ranges
		patch := func() {
			var lacking []Range
			for _, r := range ranges {
				lacking = append(lacking, f.Lacks(r)...)
			}
			p := NewPatching(done)
			stretches := p.Expect(f, []Step{{f.SHA256, lacking}})[0]
			must.Do(p.Run(t.Context(), isReady, func(context.Context) bool {
				for _, s := range stretches {
					s.Apply(blocksOf(want[s.From:s.To], 1<<20, s.From, waypoints))
				}
				return true
			}))
		}
		patch()
		e.Stop()
		if f.Disown(done) == (kind <= held) {
			t.Fatalf("seed %d: the file counts as checked: %t", seed, f.IsChecked())
		} else if kind > held {
			patch()
		}
		if !f.IsChecked() || !bytes.Equal(must.Get(os.ReadFile(f.DraftPath())), want) || done.Load() != f.Size {
			t.Errorf("seed %d: the file is unchecked or wrong, or %d of its %d bytes are counted", seed, done.Load(), f.Size)
		}
	}
}

// applyEarly begins to apply the first of some stretches and about half of the others, and gives up a few.
func applyEarly(t *testing.T, e *Early, rng *rand.Rand, data []byte) {
	waypoints := sha256lanes.New().AddWithWaypoints(data)
	for i, r := range someSteps(rng, 1, e.Size)[0].Ranges {
		switch way := rng.IntN(4); {
		case i == 0 || way < 2:
			e.Expect(r).Apply(blocksOf(data[r.From:r.To], 1<<20, r.From, waypoints))
			if e.Expect(Range{r.To - 1, r.To}) != nil || e.Expect(Range{e.Size, e.Size + 1}) != nil {
				t.Error("a stretch overlaps another, or lies outside the spare")
			}
		case way == 2:
			e.Expect(r).GiveUp()
		}
	}
}
