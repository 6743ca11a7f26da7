package aesgcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"granary/internal/must"
)

// widths lists the kinds of code that this processor can run.
func widths() []int {
	return slices.DeleteFunc([]int{0, 2, 4}, func(lanes int) bool { return lanes > widest })
}

// compare seals and opens one message with each kind of code, and with crypto/cipher. Then it flips one bit.
func compare(t *testing.T, seed uint64, long, suffix bool, contextLen, messageLen int) {
	rng := rand.NewChaCha8([32]byte([]byte(fmt.Sprintf("%32d", seed))))
	random := func(n int) []byte {
		b := make([]byte, int(seed%64)+n)[seed%64:] // at any alignment
		must.Get(rng.Read(b))
		return b
	}
	secret, nonce, context, message := random(16), Nonce(random(12)), random(contextLen), random(messageLen)
	if long {
		secret = random(32)
	}
	cut := messageLen
	if suffix {
		cut = max(cut-1, 0)
	}
	want := must.Get(cipher.NewGCM(must.Get(aes.NewCipher(secret)))).Seal([]byte("head"), nonce[:], message, context)
	for _, lanes := range widths() {
		name := fmt.Sprintf("%d lanes, a key of %d, a context of %d and a message of %d+%d", lanes, len(secret), contextLen, cut, messageLen-cut)
		k, room := newKey(secret, lanes), append(slices.Repeat([]byte{0xff}, len(want)), "tail"...)
		k.Seal(append(room[:0], "head"...), nonce, context, message[:cut], message[cut:]...)
		if !bytes.Equal(room, slices.Concat(want, []byte("tail"))) {
			t.Fatalf("%s: sealing gives other bytes", name)
		}
		sealed, apart := room[len("head"):len(want)], random(messageLen)
		for _, plain := range [][]byte{apart, sealed[:messageLen]} {
			if err := k.Open(plain, nonce, context, sealed); err != nil || !bytes.Equal(plain, message) {
				t.Fatalf("%s: opening gives other bytes, and %v", name, err)
			}
		}
		all := slices.Concat(nonce[:], context, want[len("head"):])
		all[rng.Uint64()%uint64(len(all))] ^= 1 << (rng.Uint64() % 8)
		if k.Open(apart, Nonce(all), all[12:][:contextLen], all[12+contextLen:]) == nil || bytes.Count(apart, []byte{0}) != messageLen {
			t.Fatalf("%s: a changed message is given out", name)
		}
	}
}

func TestEveryLengthGivesTheBytesOfTheStandardLibrary(t *testing.T) {
	for n := range shortest + 2*longestGroup + 2 {
		for i, suffix := range []bool{false, true} {
			compare(t, uint64(n), (n/16+i)%2 == 0, suffix, n%(longestContext+3), n)
		}
	}
	for _, n := range []int{16<<10 + 1, 64 << 10, 1<<20 + 17} {
		compare(t, 1, true, false, 26, n)
		compare(t, 2, false, true, 5, n)
	}
}

func TestAFlipThatChangesWhatIsSealedIsNoticed(t *testing.T) {
	for _, lanes := range widths()[1:] {
		k, plain := newKey(make([]byte, 32), lanes), make([]byte, 8<<10)
		want, v := k.Seal(nil, Nonce{1}, nil, plain), k.vector()
		tables := unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Offsetof(v.long))
		for at := range tables {
			tables[at] ^= 1 << (at % 8)
			if !bytes.Equal(k.Seal(nil, Nonce{1}, nil, plain), want) && k.Intact() {
				t.Errorf("%d lanes: a flip in byte %d of the tables is not noticed", lanes, at)
			}
			tables[at] ^= 1 << (at % 8)
		}
		if !k.Intact() {
			t.Error("a sound key is doubted")
		}
	}
}

func FuzzAgainstTheStandardLibrary(f *testing.F) {
	f.Add(uint64(1), true, false, uint16(26), uint32(64<<10))
	f.Add(uint64(2), false, true, uint16(5), uint32(16<<10+1))
	f.Fuzz(func(t *testing.T, seed uint64, long, suffix bool, contextLen uint16, messageLen uint32) {
		compare(t, seed, long, suffix, int(contextLen)%(2*longestContext), int(messageLen%(128<<10)))
	})
}

// The two sizes are a shard's block and a TLS record.
func BenchmarkKey(b *testing.B) {
	for _, c := range []struct{ secret, message int }{{32, 64 << 10}, {16, 16 << 10}, {16, shortest}} {
		for _, lanes := range widths() {
			k, context, plain := newKey(make([]byte, c.secret), lanes), make([]byte, 26), make([]byte, c.message)
			sealed := k.Seal(nil, Nonce{}, context, plain)
			run := func(name string, op func()) {
				b.Run(fmt.Sprintf("%s/key=%d/message=%d/lanes=%d", name, c.secret, c.message, lanes), func(b *testing.B) {
					b.SetBytes(int64(c.message))
					for b.Loop() {
						op()
					}
				})
			}
			run("seal", func() { k.Seal(sealed[:0], Nonce{}, context, plain) })
			run("open", func() { must.Do(k.Open(plain, Nonce{}, context, sealed)) })
		}
	}
}
