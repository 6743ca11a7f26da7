package patch

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

// fenced returns a copy of b that ends where a page begins that cannot be touched. Go does not check the bounds of
// assembly, so this makes the processor do it.
func fenced(t testing.TB, b []byte) []byte {
	page := os.Getpagesize()
	end := (len(b)/page + 1) * page
	memory := must.Get(unix.Mmap(-1, 0, end+page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	must.Do(unix.Mprotect(memory[end:], unix.PROT_NONE))
	t.Cleanup(func() { must.Do(unix.Munmap(memory)) })
	return append(memory[end-len(b):end-len(b):end], b...)
}

// fencedCoder returns a coder whose buffers are fenced, full of junk, and no longer than it asks for.
func fencedCoder(t testing.TB, set int) *coder {
	return &coder{sieve: sieve{kernels: &available[set], allocate: func(n int) []byte { return fenced(t, noise(byte(set), n)) }}}
}

// everyKind returns a base and data for mixed(n).
func everyKind(n int, by float64) (base, data []byte) {
	for _, s := range mixed(n) {
		skip := -s.Lead & (s.Kind.Width() - 1)
		old, now := trained(max(s.Kind, Float8), skip+s.Len, by)
		base, data = append(base, old[skip:]...), append(data, now[skip:]...)
	}
	return append(base, noise(1, n-len(base))...), append(data, noise(2, n-len(data))...)
}

func FuzzRoundTrip(f *testing.F) {
	for _, by := range []float64{1e-4, 1e-2, 10} {
		base, data := everyKind(4999, by)
		f.Add(base, data)
	}
	f.Add(make([]byte, 500), bytes.Repeat([]byte{0, 0x80, 0xff, 0xff, 1}, 100))
	f.Fuzz(func(t *testing.T, base, data []byte) {
		n := min(len(base), len(data))
		base, data = fenced(t, base[:n]), fenced(t, data[:n])
		block := roundTrip(t, mixed(n), base, data)
		for set := range available {
			if !bytes.Equal(fencedCoder(t, set).encode(nil, mixed(n), Pieces{base}, data), block) {
				t.Fatal("the block depends on what was in memory")
			}
		}
	})
}

// FuzzDecode checks that every set of kernels stays in bounds and gives the same answer, whatever its memory held.
func FuzzDecode(f *testing.F) {
	const n = 30_001
	base, _ := everyKind(n, 0)
	for _, by := range []float64{1e-6, 1e-4, 1e-2, 10} {
		_, data := everyKind(n, by)
		f.Add(Encode(nil, mixed(n), base, data))
		copy(data[n*2/3:], base[n*2/3:]) // This leaves a short block, in which a mutation is likely to hit a header.
		f.Add(Encode(nil, mixed(n), base, data))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		var first []byte
		for set := range available {
			got := fenced(t, noise(byte(set), n))
			if err := fencedCoder(t, set).decode(got, Pieces{fenced(t, base)}, fenced(t, block)); errors.Is(err, ErrMalformed) {
				got = nil
			} else if err != nil {
				t.Fatal(err)
			}
			if set == 0 {
				first = got
			} else if !bytes.Equal(got, first) {
				t.Fatalf("%s and %s disagree", available[0].name, available[set].name)
			}
		}
	})
}

func TestStreamsWhoseLengthsDoNotFitTheBaseAreRefused(t *testing.T) {
	const n = 16 * tileLen
	for _, k := range floats {
		base, data := trained(k, n, 1e-3)
		block := Encode(nil, Request{{Len: n, Kind: k}}, base, data)
		for class := range byte(numClasses) {
			other := bytes.Repeat([]byte{class << (kinds[k].classAt % 8)}, n) // All of its codes would come from one stream.
			for set := range available {
				if err := fencedCoder(t, set).decode(fenced(t, data), Pieces{fenced(t, other)}, block); !errors.Is(err, ErrMalformed) {
					t.Errorf("%s, kind %d, class %d: %v", available[set].name, k, class, err)
				}
			}
		}
	}
}
