package likeness_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/format/bundle"
	"granary/internal/format/likeness"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// disk has files in memory, and counts what is asked of it. It is also a likeness.Hub.
type disk struct {
	files           map[string][]byte
	bases           []likeness.File
	isHub           bool
	noMemory        error
	calls, bytes    atomic.Int64
	reserved, terms atomic.Int64
}

func (d *disk) add(path string, content []byte) *disk {
	if d.files == nil {
		d.files = map[string][]byte{}
	}
	d.files[path], d.bases = content, append(d.bases, likeness.File{ID: path, Path: path, Size: int64(len(content))})
	return d
}

func (d *disk) read(_ context.Context, r patch.Request, into []byte) error {
	d.calls.Add(1)
	d.bytes.Add(int64(r.Len()))
	return pushed.BaseReader(func(base string, into []byte, at int64) error {
		copy(into, d.files[base][at:at+int64(len(into)):len(d.files[base])])
		return nil
	}).Fill(into, r)
}

func (d *disk) EachTerm(_ context.Context, id string, visit func(bundle.Table, int, int)) error {
	for part := range slices.Chunk(d.files[id], xet.MaxBundleDecoded) {
		table := bundleOf(xet.Uncompressed, part).Table
		visit(table, 0, table.Chunks())
		d.terms.Add(1)
	}
	return nil
}

func (d *disk) Reserve(_ context.Context, size int64) (func(), error) {
	d.reserved.Add(size)
	return func() {}, d.noMemory
}

func (d *disk) plan(t *testing.T, path string, content []byte) (likeness.Result, error) {
	t.Helper()
	m := &likeness.Matcher{Bases: d.bases, Read: d.read}
	if d.isHub {
		m.Hub = d
	}
	d.files["new"] = content
	r, err := m.Plan(t.Context(), likeness.File{ID: "new", Path: path, Size: int64(len(content))})
	if r.Plan != nil && (!r.Plan.Valid() || patch.Request(r.Plan).Len() != len(content)) {
		t.Fatalf("%v is no plan of %d bytes", r.Plan, len(content))
	}
	return r, err
}

// coded returns the length of a file's patch.
func (d *disk) coded(plan patch.Plan, content []byte) (n int) {
	for at := 0; at < len(content); at += patch.BlockLen {
		r := plan.Within(int64(at), int64(min(at+patch.BlockLen, len(content))))
		base := make([]byte, r.Len())
		must.Do(d.read(context.Background(), r, base))
		n += len(patch.Encode(nil, r, base, content[at:at+r.Len()]))
	}
	return n
}

// versions returns two versions of some weights, without a header.
func versions(dtype checkpoint.Dtype, change checkpoint.Change, seed uint64, n int) (old, next []byte) {
	c := checkpoint.New(seed, int64(n+n/8), 1).In(dtype)
	old, next = bytesOf(c), bytesOf(c.Next(change))
	return old[len(old)-n:], next[len(next)-n:]
}

// shuffled cuts both versions into large and small tensors, and gives the new ones another order and headers of their own.
func shuffled(rng *rand.Rand, next []byte, large int) []byte {
	var tensors [][]byte
	for len(next) > 0 {
		n := min([]int{large, large, 4 * large, large / 32}[rng.IntN(4)], len(next))
		tensors, next = append(tensors, slices.Concat(fmt.Append(nil, rng.Uint64()), next[:n])), next[n:]
	}
	rng.Shuffle(len(tensors), func(i, j int) { tensors[i], tensors[j] = tensors[j], tensors[i] })
	return slices.Concat(tensors...)
}

func TestShuffledTensorsCostLittleMoreThanAPlainStep(t *testing.T) {
	for i, c := range []struct {
		dtype  checkpoint.Dtype
		change checkpoint.Change
		isHub  bool
	}{{checkpoint.BF16, checkpoint.Step, false}, {checkpoint.BF16, checkpoint.Step, true}, {checkpoint.BF16, checkpoint.Dense, false},
		{checkpoint.FP8, checkpoint.Dense, false}, {checkpoint.FP32, checkpoint.Trained, false}} {
		old, next := versions(c.dtype, c.change, uint64(i), 8<<20)
		d := (&disk{isHub: c.isHub}).add("a", old[:3<<20]).add("b", old[3<<20:])
		content := shuffled(rand.New(rand.NewPCG(1, uint64(i))), next, 128<<10)
		plain := d.coded(patch.Plan{{Len: 3 << 20, Base: "a"}, {Offset: 3 << 20, Len: 5 << 20, Base: "b"}}, next)
		if got := d.coded(must.Get(d.plan(t, "c", content)).Plan, content); 10*got > 13*plain {
			t.Errorf("%v: the patch has %d bytes, and %d with the old layout", c, got, plain)
		}
	}
}

func TestTheUsualStepTakesOneSampleOfEachSide(t *testing.T) {
	old, next := versions(checkpoint.BF16, checkpoint.Step, 1, 1<<20)
	other, _ := versions(checkpoint.BF16, checkpoint.Step, 2, 1<<20)
	d := &disk{}
	for rank := range 4 {
		d.add(fmt.Sprintf("step-9/__%d_0.distcp", rank), other)
	}
	d.add("step-9/__4_0.distcp", old).add("step-8/__4_0.distcp", old)
	got := must.Get(d.plan(t, "step-10/__4_0.distcp", next)).Plan
	if !slices.Equal(got, patch.Plan{{Len: 1 << 20, Base: "step-9/__4_0.distcp"}}) || d.calls.Load() != 2 || d.bytes.Load() > 8<<10 {
		t.Errorf("got %v from %d reads of %d bytes", got, d.calls.Load(), d.bytes.Load())
	}
}

func TestEachFileFindsItsEarlierVersion(t *testing.T) {
	old, next := versions(checkpoint.BF16, checkpoint.Step, 1, 300_000)
	other, _ := versions(checkpoint.BF16, checkpoint.Step, 2, 300_000)
	for _, c := range []struct{ oldStart, newStart, oldEnd, newEnd int }{{0, 0, 0, 0}, {8, 15, 0, 0}, {2, 130, 6, 12}, {1, 1, 6, 12}, {70_001, 3, 0, 9}} {
		around := func(start int, weights []byte, end int) []byte {
			return slices.Concat(bytes.Repeat([]byte("h"), start), weights, bytes.Repeat([]byte("e"), end))
		}
		content := around(c.newStart, next, c.newEnd)
		d := (&disk{}).add("model", around(c.newStart, other, c.newEnd))
		if got := must.Get(d.plan(t, "model", content)); got.Plan != nil || got.IsCompressed {
			t.Errorf("%v: got %+v for unrelated weights", c, got)
		}
		d.add("any other name", around(c.oldStart, old, c.oldEnd))
		got := must.Get(d.plan(t, "model", content)).Plan
		if n := d.coded(got, content); !slices.Equal(patch.Request(got).Bases(), []string{"any other name"}) || n > len(content)*3/100 {
			t.Errorf("%v: %v takes %d bytes", c, got, n)
		}
	}
}

func TestWeightsBetweenMomentsKeepTheirOffsetsAfterAShortSearch(t *testing.T) {
	old, next := versions(checkpoint.FP32, checkpoint.Trained, 1, 12<<20)
	noise, _ := versions(checkpoint.FP32, checkpoint.Trained, 2, 12<<20)
	for at := 0; at < len(next); at += 3 << 16 {
		copy(next[at:at+2<<16], noise[at:])
	}
	d := (&disk{}).add("state", old)
	if got := must.Get(d.plan(t, "state", next)).Plan; !slices.Equal(got, patch.Plan{{Len: len(next), Base: "state"}}) || d.calls.Load() > 200 {
		t.Errorf("got %v from %d reads", got, d.calls.Load())
	}
}

func TestCompressedWeightsAreToldFromQuantisedOnes(t *testing.T) {
	old, next := versions(checkpoint.BF16, checkpoint.Step, 1, 1<<20)
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must.Get(w.Write(next))
	must.Do(w.Close())
	d := (&disk{}).add("old", old)
	if got := must.Get(d.plan(t, "new", packed.Bytes())); !got.IsCompressed || got.Plan != nil || d.calls.Load() != 1 {
		t.Errorf("got %+v from %d reads", got, d.calls.Load())
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range next {
		next[i] = byte(int8(max(min(55*rng.NormFloat64(), 127), -127))) // as in GGUF's Q8_0
	}
	if must.Get(d.plan(t, "new", next)).IsCompressed {
		t.Error("8-bit weights pass for compressed")
	}
}

func TestTheHubSearchesLargeFilesByTheirTables(t *testing.T) {
	const n = 72 << 20
	old, next := versions(checkpoint.BF16, checkpoint.Step, 1, n)
	d := (&disk{isHub: true}).add("a", old[:40<<20]).add("b", old[40<<20:])
	content := slices.Concat(next[50<<20:60<<20], []byte("odd"), next[5<<20:20<<20])
	want := patch.Plan{{Len: 10 << 20, Base: "b", BaseOffset: 10 << 20}, {Offset: 10<<20 + 3, Len: 15 << 20, Base: "a", BaseOffset: 5 << 20}}
	got := must.Get(d.plan(t, "c", content)).Plan
	if misplaced(got, want) > 256 || d.terms.Load() != 2 || d.calls.Load() > 150 || d.reserved.Load() == 0 {
		t.Errorf("got %v from %d tables and %d reads, in %d bytes of memory", got, d.terms.Load(), d.calls.Load(), d.reserved.Load())
	}
	d.noMemory = errors.New("no memory")
	if r, err := d.plan(t, "c", content); !errors.Is(err, d.noMemory) || r.Plan != nil || d.terms.Load() != 2 {
		t.Errorf("with no memory: %v (%v), and %d tables", r.Plan, err, d.terms.Load())
	}
}

// asSafetensors lays out the tensors with these numbers, which are equal cuts of some weights.
func asSafetensors(weights []byte, numbers []int) []byte {
	each, header := len(weights)/len(numbers), map[string]any{}
	var data []byte
	for _, i := range numbers {
		header[fmt.Sprint("w", i)] = map[string]any{"dtype": "U8", "shape": []int{each}, "data_offsets": []int{len(data), len(data) + each}}
		data = append(data, weights[i*each:][:each]...)
	}
	text := must.Get(json.Marshal(header))
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text, data)
}

func TestTheHubFindsHundredsOfMovedTensorsInAFewReads(t *testing.T) {
	const tensors, each = 300, 256 << 10
	old, next := versions(checkpoint.BF16, checkpoint.Step, 1, tensors*each)
	rng := rand.New(rand.NewPCG(1, 1))
	d := (&disk{isHub: true}).add("old", asSafetensors(old, rng.Perm(tensors)))
	content := asSafetensors(next, rng.Perm(tensors))
	plan, reads := must.Get(d.plan(t, "new", content)).Plan, d.calls.Load()
	if n := d.coded(plan, content); n > len(content)*3/100 || reads > 40 {
		t.Errorf("the patch of %d bytes has %d, after %d reads", len(content), n, reads)
	}
}

func TestTheHubDoesNotTrustNamesThatOtherTensorsNowHave(t *testing.T) {
	const n = 2 << 20
	old, next := versions(checkpoint.BF16, checkpoint.Step, 1, n)
	d := (&disk{isHub: true}).add("old", asSafetensors(old, []int{0, 1}))
	content := asSafetensors(slices.Concat(next[n/2:], next[:n/2]), []int{0, 1})
	if got := d.coded(must.Get(d.plan(t, "new", content)).Plan, content); got > n*3/100 {
		t.Errorf("the patch has %d bytes", got)
	}
}

// recording is like a sound: each sample is near the last, so many stretches look like those of any other recording.
func recording(rng *rand.Rand) (data []byte) {
	for level := 0.0; len(data) < 80_000; level = math.Mod(level+200*rng.NormFloat64(), 4000) {
		data = binary.LittleEndian.AppendUint16(data, uint16(int16(level)))
	}
	return data
}

func TestFewOfADatasetsSmallFilesAreSearched(t *testing.T) {
	const files = 400
	rng, d := rand.New(rand.NewPCG(1, 1)), &disk{}
	old, next := versions(checkpoint.BF16, checkpoint.Step, 1, 200_000)
	for i := range files {
		d.add(fmt.Sprint(i, ".wav"), recording(rng))
	}
	m := &likeness.Matcher{Bases: d.add("weights", old).bases, Read: d.read}
	hasPlan := func(content []byte) bool {
		d.files["new"] = content
		return must.Get(m.Plan(t.Context(), likeness.File{ID: "new", Size: int64(len(content))})).Plan != nil
	}
	searched := 0
	for range files {
		before := d.calls.Load()
		hasPlan(recording(rng))
		if d.calls.Load()-before > 1 { // The first is the file's own sample.
			searched++
		}
	}
	if searched > files/3 {
		t.Errorf("%d of %d files were searched", searched, files)
	}
	missed := 0
	for range files / 4 {
		if !hasPlan(next[50_000:]) {
			missed++
		}
	}
	if missed > 10 || !hasPlan(next) {
		t.Errorf("%d files of moved weights that came after the dataset got no plan", missed)
	}
}

func TestHostileFilesTakeBoundedWork(t *testing.T) {
	old, next := versions(checkpoint.BF16, checkpoint.Step, 1, 8<<20)
	rng := rand.New(rand.NewPCG(1, 1))
	for name, pair := range map[string][2][]byte{
		"crumbs":  {old, shuffled(rng, next, 2048)},
		"repeats": {bytes.Repeat(old[:24], 1<<18), shuffled(rng, bytes.Repeat(old[:26], 1<<18), 4096)},
		"zeros":   {make([]byte, 1<<20), make([]byte, 8<<20)},
	} {
		for _, isHub := range []bool{false, true} {
			d := (&disk{isHub: isHub}).add("old", pair[0])
			must.Get(d.plan(t, "new", pair[1]))
			if isHub && d.calls.Load() > 2200 || !isHub && d.bytes.Load() > 20*int64(len(pair[1])) {
				t.Errorf("%s, on the hub %v: %d reads of %d bytes", name, isHub, d.calls.Load(), d.bytes.Load())
			}
		}
	}
}

func FuzzPlan(f *testing.F) {
	old, next := versions(checkpoint.BF16, checkpoint.Step, 1, 1<<16)
	f.Add([]byte{200, 3, 0, 90, 7, 255, 31, 1})
	f.Fuzz(func(t *testing.T, cuts []byte) {
		var content []byte
		for cut := range slices.Chunk(cuts[:min(len(cuts), 64)&^1], 2) {
			from := int(cut[0]) * 255
			content = append(content, next[from:min(from+int(cut[1])*127, len(next))]...)
		}
		must.Get((&disk{}).add("a", old[:30_001]).add("b", old[30_001:]).add("c", old[:9]).plan(t, "new", content))
	})
}

func TestTheHubReadsADatasetOfSmallFilesInFewCalls(t *testing.T) {
	const files = 400
	rng, d := rand.New(rand.NewPCG(1, 1)), &disk{}
	old, next := versions(checkpoint.BF16, checkpoint.Step, 1, 200_000)
	for i := range files {
		d.add(fmt.Sprint(i, ".wav"), recording(rng))
	}
	m := &likeness.Matcher{Bases: d.add("weights", old).bases, Read: d.read, Hub: d}
	hasPlan := func(content []byte) bool {
		d.files["new"] = content
		return must.Get(m.Plan(t.Context(), likeness.File{ID: "new", Size: int64(len(content))})).Plan != nil
	}
	for range files {
		hasPlan(recording(rng))
	}
	if d.calls.Load() > files/3 {
		t.Errorf("%d files took %d reads", files, d.calls.Load())
	}
	missed := 0
	for missed < 10e6 && !hasPlan(next[50_000:]) {
		missed += len(next) - 50_000
	}
	if !hasPlan(next[50_000:]) {
		t.Error("10 MB of moved weights that came after the dataset got no plan")
	}
}
