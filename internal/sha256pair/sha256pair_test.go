package sha256pair

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
)

func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestTwoStreamsAtOnceGiveTheirOwnSums(t *testing.T) {
	if !canPair {
		t.Skip("this processor has no SHA instructions")
	}
	for _, n := range []int{64, 200, 3*minPaired + 65} {
		a, b, dataA, dataB := New(), New(), noise(1, n), noise(2, 2*n)
		b.waiting = dataB
		done := a.addBoth(dataA, b)
		between.Add(-1) // as b's goroutine would on waking
		a.Add(dataA[done:])
		b.Add(dataB[<-b.hashed:])
		if done == 0 || a.Finish() != sha256.Sum256(dataA) || b.Finish() != sha256.Sum256(dataB) {
			t.Errorf("wrong sums for %d bytes", n)
		}
	}
}

func TestAnyStreamsInAnyPieces(t *testing.T) {
	var streams sync.WaitGroup
	for seed := range byte(7) {
		h, rng := New(), rand.New(rand.NewPCG(uint64(seed), 0))
		data := noise(seed, rng.IntN(8<<20))
		streams.Go(func() {
			for rest := data; len(rest) > 0; {
				n := min(rng.IntN(1<<rng.IntN(22)), len(rest))
				h.Add(rest[:n])
				rest = rest[n:]
			}
			if h.Finish() != sha256.Sum256(data) {
				t.Errorf("stream %d has the wrong sum", seed)
			}
		})
	}
	streams.Wait()
	if n := between.Load(); n != 0 {
		t.Errorf("%d streams are still waited for", n)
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
				for range n {
					h := New()
					streams.Go(func() {
						for range blocks {
							h.Add(data)
						}
						h.Finish()
					})
				}
				streams.Wait()
			}
		})
	}
}
