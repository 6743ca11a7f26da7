package sha256lanes

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func someLanes(count, n int) (lanes []lane) {
	for i := range count {
		lanes = append(lanes, lane{new(stateIn(noise(byte(100+i), partialAt))), noise(byte(i), i+n)[i:]})
	}
	return lanes
}

func TestAnyNumberOfLanesGiveTheirOwnStates(t *testing.T) {
	for count := 1; count <= MostLanes; count++ {
		for _, n := range []int{64, 128, 4160} {
			got, want := someLanes(count, n), someLanes(count, n)
			hashTogether(got)
			hashEach(want)
			for i := range got {
				if *got[i].state != *want[i].state {
					t.Errorf("lane %d of %d is wrong after %d bytes", i, count, n)
				}
			}
		}
	}
}

// Each stream reuses two buffers as soon as Wait allows, and is now and then saved and resumed.
func TestAnyStreamsInAnyPieces(t *testing.T) {
	var streams sync.WaitGroup
	for seed := range byte(40) {
		streams.Go(func() {
			h, plain, rng := New(), sha256.New(), rand.New(rand.NewPCG(uint64(seed), 0))
			var rooms [2][]byte
			for rest := noise(seed, rng.IntN(1<<20)); len(rest) > 0; rooms[0], rooms[1] = rooms[1], rooms[0] {
				n := min(rng.IntN(1<<rng.IntN(20)), len(rest))
				h.Wait(1)
				rooms[0], rest = append(rooms[0][:0], rest[:n]...), rest[n:]
				plain.Write(rooms[0])
				h.Add(rooms[0])
				if rng.IntN(8) == 0 {
					if !bytes.Equal(h.Save(), save(plain)) {
						t.Errorf("stream %d is not saved as crypto/sha256 saves it", seed)
					}
					h = must.Get(Resume(h.Save()))
				}
			}
			if h.Sum() != [sha256.Size]byte(plain.Sum(nil)) {
				t.Errorf("stream %d has the wrong sum", seed)
			}
		})
	}
	streams.Wait()
	workers.mu.Lock()
	defer workers.mu.Unlock()
	if workers.running != 0 || workers.active != 0 {
		t.Errorf("%d workers and %d streams are left", workers.running, workers.active)
	}
}

func TestAnUnreadableLaneSpoilsNoOther(t *testing.T) {
	unreadable := must.Get(unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON))
	_, count := arrangement(MostLanes, 1)
	got, want := someLanes(count, len(unreadable)), someLanes(count, len(unreadable))
	got[count-1].data = unreadable
	hashDespiteFaults(got)
	hashEach(want[:count-1])
	for i := range got {
		if *got[i].state != *want[i].state {
			t.Errorf("lane %d of %d is wrong", i, count)
		}
	}
}

func TestUnreadableBlocksOfAnyLengthKeepTheirWaypoints(t *testing.T) {
	unreadable, h := must.Get(unix.Mmap(-1, 0, 2*Stride, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)), New()
	at := int64(0)
	for _, n := range []int64{1, Stride + 5, 10, 2 * Stride} {
		w := h.AddWithWaypoints(unreadable[:n])
		w.Wait()
		if len(w.all) != CountWaypoints(at, at+n) {
			t.Errorf("%d bytes at %d have %d waypoints", n, at, len(w.all))
		}
		at += n
	}
	h.Sum()
}

func TestOnlyASavedStreamCanBeResumed(t *testing.T) {
	for _, saved := range [][]byte{nil, New().Save()[:lengthAt], save(sha256.New224())} {
		if _, err := Resume(saved); err == nil {
			t.Errorf("%x was taken", saved)
		}
	}
}

func TestSixteenLanesAreOnlyForFewCores(t *testing.T) {
	if !hasSixteen || narrowLanes == 1 {
		t.Skip("this processor lacks AVX-512 or the SHA instructions")
	}
	for _, c := range []struct{ streams, cores, workers, lanes int }{
		{16, 1, 1, 16}, {32, 4, 2, 16}, {16, 16, 8, 2}, {4, 1, 2, 2},
	} {
		if workers, lanes := arrangement(c.streams, c.cores); workers != c.workers || lanes != c.lanes {
			t.Errorf("%+v: got %d workers with %d lanes", c, workers, lanes)
		}
	}
}

func BenchmarkLanes(b *testing.B) {
	const total = 256 << 20 // more than the caches hold
	for _, count := range []int{1, 2, 16} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			lanes := someLanes(count, total/count)
			b.SetBytes(total)
			for b.Loop() {
				hashTogether(lanes)
			}
		})
	}
}

// With -cpu 1, this shows the processor time.
func BenchmarkStreams(b *testing.B) {
	for _, n := range []int{1, 2, 3, 16} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			const blocks = 32
			data := noise(1, 1<<20)
			b.SetBytes(int64(n * blocks * len(data)))
			for b.Loop() {
				var streams sync.WaitGroup
				for i := range n {
					streams.Go(func() {
						h := New()
						for range blocks {
							h.Wait(1)
							h.Add(data[1001*i:])
						}
						h.Sum()
					})
				}
				streams.Wait()
			}
		})
	}
}
