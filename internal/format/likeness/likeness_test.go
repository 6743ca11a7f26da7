package likeness_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/format/likeness"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

const size = 3 << 20

func bytesOf(c *checkpoint.Checkpoint) []byte { return must.Get(io.ReadAll(c.Files[0].Reader())) }

func bundleOf(scheme xet.Scheme, files ...[]byte) (b pack.Stored) {
	var encoder xet.Encoder
	for _, data := range files {
		for len(data) > 0 {
			chunk, start := data[:xet.Cut(data)], len(b.Body)
			b.Body = encoder.Append(b.Body, chunk, scheme)
			b.Table, data = b.Table.Append(xet.Hash{1}, b.Body[start:], chunk), data[len(chunk):]
		}
	}
	return b
}

func nameOf(file int) string { return xet.Hash{byte(file)}.String() }

// indexOf puts each file into a bundle of its own, and adds that as two terms.
func indexOf(files ...[]byte) *likeness.Index {
	x := likeness.NewIndex(4096)
	for i, data := range files {
		table := bundleOf(xet.Uncompressed, data).Table
		ref := table.Ref(1, xet.Hash{byte(i)})
		x.Add(ref, table, 0, table.Chunks()/2)
		x.Add(ref, table, table.Chunks()/2, table.Chunks())
	}
	return x
}

func match(x *likeness.Index, files ...[]byte) likeness.Match {
	b := bundleOf(xet.Uncompressed, files...)
	return x.Match(b.Table, b.Body)
}

// misplaced counts the bytes that a plan compares with others than it should.
func misplaced(got, want patch.Plan) (n int) {
	for _, w := range want {
		for _, s := range got.Within(w.Offset, w.End()) {
			if s != w.Clip(s.Offset, s.End()) {
				n += s.Len
			}
		}
	}
	return n
}

func TestTrainedWeightsAreFoundBehindALongerHeader(t *testing.T) {
	for _, c := range []struct {
		dtype  checkpoint.Dtype
		change checkpoint.Change
		share  float64
	}{{checkpoint.BF16, checkpoint.Step, 0.02}, {checkpoint.BF16, checkpoint.Dense, 0.3}, {checkpoint.FP8, checkpoint.Dense, 0.1}, {checkpoint.FP32, checkpoint.Trained, 0.5}} {
		old := checkpoint.New(1, size, 1).In(c.dtype)
		next := bytesOf(old.Next(c.change))
		m := match(indexOf(bytesOf(old)), append([]byte("odd"), next...))
		want := patch.Plan{{Offset: 3, Len: len(next), Base: nameOf(0)}}
		if misplaced(m.Plan, want) > 0 || float64(m.PatchLen) > c.share*size {
			t.Errorf("%v: got %+v", c, m)
		}
	}
}

func TestEachPartOfABundleFindsItsOwnBase(t *testing.T) {
	a, b := checkpoint.New(1, size, 1), checkpoint.New(2, size, 1)
	x := indexOf(bytesOf(a), bytesOf(b))
	nextA, nextB, unrelated := bytesOf(a.Next(checkpoint.Tuned)), bytesOf(b.Next(checkpoint.Tuned)), bytesOf(checkpoint.New(3, size/4, 1))

	want := patch.Plan{{Len: len(nextB), Base: nameOf(1)}, {Offset: int64(len(nextB)), Len: len(nextA), Base: nameOf(0)}}
	if m := match(x, nextB, nextA); !slices.Equal(m.Plan, want) {
		t.Errorf("files in another order get %+v", m)
	}

	const n = size / 3
	want = patch.Plan{{Len: n, Base: nameOf(0), BaseOffset: 2 * n}, {Offset: n, Len: n / 2}, {Offset: n + n/2, Len: n, Base: nameOf(1), BaseOffset: n}}
	if m := match(x, slices.Concat(nextA[2*n:3*n], unrelated[:n/2], nextB[n:2*n])); !m.Plan.Valid() || misplaced(m.Plan, want) > 2*xet.MaxChunkLen {
		t.Errorf("tensors that were dealt anew get %+v", m)
	}
}

func TestTheChunksAroundEditedRowsFindTheirPlaces(t *testing.T) {
	old := bytesOf(checkpoint.New(1, 4*size, 1))
	edited, other := slices.Clone(old), bytesOf(checkpoint.New(2, size, 1))
	for at := 1 << 19; at < len(edited)-1<<19; at += 1 << 20 {
		copy(edited[at:at+8192], other[at/4:])
	}
	var sent [][]byte
	var want patch.Plan
	var n int
	for at := 0; at < len(edited); at += n {
		n = xet.Cut(edited[at:])
		if !bytes.Equal(edited[at:at+n], old[at:at+n]) {
			sent, want = append(sent, edited[at:at+n]), want.Append(patch.Segment{Offset: int64(patch.Request(want).Len()), Len: n, Base: nameOf(0), BaseOffset: int64(at)})
		}
	}
	if m := match(indexOf(old), sent...); misplaced(m.Plan, want) > patch.Request(want).Len()/4 {
		t.Errorf("got %+v, want %+v", m.Plan, want)
	}
}

func TestSmallTensorsAreFoundInAnotherOrder(t *testing.T) {
	const tensor = 320_000
	first := checkpoint.New(1, 8*size, 1)
	next := bytesOf(first.Next(checkpoint.Step))
	var reversed []byte
	var want patch.Plan
	for at := len(next) - tensor; at >= 0; at -= tensor {
		want = want.Append(patch.Segment{Offset: int64(len(reversed)), Len: tensor, Base: nameOf(0), BaseOffset: int64(at)})
		reversed = append(reversed, next[at:at+tensor]...)
	}
	table := bundleOf(xet.Uncompressed, bytesOf(first)).Table
	full := likeness.NewIndex(table.Chunks() + 16) // whose false hits take the most work
	full.Add(table.Ref(1, xet.Hash{}), table, 0, table.Chunks())
	m := match(full, reversed)
	if share := float64(misplaced(m.Plan, want)) / float64(len(reversed)); share > 0.15 {
		t.Errorf("%.2f of the bytes are misplaced", share)
	}
}

func TestTheVersionAddedFirstIsPreferred(t *testing.T) {
	older := checkpoint.New(1, size, 1)
	newer := older.Next(checkpoint.Step)
	m := match(indexOf(bytesOf(newer), bytesOf(older)), bytesOf(newer.Next(checkpoint.Step)))
	if bases := patch.Request(m.Plan).Bases(); !slices.Equal(bases, []string{nameOf(0)}) {
		t.Errorf("got %+v", m)
	}
}

func TestUnrelatedBytesMatchNothing(t *testing.T) {
	rounded := func(data []byte) []byte {
		for i := 0; i+1 < len(data); i += 4 {
			data[i], data[i+1] = 0, 0
		}
		return data
	}
	bf16 := checkpoint.New(1, size, 1)
	fp32, repeated := bf16.In(checkpoint.FP32), bytes.Repeat([]byte{0x80, 0x3f}, size/2)
	for name, versions := range map[string][2][]byte{
		"new weights":       {bytesOf(bf16), bytesOf(bf16.Next(checkpoint.Everything))},
		"moments":           {bytesOf(fp32), bytesOf(fp32.Next(checkpoint.State))},
		"bf16 kept as fp32": {rounded(bytesOf(fp32)), rounded(bytesOf(fp32.Next(checkpoint.Everything)))},
		"one number":        {repeated, repeated},
	} {
		if m := match(indexOf(versions[0]), versions[1]); m.Plan != nil || m.PatchLen != len(versions[1]) {
			t.Errorf("%s: got %+v", name, m)
		}
	}
}

func TestAFullIndexLeavesTheRestOut(t *testing.T) {
	data := bytesOf(checkpoint.New(1, size, 1))
	table, x := bundleOf(xet.Uncompressed, data).Table, likeness.NewIndex(10)
	x.Add(table.Ref(1, xet.Hash{}), table, 0, 20)
	x.Add(table.Ref(1, xet.Hash{}), table, 20, table.Chunks())
	if m := match(x, data); !slices.Equal(m.Plan, patch.Plan{{Len: table.DecodedOffset(10), Base: nameOf(0)}}) {
		t.Errorf("got %+v", m)
	}
}

// BenchmarkMatch compares a full bundle with a version of 140 GB.
func BenchmarkMatch(b *testing.B) {
	const bundles = 2100
	for _, dtype := range []checkpoint.Dtype{checkpoint.BF16, checkpoint.FP32} {
		old := checkpoint.New(1, xet.MaxBundleDecoded-1<<20, 1).In(dtype)
		x, table := likeness.NewIndex(2200*1000), bundleOf(xet.Uncompressed, bytesOf(old)).Table
		x.Add(table.Ref(1, xet.Hash{}), table, 0, table.Chunks())
		others := bytesOf(old.Next(checkpoint.Everything).Next(checkpoint.Everything))
		for range bundles {
			table = nil
			for ; table.Chunks() < 1000; others = others[9:] {
				table = table.Append(xet.Hash{}, nil, others[:64<<10+9])
			}
			x.Add(table.Ref(1, xet.Hash{1}), table, 0, table.Chunks())
		}
		for _, change := range []checkpoint.Change{checkpoint.Trained, checkpoint.Dense, checkpoint.Everything} {
			next := bundleOf(xet.ChooseScheme(bytesOf(old)[1<<20:][:1<<16]), bytesOf(old.Next(change)))
			b.Run(string(dtype)+"/"+string(change), func(b *testing.B) {
				b.SetBytes(old.Size())
				var m likeness.Match
				for b.Loop() {
					m = x.Match(next.Table, next.Body)
				}
				b.ReportMetric(float64(patch.Request(m.Plan).Len())/float64(old.Size()), "matched")
				b.ReportMetric(float64(m.PatchLen)/float64(old.Size()), "estimate")
			})
		}
	}
}
