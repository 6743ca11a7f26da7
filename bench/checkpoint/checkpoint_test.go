package checkpoint

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"maps"
	"math/rand/v2"
	"testing"
)

func content(t *testing.T, f *File) []byte {
	t.Helper()
	b, err := io.ReadAll(f.Reader())
	if err != nil || int64(len(b)) != f.Size() {
		t.Fatalf("%s: read %d of %d bytes: %v", f.Name, len(b), f.Size(), err)
	}
	return b
}

// weights parses every file as safetensors and returns the tensors by name.
func weights(t *testing.T, c *Checkpoint) map[string][]byte {
	t.Helper()
	all := map[string][]byte{}
	for _, f := range c.Files {
		b := content(t, f)
		n := binary.LittleEndian.Uint64(b)
		var header map[string]struct {
			Offsets [2]int `json:"data_offsets"`
		}
		if err := json.Unmarshal(b[8:8+n], &header); err != nil {
			t.Fatal(err)
		}
		for name, h := range header {
			all[name] = b[8+n:][h.Offsets[0]:h.Offsets[1]]
		}
	}
	return all
}

func TestChangedCountsTheBytesThatDiffer(t *testing.T) {
	first := New(1, 12<<20, 3)
	before := weights(t, first)
	for change, share := range map[Change][2]float64{Tensors: {0.02, 0.09}, Rows: {1e-4, 0.01}, Layout: {0, 0}, Everything: {0.99, 1}} {
		next := first.Next(change)
		after := weights(t, next)
		if len(after) != len(before) {
			t.Fatalf("%s: %d tensors became %d", change, len(before), len(after))
		}
		var differ int64
		for name, b := range after {
			for i := 0; i < len(b); i += 8 {
				if !bytes.Equal(b[i:i+8], before[name][i:i+8]) {
					differ += 8
				}
			}
		}
		if got := float64(differ) / float64(next.Size()); differ != next.Changed || got < share[0] || got > share[1] {
			t.Errorf("%s: %d bytes differ (%.4f), Changed is %d", change, differ, got, next.Changed)
		}
	}
}

func TestAnyRangeMatchesTheStream(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 0))
	for _, c := range []struct {
		size  int64
		dtype Dtype
	}{{1, BF16}, {100, BF16}, {5000, BF16}, {3 << 20, BF16}, {5000, FP8}, {5000, FP32}} {
		f := New(2, c.size, 2).In(c.dtype).Next(Trained).Next(Tensors).Next(Rows).Next(Layout).Files[1]
		whole := content(t, New(2, c.size, 2).In(c.dtype).Next(Trained).Next(Tensors).Next(Rows).Next(Layout).Files[1])
		for range 200 {
			at := rng.IntN(len(whole))
			p := make([]byte, rng.IntN(min(len(whole)-at, 50_000)+1))
			if _, err := f.ReadAt(p, int64(at)); err != nil || !bytes.Equal(p, whole[at:at+len(p)]) {
				t.Fatalf("size %d: %d bytes at %d differ: %v", c.size, len(p), at, err)
			}
		}
	}
}

func TestEveryNumberedFileDiffersAndNoWeightMore(t *testing.T) {
	plain, numbered := New(4, 8<<20, 16), New(4, 8<<20, 16).Numbered()
	for _, change := range []Change{Tensors, Rows} {
		next := numbered.Next(change)
		for i, f := range next.Files {
			if bytes.Equal(f.header, numbered.Files[i].header) || f == numbered.Files[i] {
				t.Fatalf("%s left the header of %s", change, f.Name)
			}
		}
		plain, numbered = plain.Next(change), next
		if !maps.EqualFunc(weights(t, plain), weights(t, numbered), bytes.Equal) {
			t.Fatalf("after %s the weights differ", change)
		}
	}
}

func TestRepeatingFilesShareWeightsButNotChanges(t *testing.T) {
	first := NewRepeating(5, 24<<20, 12, 3)
	body := func(f *File) string { return string(content(t, f)[len(f.header):]) }
	bodies, files := map[string]bool{}, map[string]bool{}
	for _, f := range first.Files {
		bodies[body(f)], files[f.SHA256()] = true, true
	}
	if len(bodies) != 3 || len(files) != 12 {
		t.Fatalf("%d different bodies in %d different files", len(bodies), len(files))
	}
	next, seen, fresh := first.Next(Tensors), map[string]bool{}, int64(0)
	for _, b := range weights(t, first) {
		seen[string(b)] = true
	}
	for _, b := range weights(t, next) {
		if !seen[string(b)] {
			fresh += int64(len(b))
		}
		seen[string(b)] = true
	}
	if fresh != next.Changed {
		t.Fatalf("%d bytes are new, and Changed is %d", fresh, next.Changed)
	}
}

func BenchmarkRead(b *testing.B) {
	f := New(3, 256<<20, 1).Files[0]
	b.SetBytes(f.Size())
	for b.Loop() {
		_, _ = io.Copy(io.Discard, f.Reader())
	}
}
