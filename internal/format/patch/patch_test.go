package patch

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"

	"granary/internal/format/safetensors"
	"granary/internal/must"
)

func noise(seed byte, n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

// nudged moves one in four 16-bit words by one.
func nudged(base []byte) []byte {
	data := bytes.Clone(base)
	for i := 0; i+1 < len(data); i += 8 {
		le.PutUint16(data[i:], le.Uint16(data[i:])+1)
	}
	return data
}

// mixed is a request for n bytes with every width, and floats that its segments cut.
func mixed(n int) Request {
	return Request{{Len: n / 4, Width: 4, Lead: 3}, {Len: n / 4, Width: 1}, {Len: n - n/4*2, Width: 2, Lead: n % 2}}
}

func roundTrip(t *testing.T, r Request, base, data []byte) []byte {
	t.Helper()
	wire, got := Encode(r, base, data), make([]byte, len(data))
	if err := Decode(r, base, got, wire); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("the patch does not give the data back (%v)", err)
	}
	if len(wire) > MaxWireLen(len(data)) || !bytes.Equal(wire, Encode(r, base, data)) {
		t.Fatalf("the patch of %d bytes is too long, or not the same each time", len(wire))
	}
	return wire
}

func TestAPatchIsAsSmallAsTheChange(t *testing.T) {
	const n = 1 << 20
	base := noise(1, n)
	for name, c := range map[string]struct {
		data []byte
		most int
	}{"same": {base, 2000}, "nudged": {nudged(base), n / 12}, "unrelated": {noise(2, n), n * 11 / 10}} {
		if wire := roundTrip(t, Request{{Len: n, Width: 2}}, base, c.data); len(wire) > c.most {
			t.Errorf("%s takes %d bytes, want at most %d", name, len(wire), c.most)
		}
		roundTrip(t, mixed(n), base, c.data)
	}
}

func TestAnAlteredBaseIsNoticed(t *testing.T) {
	base, r := noise(1, 1000), mixed(1000)
	wire := Encode(r, base, nudged(base))
	base[500] ^= 1
	if err := Decode(r, base, make([]byte, 1000), wire); !errors.Is(err, ErrOtherBase) {
		t.Errorf("got %v", err)
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(noise(1, 999), nudged(noise(1, 999)))
	f.Add(make([]byte, 500), bytes.Repeat([]byte{0, 0x80, 0xff, 0xff, 1}, 100))
	f.Fuzz(func(t *testing.T, base, data []byte) {
		n := min(len(base), len(data))
		roundTrip(t, mixed(n), base[:n], data[:n])
	})
}

func FuzzDecode(f *testing.F) {
	base := bytes.Repeat(noise(1, 8), 250)
	r, data := mixed(len(base)), nudged(base)
	good := Encode(r, base, data)
	f.Add(good[sumLen:])
	f.Add(Encode(r, base, noise(2, len(base)))[sumLen:])
	f.Fuzz(func(t *testing.T, streams []byte) {
		got := make([]byte, len(base))
		if err := Decode(r, base, got, slices.Concat(good[:sumLen], streams)); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatal(err)
		}
		if err := Decode(r, base, got, good); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("a bad patch spoiled the next (%v)", err)
		}
	})
}

func FuzzRequest(f *testing.F) {
	f.Add("bases=a,b&segments=0-10-2-1-2-7,10-5-1-0-0-0")
	f.Add("segments=0-0-3-9-1-0")
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		r, err := ParseRequest(query)
		if err != nil {
			return
		}
		if !r.Fits() || slices.ContainsFunc(r, func(s Segment) bool { return s.Offset < 0 || s.End() <= s.Offset || s.BaseOffset < 0 }) {
			t.Fatalf("%v was accepted", r)
		}
		if r.Len() < 1<<12 {
			roundTrip(t, r, noise(1, r.Len()), noise(2, r.Len()))
		}
	})
}

func fileOf(header string) []byte {
	return slices.Concat(le.AppendUint64(nil, uint64(len(header))), []byte(header), make([]byte, 100))
}

func tensorsOf(file []byte) ([]safetensors.Tensor, error) {
	return safetensors.ReadTensors(bytes.NewReader(file), int64(len(file)))
}

func entry(name, dtype string, elements, from, to int) string {
	return fmt.Sprintf(`%q:{"dtype":%q,"shape":[%d],"data_offsets":[%d,%d]}`, name, dtype, elements, from, to)
}

func TestTensorsMatchByNameDtypeAndShape(t *testing.T) {
	old := fileOf("{" + entry("c", "F16", 5, 0, 10) + "," + entry("d", "F32", 2, 10, 18) + "," + entry("a", "BF16", 10, 20, 40) + "," + entry("b", "BF16", 5, 40, 50) + "}")
	next := fileOf(`{"__metadata__":{"shape":"x"},` + entry("a", "BF16", 10, 0, 20) + "," + entry("b", "BF16", 5, 20, 30) + "," + entry("c", "BF16", 5, 30, 40) + "," + entry("d", "F32", 15, 40, 100) + "}")
	bases := map[safetensors.Identity]BaseTensor{}
	for _, tensor := range must.Get(tensorsOf(old)) {
		bases[tensor.Identity] = BaseTensor{"old", tensor}
	}
	from, to := int64(len(old)-100), int64(len(next)-100)
	got := NewPlan(must.Get(tensorsOf(next)), int64(len(next)), bases).Within(to+3, to+50)
	want := Request{{to + 3, 27, 2, 1, "old", from + 23}, {to + 30, 10, 2, 0, "", 0}, {to + 40, 10, 4, 0, "", 0}}
	if parsed, err := ParseRequest(must.Get(url.ParseQuery(got.Query()))); !slices.Equal(got, want) || !slices.Equal(parsed, want) {
		t.Errorf("got %v, parsed as %v (%v), want %v", got, parsed, err, want)
	}
}

func FuzzHeader(f *testing.F) {
	f.Add("{" + entry("a", "BF16", 10, 0, 20) + "," + entry("b", "F32", 5, 21, 41) + "}")
	f.Add("{" + entry("a", "BF16", 10, 0, 20) + "," + entry("b", "I8", 5, 10, 101) + "}")
	f.Fuzz(func(t *testing.T, header string) {
		_, _ = tensorsOf([]byte(header))
		file := fileOf(header)
		tensors, err := tensorsOf(file)
		if err != nil {
			return
		}
		var at int64
		for _, s := range NewPlan(tensors, int64(len(file)), nil) {
			if s.Offset != at || s.Len <= 0 {
				t.Fatalf("the plan has %v at %d", s, at)
			}
			at = s.End()
		}
		if at != int64(len(file)) {
			t.Fatalf("the plan covers %d of %d bytes", at, len(file))
		}
	})
}

// moved returns n bytes of normally distributed floats, and the same after each has moved by about that share of their spread.
func moved(n, width int, by float64) (base, data []byte) {
	add := func(to []byte, weight float64) []byte {
		return append(to, le.AppendUint32(nil, math.Float32bits(float32(weight/25)))[4-width:]...)
	}
	for rng := rand.New(rand.NewPCG(1, 1)); len(base) < n; {
		weight := rng.NormFloat64()
		base, data = add(base, weight), add(data, weight+by*rng.NormFloat64())
	}
	return base, data
}

func TestASmallSampleForetellsThePatch(t *testing.T) {
	const sample = 512
	for _, width := range []int{2, 4} {
		for _, by := range []float64{0, 1e-4, 1e-3, 0.01, 0.03, 0.1, 0.3, 1} {
			base, data := moved(1<<20, width, by)
			share := float64(len(Encode(Request{{Len: len(base), Width: width}}, base, data))) / float64(len(data))
			estimate := Estimate(Request{{Len: sample, Width: width}}, base[:sample], data[:sample])
			// Above 0.6 it only has to be as clear that no patch pays.
			if math.Abs(min(estimate, 0.6)-min(share, 0.6)) > 0.07 {
				t.Errorf("floats of %d bytes that moved by %g take %.2f, and the estimate is %.2f", width, by, share, estimate)
			}
		}
	}
}

func BenchmarkCode(b *testing.B) {
	base, data := moved(4<<20, 2, 0.01)
	r := Request{{Len: len(base), Width: 2}}
	wire := Encode(r, base, data)
	b.Run("encode", func(b *testing.B) {
		for b.SetBytes(int64(len(data))); b.Loop(); {
			Encode(r, base, data)
		}
		b.ReportMetric(float64(len(wire))/float64(len(data)), "share")
	})
	b.Run("decode", func(b *testing.B) {
		for b.SetBytes(int64(len(data))); b.Loop(); {
			must.Do(Decode(r, base, data, wire))
		}
	})
}
