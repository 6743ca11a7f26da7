package erasure

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/erasure/erasuretest"
	"granary/internal/must"
)

type sample struct {
	*Coder
	ref    bundle.Ref
	stored Checked
	shards [Shards][]byte
}

var testKey = [32]byte{1, 2, 3}

func allIndexes() (all []int) {
	for i := range Shards {
		all = append(all, i)
	}
	return all
}

func encode(t testing.TB, body, table int) *sample {
	t.Helper()
	s := new(sample)
	s.ref, s.stored = erasuretest.Bundle(7, body, table)
	s.Coder = NewCoder(s.ref, testKey)
	e, err := s.NewEncoder(s.stored, allIndexes(), GenerationKey)
	if err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	for i := range Shards {
		wg.Go(func() { s.shards[i] = shard(e, i) })
	}
	wg.Wait()
	return s
}

func shard(e *Encoder, i int) []byte {
	var b bytes.Buffer
	e.WriteShard(&b, i)
	return b.Bytes()
}

func (s *sample) read(off, n int64, choose func(stripe int) []int) ([]byte, error) {
	dst := make([]byte, n)
	for stripe := s.StripeAt(off); stripe <= s.StripeAt(off+n-1); stripe++ {
		var have [Shards]*Block
		for _, i := range choose(stripe) {
			b, err := s.ReadBlock(bytes.NewReader(s.shards[i][s.ShardOffset(stripe):]), Shard{Index: i}, stripe)
			if err != nil {
				return nil, err
			}
			have[i] = b
		}
		if err := s.Decode(dst, off, stripe, &have); err != nil {
			return nil, err
		}
	}
	return dst, nil
}

func TestAnyRangeFromAnyTenOrThoseThatCoverIt(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, body := range []int{1, 9, 10, 11, 91, StripeLen - 1, StripeLen, StripeLen + 1, 2*StripeLen + 12345} {
		for _, table := range []int{56, bundle.MaxTableLen, StripeLen + 3} {
			s := encode(t, body, table)
			if got := int64(len(s.shards[29])); got != ShardLen(s.ref) {
				t.Fatalf("%d+%d: a shard has %d bytes, and ShardLen says %d", body, table, got, ShardLen(s.ref))
			}
			ranges := [][2]int64{{0, s.ref.Len()}, {int64(body), int64(table)}, {int64(body) - 1, 2}}
			for range 5 {
				off := rng.Int64N(s.ref.Len())
				ranges = append(ranges, [2]int64{off, 1 + rng.Int64N(s.ref.Len()-off)>>rng.IntN(16)})
			}
			for _, r := range ranges {
				off, n := r[0], r[1]
				for _, choose := range []func(int) []int{
					func(int) []int { return rng.Perm(Shards)[:Data] },
					func(stripe int) []int { from, to := s.Covering(stripe, off, n); return allIndexes()[from:to] },
				} {
					if got, err := s.read(off, n, choose); err != nil || !bytes.Equal(got, s.stored[off:off+n]) {
						t.Fatalf("%d+%d: %d bytes at %d are wrong: %v", body, table, n, off, err)
					}
				}
			}
		}
	}
}

func TestNineShardsAreAnError(t *testing.T) {
	s := encode(t, 1000, 56)
	if _, err := s.read(0, 1000, func(int) []int { return allIndexes()[21:] }); err == nil {
		t.Fatal("decoded from nine shards")
	}
}

func TestSameBytesWhoeverCodes(t *testing.T) {
	s := encode(t, StripeLen+777, 92)
	for _, indexes := range [][]int{{3}, {17}, {29, 10}, allIndexes()[8:20]} {
		e, _ := s.NewEncoder(s.stored, indexes, GenerationKey)
		for _, i := range slices.Concat(indexes, indexes) {
			var copied bytes.Buffer
			if err := s.CopyShard(&copied, bytes.NewReader(shard(e, i)), Shard{Index: i}, GenerationKey); err != nil || !bytes.Equal(copied.Bytes(), s.shards[i]) {
				t.Fatalf("shard %d of %v differs: %v", i, indexes, err)
			}
		}
	}
}

func TestEveryWrongBlockIsNamed(t *testing.T) {
	s := encode(t, 300, 56)
	check := func(c *Coder, shard []byte, index int) {
		t.Helper()
		_, checked := c.CheckShard(bytes.NewReader(shard), Shard{index, 5})
		for _, err := range []error{checked, c.CopyShard(io.Discard, bytes.NewReader(shard), Shard{index, 5}, 6)} {
			if bad, ok := errors.AsType[*BadShardError](err); !ok || bad.Index != index || !errors.Is(err, bundle.ErrCorrupt) {
				t.Fatalf("got %v for a bad shard %d", err, index)
			}
		}
	}
	for at := range s.shards[12] {
		flipped := bytes.Clone(s.shards[12])
		flipped[at] ^= 1
		check(s.Coder, flipped, 12)
	}
	check(s.Coder, s.shards[12], 13)
	check(NewCoder(s.ref, [32]byte{4}), s.shards[12], 12)
	other := s.ref
	other.Gen++
	check(NewCoder(other, testKey), s.shards[12], 12)
	two := encode(t, 2*StripeLen, 56)
	check(two.Coder, slices.Concat(two.shards[0][MaxSealedLen:], two.shards[0]), 0)
}

// The shards are rebuilt here from docs/formats.md alone, so a library upgrade cannot change the format unseen.
func TestFormatIsAsDocumented(t *testing.T) {
	mul := func(a, b byte) (p byte) {
		for ; b > 0; a, b = a<<1^a>>7*0x1d, b>>1 {
			p ^= a * (b & 1)
		}
		return p
	}
	var inverse [256]byte
	for x := range 1 << 16 {
		if mul(byte(x), byte(x>>8)) == 1 {
			inverse[byte(x)] = byte(x >> 8)
		}
	}
	s := encode(t, 1234, 92)
	aead := must.Get(cipher.NewGCM(must.Get(aes.NewCipher(testKey[:]))))
	context := slices.Concat([]byte{1, 0}, binary.BigEndian.AppendUint64(nil, s.ref.Gen), s.ref.TableSum[:])
	for i := range 30 {
		var want []byte
		for number, stripe := range [][]byte{s.stored[:1234], s.stored[1234:]} {
			block := make([]byte, (len(stripe)+9)/10)
			for at, b := range stripe {
				j := at / len(block)
				if i >= 10 {
					block[at%len(block)] ^= mul(inverse[i^j], b)
				} else if i == j {
					block[at%len(block)] = b
				}
			}
			want = aead.Seal(append(want, 1, 0), []byte{3: byte(i), 11: byte(number)}, block, context)
		}
		if !bytes.Equal(s.shards[i], want) {
			t.Errorf("shard %d is not as documented", i)
		}
	}
}

func FuzzReadBlock(f *testing.F) {
	s := encode(f, 100, 56)
	f.Add(s.shards[4])
	f.Add(s.shards[5])
	f.Add(s.shards[4][:len(s.shards[4])-1])
	f.Fuzz(func(t *testing.T, shard []byte) {
		if _, err := s.CheckShard(bytes.NewReader(shard), Shard{4, 5}); err == nil && !bytes.HasPrefix(shard, s.shards[4]) {
			t.Fatal("accepted a forged shard")
		}
		var copied bytes.Buffer
		err := s.CopyShard(&copied, bytes.NewReader(shard), Shard{4, 5}, GenerationKey)
		if (err == nil) != bytes.HasPrefix(shard, s.shards[4]) || !bytes.HasPrefix(s.shards[4], copied.Bytes()) {
			t.Fatalf("copied %d bytes of a forged shard, or refused a good one: %v", copied.Len(), err)
		}
	})
}

func BenchmarkEncode(b *testing.B) {
	s := encode(b, 64<<20, 45_000)
	for name, shared := range map[string][]int{"shared": allIndexes(), "alone": nil} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(s.ref.Len())
			for b.Loop() {
				e, _ := s.NewEncoder(s.stored, shared, GenerationKey)
				var out []byte
				for stripe := range s.Stripes() { // as writers that keep pace with each other do
					must.Do(e.prepareUpTo(stripe+1, 0))
					for i := range Shards {
						out, _ = e.appendBlock(out[:0], i, stripe)
					}
				}
			}
		})
	}
}

func BenchmarkDecode(b *testing.B) {
	s := encode(b, 64<<20, 45_000)
	for name, first := range map[string]int{"data": 0, "parity": 20} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(s.ref.Len())
			dst := make([]byte, s.ref.Len())
			for b.Loop() {
				for stripe := range s.Stripes() {
					var have [Shards]*Block
					for i := first; i < first+Data; i++ {
						have[i] = must.Get(s.ReadBlock(bytes.NewReader(s.shards[i][s.ShardOffset(stripe):]), Shard{Index: i}, stripe))
					}
					must.Do(s.Decode(dst, 0, stripe, &have))
					for _, block := range have[first : first+Data] {
						block.Free()
					}
				}
			}
		})
	}
}
