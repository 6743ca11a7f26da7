package patch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"

	"granary/internal/format/safetensors"
	"granary/internal/must"
)

func FuzzRequest(f *testing.F) {
	f.Add("bases=a,b&segments=0-10-3-1-2-7,10-5-1-0-0-0")
	f.Add("segments=0-0-3-9-1-0")
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		r, err := ParseRequest(query)
		if err != nil {
			return
		}
		if !r.FitsPiece() || slices.ContainsFunc(r, func(s Segment) bool { return s.Offset < 0 || s.End() <= s.Offset || s.BaseOffset < 0 }) {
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
	matcher := NewMatcher([]File{{ID: "old", Tensors: must.Get(tensorsOf(old))}})
	from, to := int64(len(old)-100), int64(len(next)-100)
	got := matcher.Plans(File{Size: int64(len(next)), Tensors: must.Get(tensorsOf(next))})[0].Within(to+3, to+50)
	want := Request{{to + 3, 27, BFloat16, 1, "old", from + 23}, {to + 30, 10, BFloat16, 0, "", 0}, {to + 40, 10, Float32, 0, "", 0}}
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
		for _, s := range NewMatcher(nil).byTensor(File{Size: int64(len(file)), Tensors: tensors}, nil) {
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

// choose matches a file with bases, which are given as paths and contents in turn. It returns the bases of the chosen
// plan, and the share that its patch takes.
func choose(t *testing.T, name string, content []byte, bases ...string) ([]string, float64) {
	t.Helper()
	describe := func(name string, content []byte) File {
		tensors, _ := tensorsOf(content)
		return File{name, name, int64(len(content)), tensors}
	}
	var files []File
	contents := map[string]string{}
	for pair := range slices.Chunk(bases, 2) {
		files, contents[pair[0]] = append(files, describe(pair[0], []byte(pair[1]))), pair[1]
	}
	read := func(r Request, base, data []byte) error {
		for _, s := range r {
			copy(base[:s.Len], contents[s.Base][s.BaseOffset:])
			copy(data[:s.Len], content[s.Offset:])
			base, data = base[s.Len:], data[s.Len:]
		}
		return nil
	}
	r := Request(must.Get(Choose(NewMatcher(files).Plans(describe(name, content)), read)))
	if r == nil {
		return nil, 1
	}
	base, data := make([]byte, r.Len()), make([]byte, r.Len())
	must.Do(read(r, base, data))
	if !bytes.Equal(data, content) {
		t.Fatal("the plan does not cover the file")
	}
	return r.Bases(), share(t, r, base, data)
}

func TestEachFileFindsItsEarlierVersion(t *testing.T) {
	const n = 300_000
	old, now := trained(BFloat16, n, 1e-4)
	other, _ := trained(BFloat16, n+2, 0)
	other = other[2:]
	header := fileOf("{" + entry("w", "BF16", n/2, 0, n) + "}")
	safe := func(weights []byte) string { return string(header[:len(header)-100]) + string(weights) }
	for _, c := range []struct {
		name, content string
		bases         []string // the last is the right one
	}{
		{"step-10/model.safetensors", safe(now), []string{"step-9/moments.safetensors", safe(other), "step-9/model.safetensors", safe(old)}},
		{"step-10/__4_0.distcp", string(now), []string{"step-9/__0_0.distcp", string(other), "step-9/__1_0.distcp", string(other),
			"step-9/__2_0.distcp", string(other), "step-9/__3_0.distcp", string(other), "step-9/__4_0.distcp", string(old)}},
		{"model-10.gguf", "a longer header" + string(now), []string{"model-9.gguf", "a header" + string(old)}},
		{"log-10.pt", string(noise(1, 130)) + string(now) + "a longer end", []string{"log-9.pt", "12" + string(old) + "an end"}},
		{"model-10.pt", "1" + string(now) + "a longer end", []string{"model-9.pt", "1" + string(old) + "an end"}},
	} {
		want := c.bases[len(c.bases)-2]
		if got, share := choose(t, c.name, []byte(c.content), c.bases...); !slices.Equal(got, []string{want}) || share > 0.03 {
			t.Errorf("%s takes %.3f against %v, and should lean on %s", c.name, share, got, want)
		}
		if got, _ := choose(t, c.name, []byte(c.content), c.bases[:len(c.bases)-2]...); got != nil {
			t.Errorf("%s leans on %v, which is unrelated", c.name, got)
		}
	}
	// After resharding, another model may have the likest path.
	if got, _ := choose(t, "1-of-3.safetensors", []byte(safe(now)), "1-of-2.safetensors", safe(old), "x/1-of-3.safetensors", safe(other)); len(got) != 1 {
		t.Errorf("a resharded file leans on %v", got)
	}
}

func TestThroughFollowsEachByte(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	draw := func(bases ...string) (p Plan) {
		for at := int64(0); at < 200; at = p[len(p)-1].End() + rng.Int64N(2) {
			p = p.Append(Segment{Offset: at, Len: 1 + rng.IntN(30), Kind: Float32, Lead: rng.IntN(4), Base: bases[rng.IntN(2)], BaseOffset: rng.Int64N(200)})
		}
		return p
	}
	for range 100 {
		outer, inner := draw("patched", "plain"), draw("a", "b")
		through := outer.Through(map[string]Plan{"patched": inner})
		for i := range int64(250) {
			want := outer.Within(i, i+1)[0]
			if want.Base == "patched" {
				in := inner.Within(want.BaseOffset, want.BaseOffset+1)[0]
				want.Base, want.BaseOffset = in.Base, in.BaseOffset
			}
			if got := through.Within(i, i+1)[0]; got != want || !through.Valid() {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	}
}
