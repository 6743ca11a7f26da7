package patch

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// Weights crowd into a few classes. These tiles have every class, and runs of one that fill a vector, where a narrow count overflows.
func TestEveryKernelGivesEachElementTheNextCodeOfItsClass(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	for round := range 200 {
		n, shift := min(group*rng.IntN(80), tileLen), kinds[[]Kind{BFloat16, Float16}[round%2]].classAt
		base, codes, classes := noise(byte(round), 2*n), noise(byte(round+1), n), make([]byte, n)
		var sorted streams
		for i, class, runLen := 0, rng.IntN(numClasses), 1<<rng.IntN(14); i < n; i++ {
			if rng.IntN(runLen) == 0 {
				class = rng.IntN(numClasses)
			}
			le.PutUint16(base[2*i:], le.Uint16(base[2*i:])&^((numClasses-1)<<shift)|uint16(class)<<shift)
			classes[i], sorted[class] = byte(class), append(sorted[class], codes[i])
		}
		moved := make([]byte, 2*n)
		add16(codes, base, moved)
		var unread streams
		for k := range unread {
			unread[k] = append(fenced(t, make([]byte, len(sorted[k])+group))[:0], sorted[k]...)[:0]
		}
		check := func(kernel string, run func(s *streams, codes []byte)) {
			s, got := unread, fenced(t, make([]byte, n))
			run(&s, got)
			for k := range s {
				if !bytes.Equal(got, codes) || len(s[k]) != len(sorted[k]) {
					t.Fatalf("round %d: %s takes the wrong codes", round, kernel)
				}
			}
		}
		for _, set := range available {
			check(set.name+" gather", func(s *streams, codes []byte) { set.gather(s, fenced(t, classes), codes) })
			if set.apply16 == nil || n == 0 {
				continue
			}
			data := fenced(t, base)
			check(set.name+" apply16", func(s *streams, codes []byte) { set.apply16(s, codes, data, data, shift) })
			for i, code := range codes {
				if code != far && le.Uint16(data[2*i:]) != le.Uint16(moved[2*i:]) {
					t.Fatalf("round %d: %s moves element %d wrongly", round, set.name, i)
				}
			}
		}
	}
}
