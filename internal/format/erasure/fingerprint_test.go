package erasure

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"granary/internal/dev/sim/flip"
	"granary/internal/format/erasure/erasuretest"
	"granary/internal/must"
)

func TestFingerprintsTellExactlyTheWrongShards(t *testing.T) {
	s, rng := encode(t, StripeLen+12345, 4444), rand.New(rand.NewPCG(1, 1))
	want := must.Get(s.Expect(s.stored))
	for range 20 {
		at := rng.IntN(len(s.stored))
		for i, shard := range erasuretest.Flipped(s.ref, testKey, s.stored, at) {
			got := must.Get(s.CheckShard(bytes.NewReader(shard), Shard{i, 5}))
			if slices.Equal(got, want[i]) != bytes.Equal(shard, s.shards[i]) {
				t.Fatalf("after a flip at %d, shard %d is misjudged", at, i)
			}
		}
		s.stored[at] ^= 1
		if _, err := s.Expect(s.stored); !errors.Is(err, ErrMemory) {
			t.Fatalf("a flip at %d gave %v", at, err)
		}
		s.stored[at] ^= 1
	}
}

// Whatever a failed shard has written, no host may hold an authentic block with other bytes.
func TestNoWrongBlockLeavesAndNoDamagedShardSucceeds(t *testing.T) {
	s := encode(t, 5*StripeLen+1, 4444)
	flip.SetShare(1)
	defer flip.SetShare(0)
	for round := range 30 {
		e, failed := must.Get(s.NewEncoder(slices.Clone(s.stored), allIndexes()[:round%2*Shards], GenerationKey)), 0
		for i := range Shards {
			var out bytes.Buffer
			if err := e.WriteShard(&out, i); errors.Is(err, ErrMemory) {
				failed++
			} else if !bytes.Equal(out.Bytes(), s.shards[i]) {
				t.Fatalf("shard %d is wrong, and its writer gave %v", i, err)
			}
			for stripe := 0; s.ShardOffset(stripe) < int64(out.Len()); stripe++ {
				from, to := s.ShardOffset(stripe), s.ShardOffset(stripe+1)
				sealed := out.Bytes()[from:to]
				if _, err := s.ReadBlock(bytes.NewReader(sealed), Shard{Index: i}, stripe); err == nil && !bytes.Equal(sealed, s.shards[i][from:to]) {
					t.Fatalf("shard %d left with a wrong block in stripe %d", i, stripe)
				}
			}
		}
		if failed == 0 {
			t.Fatal("the flip went unnoticed")
		}
	}
}

func TestEachAttemptSealsWithItsOwnKey(t *testing.T) {
	s := encode(t, 5000, 56)
	want, seen := must.Get(s.Expect(s.stored)), map[string]bool{}
	from, previous := Shard{12, 9}, s.shards[12]
	for _, attempt := range []uint64{GenerationKey, 1, 2} {
		coded := shard(must.Get(s.NewEncoder(s.stored, nil, attempt)), 12)
		seen[string(coded[headerLen:][:16])] = true
		var moved bytes.Buffer
		must.Do(s.CopyShard(&moved, bytes.NewReader(previous), from, attempt))
		from, previous = Shard{12, attempt}, moved.Bytes()
		if got := must.Get(s.CheckShard(bytes.NewReader(coded), from)); !slices.Equal(got, want[12]) || !bytes.Equal(previous, coded) {
			t.Fatalf("attempt %d codes or moves other bytes", attempt)
		}
		if _, err := s.CheckShard(bytes.NewReader(coded), Shard{12, 7}); attempt != GenerationKey && err == nil {
			t.Fatalf("the shard of attempt %d passes for another's", attempt)
		}
	}
	if len(seen) != 3 {
		t.Fatal("two attempts share a key stream")
	}
}

// BenchmarkWriteShards is all that a stager computes to place a bundle. Run it with -cpu 1.
func BenchmarkWriteShards(b *testing.B) {
	s := encode(b, 64<<20, 45_000)
	b.SetBytes(s.ref.Len())
	for b.Loop() {
		e := must.Get(s.NewEncoder(s.stored, allIndexes(), 5))
		var writers sync.WaitGroup
		for i := range Shards {
			writers.Go(func() { must.Do(e.WriteShard(yielding{}, i)) })
		}
		writers.Wait()
	}
}

// yielding lets the other writers have a turn, as a socket would.
type yielding struct{}

func (yielding) Write(b []byte) (int, error) {
	runtime.Gosched()
	return io.Discard.Write(b)
}
