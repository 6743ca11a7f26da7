package assemble

import (
	"bytes"
	"context"
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/spare"
	"granary/internal/format/recipe"
	"granary/internal/must"
	"granary/internal/sha256lanes"
)

// inverted is the SHA-256 that tests give a spare, which has the inverse of each of the file's bytes.
const inverted = "inverted"

func invert(data []byte) []byte {
	subtle.XORBytes(data, data, bytes.Repeat([]byte{0xff}, len(data)))
	return data
}

func giveSpare(t *testing.T, f *File, want []byte) {
	old := spare.Original{Name: f.Name, SHA256: inverted, Size: f.Size, Path: filepath.Join(t.TempDir(), "old")}
	must.Do(os.WriteFile(old.Path, invert(bytes.Clone(want)), 0o600))
	stock := spare.Stock{RoomIn: func(string) int64 { return 1 << 40 }}
	t.Cleanup(func() { stock.GiveUp() })
	stock.Follow(f.Root.Name(), []spare.Original{old})
	stock.Tend(t.Context())
	f.Spare = stock.Give([]spare.Draft{{Name: f.Name, Size: f.Size, Root: f.Root.(*os.Root), Path: f.Draft}})[0]
	if f.Spare == nil {
		t.Skip("this file system has no nameless files")
	}
}

// blocksOf gives data as the bytes at this offset of a file, if the draft has their inverse or nothing. Most blocks get waypoints.
func blocksOf(data []byte, blockLen int, at int64, file *sha256lanes.Waypoints) Blocks {
	return func() (int, Fill) {
		block, from := data[:min(blockLen, len(data))], at
		data, at = data[len(block):], at+int64(len(block))
		return len(block), func(room []byte, holds string) []sha256lanes.Waypoint {
			if holds != "" {
				invert(room)
			} else {
				copy(room, block)
			}
			if from%5 == 1 {
				return nil
			}
			return file.Within(from, at)
		}
	}
}

func isReady() error { return nil }

// someSteps cuts each of some steps differently.
func someSteps(rng *rand.Rand, n int, size int64) (steps []Step) {
	for range n {
		var ranges []Range
		for at := int64(0); at < size; at = ranges[len(ranges)-1].To {
			ranges = append(ranges, Range{at, min(at+1+rng.Int64N(3<<20), size)})
		}
		steps = append(steps, Step{inverted, ranges})
	}
	return steps
}

// Stretches of one or three steps, each of which inverts the file, come in any order beside local copies. For odd seeds some are
// wrong or short, or never come. From seed 12 on, the draft is a spare.
func TestAnyStretchesGiveTheFile(t *testing.T) {
	hub := newBundle(10 << 20)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng, faulty := rand.New(rand.NewPCG(seed, 1)), seed%2 == 1
			want, r := hub.file(append(hub.someRuns(rng)[:1], recipe.Run{To: hub.table.Chunks()})...)
			hub.sent.Store(0)
			s, f := setFor(t, hub, want, r, func(f *File) {
				f.Hashed = new(Hashed)
				if seed >= 12 {
					giveSpare(t, f, want)
				}
			})
			if seed%12 >= 8 {
				local, localRecipe := hub.file(recipe.Run{To: 1 + rng.IntN(hub.table.Chunks())})
				base := filepath.Join(t.TempDir(), "base")
				must.Do(os.WriteFile(base, local, 0o600))
				s.Offer(base, localRecipe)
			}
			waypoints := sha256lanes.New().AddWithWaypoints(want)
			if seed%6 == 4 { // False waypoints cost only time.
				waypoints = sha256lanes.New().AddWithWaypoints(invert(bytes.Clone(want)))
			}
			patching := s.Patching()
			stretches := slices.Concat(patching.Expect(f, someSteps(rng, 1+int(seed&2), f.Size))...)
			must.Do(patching.Run(t.Context(), isReady, func(context.Context) (gaveAll bool) {
				gaveAll = true
				for _, i := range rng.Perm(len(stretches)) {
					stretch, way, blockLen := stretches[i], rng.IntN(8), 8<<10+rng.IntN(1<<20)
					if stretch == nil {
						continue
					}
					switch data := want[stretch.From:stretch.To]; {
					case faulty && way == 0:
						gaveAll = false
					case faulty && way == 1:
						stretch.Apply(blocksOf(make([]byte, len(data)), blockLen, stretch.From, waypoints))
					case faulty && way == 2:
						stretch.Apply(blocksOf(data[:len(data)/2], blockLen, stretch.From, waypoints))
					default:
						stretch.Apply(blocksOf(data, blockLen, stretch.From, waypoints))
					}
				}
				return gaveAll
			}))
			isRight := bytes.Equal(must.Get(os.ReadFile(f.DraftPath())), want)
			if f.IsChecked() && !isRight || seed%12 < 8 && !faulty && !f.IsChecked() {
				t.Errorf("the patches gave the file: %t, and it counts as checked: %t", isRight, f.IsChecked())
			}
			must.Get(s.Fill(t.Context(), parts.HubOnly{}))
			if !bytes.Equal(must.Get(os.ReadFile(f.DraftPath())), want) || s.done.Load() != f.Size {
				t.Errorf("wrong bytes, or only %d of %d are counted", s.done.Load(), f.Size)
			}
			if seed%12 < 8 && !faulty && hub.sent.Load() > 0 {
				t.Errorf("%d plain bytes were fetched although patches gave them all", hub.sent.Load())
			}
			draft := must.Get(f.Open())
			defer draft.Close()
			if !f.Hashed.Unchanged(draft, f.SHA256) {
				t.Error("the joined CRC is not the file's")
			}
		})
	}
}

// The last stretch has the file's true waypoints and bytes, so by itself it leads to the right SHA-256.
func TestAWaypointHidesNoWrongByteBeforeIt(t *testing.T) {
	hub := newBundle(4 << 20)
	want, r := hub.file(recipe.Run{To: hub.table.Chunks()})
	waypoints := sha256lanes.New().AddWithWaypoints(want)
	const cut = 2<<20 + 105
	for _, wrongAt := range []int{0, cut - 1, cut, cut + sha256lanes.Stride} {
		_, f := setFor(t, hub, want, r)
		given, patching := bytes.Clone(want), NewPatching(new(atomic.Int64))
		given[wrongAt]++
		stretches := patching.Expect(f, []Step{{f.SHA256, []Range{{0, cut}, {cut, f.Size}}}})[0]
		must.Do(patching.Run(t.Context(), isReady, func(context.Context) bool {
			for _, s := range stretches {
				s.Apply(blocksOf(given[s.From:s.To], 640<<10, s.From, waypoints))
			}
			return true
		}))
		if f.IsChecked() {
			t.Errorf("a wrong byte at %d went unnoticed", wrongAt)
		}
	}
}

func TestAHashedFileIsUnchangedOnlyWhileItHasItsBytes(t *testing.T) {
	hub := newBundle(1 << 20)
	want, r := hub.file(recipe.Run{To: hub.table.Chunks()})
	s, f := setFor(t, hub, want, r)
	f.Hashed = new(Hashed)
	must.Get(s.Fill(t.Context(), parts.HubOnly{}))
	draft := must.Get(os.OpenFile(f.DraftPath(), os.O_RDWR, 0))
	defer draft.Close()
	if !f.Hashed.Unchanged(draft, f.SHA256) || f.Hashed.Unchanged(draft, "another") {
		t.Error("the file is not remembered under its SHA-256 alone")
	}
	modified := must.Get(draft.Stat()).ModTime()
	must.Get(draft.WriteAt([]byte{^want[999]}, 999))
	must.Do(os.Chtimes(draft.Name(), modified, modified))
	if f.Hashed.Unchanged(draft, f.SHA256) {
		t.Error("a write that kept the size and time went unnoticed")
	}
}

func TestASpareThatIsCutShortWhileItIsPatchedIsFetchedAgain(t *testing.T) {
	hub := newBundle(4 << 20)
	want, r := hub.file(recipe.Run{To: hub.table.Chunks()})
	for cutAt := range 3 {
		s, f := setFor(t, hub, want, r, func(f *File) { giveSpare(t, f, want) })
		next, blocks := blocksOf(want, 1<<20, 0, sha256lanes.New().AddWithWaypoints(want)), 0
		patching := s.Patching()
		whole := patching.Expect(f, []Step{{f.SHA256, []Range{{0, f.Size}}}})[0][0]
		must.Do(patching.Run(t.Context(), isReady, func(context.Context) bool {
			whole.Apply(func() (int, Fill) {
				blocks++
				if blocks == 1+cutAt {
					must.Do(os.Truncate(f.DraftPath(), 0))
				}
				return next()
			})
			return true
		}))
		must.Get(s.Fill(t.Context(), parts.HubOnly{}))
		if !bytes.Equal(must.Get(os.ReadFile(f.DraftPath())), want) {
			t.Errorf("a cut before block %d has left wrong bytes", cutAt)
		}
	}
}

// Later writes give such a draft its length again, and the bytes that it has lost had been hashed already.
func TestADraftThatIsCutShortWhileItIsPatchedIsNotChecked(t *testing.T) {
	hub := newBundle(4 << 20)
	want, r := hub.file(recipe.Run{To: hub.table.Chunks()})
	_, f := setFor(t, hub, want, r)
	next, blocks := blocksOf(want, 1<<20, 0, sha256lanes.New().AddWithWaypoints(want)), 0
	patching := NewPatching(new(atomic.Int64))
	whole := patching.Expect(f, []Step{{f.SHA256, []Range{{0, f.Size}}}})[0][0]
	must.Do(patching.Run(t.Context(), isReady, func(context.Context) bool {
		whole.Apply(func() (int, Fill) {
			blocks++
			if blocks == 3 {
				must.Do(os.Truncate(f.DraftPath(), 3<<19))
			}
			return next()
		})
		return true
	}))
	if f.IsChecked() {
		t.Error("a draft with a hole counts as checked")
	}
}
