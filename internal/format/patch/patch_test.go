package patch

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

func noise(seed byte, n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

var floats = []Kind{Float8, BFloat16, Float16, Float32}

// trained returns n bytes of normally distributed floats, and the same after each has moved by about that share of
// their spread.
func trained(k Kind, n int, by float64) (base, data []byte) {
	add := func(to []byte, weight float64) []byte {
		w := math.Float32bits(float32(weight / 25))
		sign, size := w>>31, int(w<<1>>1)
		switch k {
		case Float8:
			return append(to, byte(sign<<7)|byte(max(size>>20-110<<3, 0)))
		case Float16:
			return le.AppendUint16(to, uint16(sign<<15)|uint16(max(size>>13-112<<10, 0)))
		default:
			return append(to, le.AppendUint32(nil, w)[4-k.Width():]...)
		}
	}
	for rng := rand.New(rand.NewPCG(1, 1)); len(base) < n; {
		weight := rng.NormFloat64()
		base, data = add(base, weight), add(data, weight+by*rng.NormFloat64())
	}
	return base[:n], data[:n]
}

// mixed is a request for n bytes with every kind, and elements that its segments cut.
func mixed(n int) (r Request) {
	for k := range numKinds {
		r = append(r, Segment{Len: n / int(numKinds), Kind: k, Lead: n % k.Width()})
	}
	return r
}

// testCoders has a coder for each set of kernels. They are reused, so their memory holds old data.
var testCoders = func() (all []*coder) {
	for i := range available {
		all = append(all, idleCoder())
		all[i].kernels = &available[i]
	}
	return all
}()

// roundTrip returns the block, after checking that every set of kernels writes it and reads it.
func roundTrip(t testing.TB, r Request, base, data []byte) []byte {
	t.Helper()
	block := Encode(nil, r, base, data)
	if len(block) > MaxWireLen(len(data)) {
		t.Fatalf("%d bytes take %d", len(data), len(block))
	}
	for _, c := range testCoders {
		if !bytes.Equal(c.encode(nil, r, inPieces(base), data), block) {
			t.Fatalf("%s writes other bytes", c.name)
		}
		apart, inPlace := make([]byte, len(data)), bytes.Clone(base)
		err := errors.Join(c.decode(apart, inPieces(base), block), c.decode(inPlace, inPieces(inPlace), block))
		if err != nil || !bytes.Equal(apart, data) || !bytes.Equal(inPlace, data) {
			t.Fatalf("%s does not give the data back (%v)", c.name, err)
		}
	}
	return block
}

func share(t testing.TB, r Request, base, data []byte) float64 {
	t.Helper()
	return float64(len(roundTrip(t, r, base, data))) / float64(len(data))
}

func TestAPatchIsAsSmallAsTheChange(t *testing.T) {
	const n = 1 << 18
	for k, most := range map[Kind][4]float64{
		Float8: {0.0002, 0.0065, 0.14, 0.85}, BFloat16: {0.0002, 0.025, 0.27, 0.68},
		Float16: {0.0002, 0.08, 0.47, 0.87}, Float32: {0.0004, 0.44, 0.65, 0.84},
	} {
		for i, by := range []float64{0, 1e-4, 1e-2, 1} {
			base, data := trained(k, n, by)
			if by == 1 {
				clear(base)
			}
			if got := share(t, Request{{Len: n, Kind: k}}, base, data); got > most[i] {
				t.Errorf("kind %d takes %.4f after moving by %g, want at most %g", k, got, by, most[i])
			}
		}
	}
	roundTrip(t, mixed(MaxLen), noise(1, MaxLen), noise(2, MaxLen))
}

// inPieces cuts a base into pieces of all sizes, some of them empty.
func inPieces(base []byte) (pieces Pieces) {
	for rng := rand.New(rand.NewPCG(uint64(len(base)), 0)); len(base) > 0; {
		n := min(rng.IntN(1<<rng.IntN(18)), len(base))
		pieces, base = append(pieces, base[:n]), base[n:]
	}
	return pieces
}

func TestASampleFindsTheKindAndTheAlignment(t *testing.T) {
	for _, k := range floats {
		base, data := trained(k, 1<<18, 1e-3)
		for skip := range 4 {
			base, data := base[skip:], data[skip:]
			known := Encode(nil, Request{{Len: len(data), Kind: k, Lead: -skip & (k.Width() - 1)}}, base, data)
			if guessed := Encode(nil, nil, base, data); !bytes.Equal(guessed, known) {
				t.Errorf("kind %d from byte %d takes %d bytes, and %d if it is known", k, skip, len(guessed), len(known))
			}
		}
	}
}

func TestAnySegmentsAndBlocksRoundTrip(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	var bases, datas, blocks []byte
	for range 200 {
		var r Request
		var base, data []byte
		for range rng.IntN(5) {
			k, skip := floats[rng.IntN(4)], rng.IntN(4)
			old, now := trained(k, skip+rng.IntN(1<<rng.IntN(16)), math.Pow(10, -6*rng.Float64()))
			if rng.IntN(4) == 0 {
				k = Kind(rng.IntN(int(numKinds)))
			}
			r = append(r, Segment{Len: len(old) - skip, Kind: k, Lead: -skip & (k.Width() - 1)})
			base, data = append(base, old[skip:]...), append(data, now[skip:]...)
		}
		bases, datas, blocks = append(bases, base...), append(datas, data...), append(blocks, roundTrip(t, r, base, data)...)
	}
	if err := Decode(bases, bases, blocks); err != nil || !bytes.Equal(bases, datas) {
		t.Errorf("the blocks do not decode end to end (%v)", err)
	}
	many := slices.Repeat(mixed(60), maxRuns)
	roundTrip(t, many, noise(1, many.Len()), noise(1, many.Len()))
}

func TestABlockAllocatesNothing(t *testing.T) {
	for _, k := range floats {
		for _, by := range []float64{1e-5, 1e-2} {
			base, data := trained(k, 1<<18, by)
			c, block := testCoders[0], make([]byte, 0, len(data))
			if n := testing.AllocsPerRun(5, func() { must.Do(c.decode(data, Pieces{base}, c.encode(block, nil, Pieces{base}, data))) }); n > 0 {
				t.Errorf("kind %d, moved by %g: %v allocations", k, by, n)
			}
		}
	}
}

func TestASmallSampleForetellsThePatch(t *testing.T) {
	const sample = sampleSlices * sliceLen
	for _, k := range floats {
		for _, by := range []float64{0, 1e-4, 1e-3, 0.01, 0.03, 0.1, 0.3, 1} {
			base, data := trained(k, 1<<17, by)
			share := float64(len(Encode(nil, Request{{Len: len(base), Kind: k}}, base, data))) / float64(len(data))
			for _, told := range []Kind{k, Unknown} {
				estimate := Estimate(slices.Repeat(Request{{Len: sliceLen, Kind: told, Base: "old"}}, sampleSlices), base[:sample], data[:sample])
				// Above 0.65 it only has to be as clear that no patch pays.
				if math.Abs(min(estimate, 0.65)-min(share, 0.65)) > 0.08 {
					t.Errorf("kind %d, told as %d, takes %.2f after moving by %g, and the estimate is %.2f", k, told, share, by, estimate)
				}
			}
		}
	}
}

func BenchmarkCode(b *testing.B) {
	const n = 64 << 20 // more than the caches hold
	for _, c := range []struct {
		name string
		kind Kind
		by   float64
	}{
		{"step", BFloat16, 1.5e-5}, {"tuned5", BFloat16, 8e-5}, {"tuned22", BFloat16, 5.8e-4}, {"dense", BFloat16, 5.6e-3},
		{"unrelated", BFloat16, 10}, {"fp16", Float16, 8e-5}, {"fp8", Float8, 5.8e-4}, {"fp32", Float32, 8e-5},
	} {
		b.Run(c.name, func(b *testing.B) {
			base, data := trained(c.kind, n, c.by)
			benchmarkCode(b, c.kind, base, data)
		})
	}
}

// cpuTime is in nanoseconds.
func cpuTime() int64 {
	var now unix.Timespec
	must.Do(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
	return now.Nano()
}

func benchmarkCode(b *testing.B, k Kind, base, data []byte) {
	var blocks []byte
	out := make([]byte, len(data))
	for _, c := range testCoders {
		for i, pass := range []func(){func() {
			blocks = blocks[:0]
			for at := 0; at < len(data); at += BlockLen {
				end := min(at+BlockLen, len(data))
				blocks = c.encode(blocks, Request{{Len: end - at, Kind: k}}, Pieces{base[at:end]}, data[at:end])
			}
		}, func() { must.Do(c.decode(out, Pieces{base}, blocks)) }} {
			pass()
			b.Run(fmt.Sprint(c.name, "/", []string{"encode", "decode"}[i]), func(b *testing.B) {
				start := cpuTime()
				for b.Loop() {
					pass()
				}
				b.ReportMetric(float64(cpuTime()-start)/float64(b.N*len(data)), "CPU-s/GB")
				b.ReportMetric(float64(len(blocks))/float64(len(data)), "share")
			})
		}
	}
}
