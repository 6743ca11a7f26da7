package assemble

import (
	"bytes"
	"context"
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/spare"
	"granary/internal/format/recipe"
	"granary/internal/must"
	"granary/internal/sha256lanes"
)

// withPatches calls patch before its first fetch from the hub.
type withPatches struct{ patch func() }

func (w *withPatches) Fetch(ctx context.Context, s parts.Set) (parts.Received, error) {
	w.patch()
	w.patch = func() {}
	return parts.HubOnly{}.Fetch(ctx, s)
}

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
	f.Spare = stock.Give([]spare.Draft{{Name: f.Name, Size: f.Size, Root: f.Root, Path: f.Draft}})[0]
	if f.Spare == nil {
		t.Skip("this file system has no nameless files")
	}
}

// blocksOf gives data as the bytes at this offset of a file. Most blocks get that file's waypoints.
func blocksOf(data []byte, blockLen int, at int64, file *sha256lanes.Waypoints) Blocks {
	return func() (int, Fill) {
		block, from := data[:min(blockLen, len(data))], at
		data, at = data[len(block):], at+int64(len(block))
		return len(block), func(room []byte, holds string) []sha256lanes.Waypoint {
			if holds == inverted {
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

// Stretches come in any order and at any time, beside local copies. For odd seeds some are wrong, short or abandoned.
// From seed 12 on, the draft is a spare.
func TestAnyStretchesGiveTheFile(t *testing.T) {
	hub := newBundle(10 << 20)
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				rng, faulty := rand.New(rand.NewPCG(seed, 1)), seed%2 == 1
				want, r := hub.file(append(hub.someRuns(rng)[:1], recipe.Run{To: hub.table.Chunks()})...)
				hub.sent.Store(0)
				s, f := setFor(t, hub, want, r, func(f *File) {
					if seed >= 12 {
						giveSpare(t, f, want)
					}
				})
				if seed%12 >= 4 {
					local, localRecipe := hub.file(recipe.Run{To: 1 + rng.IntN(hub.table.Chunks())})
					base := filepath.Join(t.TempDir(), "base")
					must.Do(os.WriteFile(base, local, 0o600))
					s.Offer(base, localRecipe)
				}
				waypoints := sha256lanes.New().AddWithWaypoints(want)
				var ranges []Range
				for at := int64(0); at < f.Size; at = ranges[len(ranges)-1].To {
					ranges = append(ranges, Range{at, min(at+1+rng.Int64N(3<<20), f.Size)})
				}
				must.Get(s.Fill(t.Context(), &withPatches{func() {
					time.Sleep(time.Duration(rng.IntN(2)))
					stretches := s.Expect(f, ranges)
					for _, i := range rng.Perm(len(ranges)) {
						time.Sleep(time.Duration(rng.Int64N(int64(longestTurn))))
						data, blockLen := want[ranges[i].From:ranges[i].To], 8<<10+rng.IntN(1<<20)
						switch stretch, way := stretches[i], rng.IntN(8); {
						case stretch == nil:
						case faulty && way == 0:
							stretch.Abandon()
						case faulty && way == 1:
							stretch.Hold(blocksOf(make([]byte, len(data)), blockLen, ranges[i].From, waypoints))
						case faulty && way == 2:
							stretch.Hold(blocksOf(data[:len(data)/2], blockLen, ranges[i].From, waypoints))
						case way == 3:
							must.Do(stretch.Write(blocksOf(data, blockLen, ranges[i].From, waypoints)))
						default:
							stretch.Hold(blocksOf(data, blockLen, ranges[i].From, waypoints))
						}
					}
				}}))
				if !bytes.Equal(must.Get(os.ReadFile(f.DraftPath())), want) || s.done.Load() != f.Size {
					t.Errorf("wrong bytes, or only %d of %d are counted", s.done.Load(), f.Size)
				}
				if seed%12 < 4 && !faulty && hub.sent.Load() > 0 {
					t.Errorf("%d plain bytes were fetched although patches gave them all", hub.sent.Load())
				}
			})
		})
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
		must.Get(s.Fill(t.Context(), &withPatches{func() {
			s.Expect(f, []Range{{0, f.Size}})[0].Hold(func() (int, Fill) {
				blocks++
				if blocks == 1+cutAt {
					must.Do(os.Truncate(f.DraftPath(), 0))
				}
				return next()
			})
		}}))
		if !bytes.Equal(must.Get(os.ReadFile(f.DraftPath())), want) {
			t.Errorf("a cut before block %d has left wrong bytes", cutAt)
		}
	}
}
