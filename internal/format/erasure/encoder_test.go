package erasure

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/must"
)

// expectOnlyRightBlocks writes every shard, and fails unless each either is whole or ends with want after right blocks.
// It returns how many are whole.
func (s *sample) expectOnlyRightBlocks(t *testing.T, e *Encoder, want error) (whole int) {
	t.Helper()
	for i := range Shards {
		var out bytes.Buffer
		err := e.WriteShard(&out, i)
		if !bytes.HasPrefix(s.shards[i], out.Bytes()) || err != nil && !errors.Is(err, want) || err == nil && out.Len() < len(s.shards[i]) {
			t.Fatalf("shard %d left with wrong bytes, or its writer gave %v", i, err)
		}
		if err == nil {
			whole++
		}
	}
	return whole
}

// The copy is checked while its shards are being sent, and a frame's checksum is known to be right only at its end.
func TestNoBlockOfADamagedCopyLeaves(t *testing.T) {
	const body, firstWrite = (blocksPerWrite + 1) * StripeLen, blocksPerWrite * StripeLen
	s, rng := encode(t, body, 2000), rand.New(rand.NewPCG(1, 1))
	if table := bundle.Table(s.stored[body:]); table.Offset(table.ChunkAt(firstWrite)) == firstWrite {
		t.Fatal("no frame is cut by the end of the first write")
	}
	for round, at := range []int{0, firstWrite - 1, firstWrite, body - 1, body, len(s.stored) - 1, rng.IntN(body), rng.IntN(body)} {
		damaged := slices.Clone(s.stored)
		damaged[at] ^= 1
		for want, stored := range map[error]io.ReaderAt{ErrSource: bytes.NewReader(damaged), ErrMemory: damaged} {
			e, err := s.NewEncoder(stored, allIndexes()[:round%2*Shards], GenerationKey)
			if err == nil && s.expectOnlyRightBlocks(t, e, want) > 0 || err != nil && !errors.Is(err, want) {
				t.Fatalf("a flip at %d went unnoticed, or gave %v", at, err)
			}
		}
	}
	if _, err := s.NewEncoder(bytes.NewReader(s.stored[:len(s.stored)-1]), nil, GenerationKey); !errors.Is(err, ErrSource) || !errors.Is(err, bundle.ErrCorrupt) {
		t.Errorf("a short copy gave %v", err)
	}
}

// A spare reads the copy again, when it may no longer be what was checked.
func TestACopyThatChangesAfterItsCheckIsNotSealed(t *testing.T) {
	s := encode(t, StripeLen+999, 2000)
	for _, at := range []int{5, StripeLen + 5, len(s.stored) - 1} {
		stored := slices.Clone(s.stored)
		e := must.Get(s.NewEncoder(bytes.NewReader(stored), allIndexes(), GenerationKey))
		if s.expectOnlyRightBlocks(t, e, nil) != Shards {
			t.Fatal("a good copy failed")
		}
		stored[at] ^= 1
		if whole := s.expectOnlyRightBlocks(t, e, ErrSource); whole != Data-1 {
			t.Fatalf("after a flip at %d, %d shards are whole", at, whole)
		}
	}
}

// Fingerprints are made for single flips. Two changes that lie a fold apart cancel out in them, and sealing those would
// put a second content under the same key and nonce.
func TestAChangeThatNoFingerprintShowsIsNotSealed(t *testing.T) {
	s := encode(t, StripeLen+999, 2000)
	stored := slices.Clone(s.stored)
	e := must.Get(s.NewEncoder(bytes.NewReader(stored), allIndexes(), GenerationKey))
	s.expectOnlyRightBlocks(t, e, nil)
	for _, at := range []int{5, blockLen - foldLen - 1} {
		stored[at] ^= 1
		stored[at+foldLen] ^= 1
		if whole := s.expectOnlyRightBlocks(t, e, ErrSource); whole != Data-1 {
			t.Fatalf("after a change at %d, %d shards are whole", at, whole)
		}
		copy(stored, s.stored)
	}
}

func TestStalledWritersTieUpBoundedMemory(t *testing.T) {
	s := encode(t, 8*StripeLen, 2000)
	e := must.Get(s.NewEncoder(s.stored, allIndexes(), GenerationKey))
	shard(e, 0)
	if waiting := e.waiting.Load(); waiting > int64(mostWaiting*Data*s.Stripes()+Shards) {
		t.Errorf("%d blocks wait, in %d stripes", waiting, s.Stripes())
	}
	if s.expectOnlyRightBlocks(t, e, nil) != Shards || e.waiting.Load() != 0 {
		t.Error("the writers that came later failed, or left blocks behind")
	}
}

// A key whose tables have changed in memory seals blocks that nobody can open, and their fingerprints are right.
func TestNoShardIsFinishedWithADamagedKey(t *testing.T) {
	s := encode(t, StripeLen, 2000)
	e := must.Get(s.NewEncoder(s.stored, allIndexes(), GenerationKey))
	key := reflect.ValueOf(e.sealer.key).Elem()
	other := must.Get(cipher.NewGCM(must.Get(aes.NewCipher(make([]byte, 32)))))
	*(*cipher.AEAD)(key.FieldByName("standard").Addr().UnsafePointer()) = other
	if err := e.WriteShard(io.Discard, 0); !errors.Is(err, ErrMemory) {
		t.Errorf("got %v", err)
	}
}
