package xet

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/pierrec/lz4/v4"
	"github.com/zeebo/blake3"
)

// weights returns n bytes of bf16 values drawn from N(0, 0.02).
func weights(seed uint64, n int) []byte {
	rng := rand.New(rand.NewPCG(seed, 0))
	b := make([]byte, 0, n+1)
	for len(b) < n {
		b = le.AppendUint16(b, uint16(math.Float32bits(float32(rng.NormFloat64()*0.02))>>16))
	}
	return b[:n]
}

func noise(seed byte, n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func TestFramesRoundTrip(t *testing.T) {
	var e Encoder
	var d Decoder
	for _, n := range []int{1, 2, 3, 4, 5, 17, 127, 128, 129, 1001, 64 << 10, 64<<10 + 1, MaxChunkLen - 1, MaxChunkLen} {
		for _, chunk := range [][]byte{make([]byte, n), weights(1, n), noise(2, n)} {
			for scheme := range GroupedLZ4 + 1 {
				frame := e.Append([]byte("x"), chunk, scheme)[1:]
				got, err := d.Decode(frame)
				if err != nil || !bytes.Equal(got, chunk) || len(frame) > FrameHeaderLen+n {
					t.Fatalf("%d bytes, scheme %d: frame of %d, %v", n, scheme, len(frame), err)
				}
			}
		}
	}
}

func TestChooseScheme(t *testing.T) {
	if ChooseScheme(weights(1, 50_000)) != GroupedLZ4 || ChooseScheme(testdata(t, "lz4/text.txt")[:50_000]) != LZ4 {
		t.Error("weights should be grouped, and text should not")
	}
}

func TestFramesDoNotAllocate(t *testing.T) {
	e, d := new(Encoder), new(Decoder)
	chunk, frame := weights(1, 70_000), make([]byte, 0, MaxFrameLen)
	if n := testing.AllocsPerRun(10, func() { _, _ = d.Decode(e.Append(frame, chunk, GroupedLZ4)) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestOtherClientsLZ4(t *testing.T) {
	chunk := testdata(t, "lz4/text.txt")[:100_000]
	var packed bytes.Buffer
	w := lz4.NewWriter(&packed)
	if err := w.Apply(lz4.BlockSizeOption(lz4.Block64Kb), lz4.BlockChecksumOption(true), lz4.SizeOption(uint64(len(chunk)))); err != nil {
		t.Fatal(err)
	}
	_, _ = w.Write(chunk)
	_ = w.Close()
	got := make([]byte, len(chunk))
	if err := decodeLZ4(got, packed.Bytes()); err != nil || !bytes.Equal(got, chunk) {
		t.Fatal(err)
	}
	badSum := bytes.Clone(packed.Bytes())
	badSum[len(badSum)-1]++
	for name, src := range map[string][]byte{"checksum": badSum, "trailer": append(packed.Bytes(), 0)} {
		if decodeLZ4(got, src) == nil {
			t.Errorf("accepted a bad %s", name)
		}
	}
}

// The specification's chunker, byte by byte.
func cutSlowly(data []byte) int {
	var h uint64
	for i, b := range data {
		h = h<<1 + gear[b]
		if i+1 >= MinChunkLen && (i+1 >= MaxChunkLen || h&0xffff000000000000 == 0) {
			return i + 1
		}
	}
	return len(data)
}

func TestTheFirstOfSeveralCutsIsFoundWhereverTheyLie(t *testing.T) {
	source := noise(3, 1<<20)
	for cutSlowly(source) == MaxChunkLen {
		source = source[MaxChunkLen:]
	}
	ending := source[:cutSlowly(source)]
	ending = ending[len(ending)-gearWindow:]
	var places []int
	for _, edge := range []int{0, 100, laneLen, 3 * laneLen, stripeLen, stripeLen + 100, 7 * laneLen, 2 * stripeLen} {
		for near := range 2*groupLen + 1 {
			places = append(places, MinChunkLen+edge+near-groupLen)
		}
	}
	for _, first := range places {
		for _, second := range places {
			data := make([]byte, MinChunkLen+3*stripeLen)
			copy(data[first-gearWindow:], ending)
			copy(data[second-gearWindow:], ending)
			if got, want := [2]int{cut(data, false), Cut(data)}, cutSlowly(data); got != [2]int{want, want} {
				t.Fatalf("with endings at %d and %d, scalar code and the fastest cut at %d, want %d", first, second, got, want)
			}
		}
	}
}

func TestChunkerFollowsTheSpecification(t *testing.T) {
	data := append(noise(3, 8<<20), make([]byte, 300_000)...)
	s := bufio.NewScanner(iotest.HalfReader(bytes.NewReader(data)))
	s.Buffer(nil, 4*MaxChunkLen)
	s.Split(ScanChunks)
	for s.Scan() {
		n := cutSlowly(data)
		if len(s.Bytes()) != n {
			t.Fatalf("a chunk of %d bytes, want %d", len(s.Bytes()), n)
		}
		// The same cut, moved to each side of the shortest chunk's end and of the data's.
		for _, at := range []int{MinChunkLen - 1, MinChunkLen, MinChunkLen + 1} {
			for _, extra := range []int{0, 1, 5000} {
				if n >= at && n+extra <= len(data) {
					if part := data[n-at : n+extra]; Cut(part) != cutSlowly(part) {
						t.Fatalf("wrong cut at %d", at)
					}
				}
			}
		}
		data = data[n:]
	}
	if len(data) != 0 {
		t.Fatalf("%d bytes left: %v", len(data), s.Err())
	}
}

func TestMarksGiveTheCutsOfTheSpecification(t *testing.T) {
	source := noise(3, 4<<20)
	ending := source[:Marks(source)[0]]
	for _, gap := range []int{0, 1, 191, 192, 193, 1000} {
		crowded := bytes.Repeat(append(make([]byte, gap), ending[len(ending)-gearWindow:]...), 500)
		data := slices.Concat(source, crowded, make([]byte, 300_000), crowded, source[:MaxChunkLen])
		marks := Marks(data)
		for at := 0; at < len(data); at += cutSlowly(data[at:]) {
			if got, want := cmp.Or(CutAtMarks(marks, at, len(data)), len(data)), at+cutSlowly(data[at:]); got != want {
				t.Fatalf("with a gap of %d, the chunk at %d ends at %d, want %d", gap, at, got, want)
			}
		}
	}
}

func TestDedupAnswer(t *testing.T) {
	key, plain := Hash{7}, listings(t, vectors(t)[0])[0]
	body := bytes.Join(DedupAnswer(key, [][]byte{plain.Append(nil)}, time.Now(), time.Now()), nil)
	gotKey, got, err := ParseDedupAnswer(body)
	if err != nil || gotKey != key || !reflect.DeepEqual(got, []Listing{plain}) {
		t.Fatal(got, err)
	}
	footer := body[len(body)-footerLen:]
	if le.Uint64(footer[footerFileLookup:]) != uint64(len(body)-footerLen) {
		t.Error("the lookup tables must start where the footer does")
	}
}

func FuzzDecode(f *testing.F) {
	e, d := new(Encoder), new(Decoder)
	for scheme := range GroupedLZ4 + 1 {
		f.Add(e.Append(nil, bytes.Repeat([]byte("granary"), 40), scheme))
	}
	for _, chunk := range samples() {
		f.Add(e.Append(nil, chunk, BytePlanes))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		chunk, err := d.Decode(frame)
		if err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Fatal(err)
			}
			return
		}
		if h, _ := ParseFrameHeader(frame); h.Size != len(chunk) {
			t.Fatalf("%d bytes under a header of %d", len(chunk), h.Size)
		}
	})
}

func FuzzManifest(f *testing.F) {
	f.Add(testdata(f, "edit/shard.bin"))
	f.Add(testdata(f, "packed/shard.bin"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		_, _, _ = ParseDedupAnswer(raw)
		files, err := ReadManifest(bytes.NewReader(raw))
		if err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Fatal(err)
			}
			return
		}
		encoded := AppendManifest(nil, files, nil)
		again, err := ReadManifest(bytes.NewReader(encoded))
		if err != nil || !bytes.Equal(encoded, AppendManifest(nil, again, nil)) {
			t.Fatalf("changed in a round trip: %v", err)
		}
	})
}

func BenchmarkChunk(b *testing.B) {
	chunk := weights(1, 70_001)
	e, d := new(Encoder), new(Decoder)
	frame, buf := e.Append(nil, chunk, GroupedLZ4), make([]byte, MaxFrameLen)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"hash", func() { ChunkHash(chunk) }},
		{"decode", func() { _, _ = d.Decode(frame) }},
		{"ungroup", func() { Ungroup(buf[:len(chunk)], chunk) }},
		{"encode", func() { e.Append(buf[:0], chunk, ChooseScheme(chunk)) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.SetBytes(int64(len(chunk)))
			for b.Loop() {
				step.run()
			}
		})
	}
}

func BenchmarkCut(b *testing.B) {
	data := weights(1, 8<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		for rest := data; len(rest) > 0; {
			rest = rest[Cut(rest):]
		}
	}
}

func TestWeightsCompressAsWellAsTheStockClient(t *testing.T) {
	chunk := weights(1, 70_001)
	if ratio := float64(len(new(Encoder).Append(nil, chunk, GroupedLZ4))) / float64(len(chunk)); ratio > 0.89 {
		t.Errorf("compressed to %.3f; the stock client reaches 0.863", ratio)
	}
}

func TestVectorGroupingMatchesPlain(t *testing.T) {
	for n := range 1100 {
		chunk := noise(byte(n), n)
		want, got, back := make([]byte, n), make([]byte, n+1), make([]byte, n+1)
		groupPlain(Planes(want), chunk, 0)
		Group(got[:n], chunk)
		Ungroup(back[:n], want)
		if !bytes.Equal(got, append(want, 0)) || !bytes.Equal(back, append(chunk, 0)) {
			t.Fatalf("differs at length %d", n)
		}
		clear(back)
		ungroupPlain(back[:n], Planes(want), 0)
		if !bytes.Equal(back[:n], chunk) {
			t.Fatalf("plain ungrouping is wrong at length %d", n)
		}
	}
}

func TestKeyedMatchesAnotherBLAKE3(t *testing.T) {
	key, data := Hash(noise(1, 32)), noise(2, 300<<10)
	for kib := range 270 {
		for n := max(kib<<10-1, 0); n <= kib<<10+1; n++ {
			want, _ := blake3.NewKeyed(key[:])
			_, _ = want.Write(data[:n])
			if NewKeyed(key).Sum(data[:n]) != Hash(want.Sum(nil)) || NewKeyed(key).Sum(data[:n:n]) != Hash(want.Sum(nil)) {
				t.Fatalf("differs at length %d", n)
			}
			if PlainSum(data[:n]) != blake3.Sum256(data[:n]) {
				t.Fatalf("without a key, differs at length %d", n)
			}
		}
	}
}

// The stock client cannot decode such a block, and whoever uploads a bundle first chooses its encoding for all.
func TestLZ4BlockMustEndInLiterals(t *testing.T) {
	const linked = lz4Magic + "\x40\x40\xc0"
	for block, size := range map[string]int{
		"\x14a\x01\x00":             9,
		"\x1fa\x01\x00\x50":         100,
		"\x1fa\x01\x00\xff\xff\x05": 535,
		"\x40abcd\x04\x00":          8,
	} {
		for _, header := range []string{lz4Header64, linked} {
			decode := func(block string, size int) error {
				frame := append(le.AppendUint32([]byte(header), uint32(len(block))), block...)
				return decodeLZ4(make([]byte, size), le.AppendUint32(frame, 0))
			}
			if decode(block, size) == nil {
				t.Errorf("%q was accepted after %q", block, header)
			}
			if err := decode(block+"\x50hello", size+5); err != nil {
				t.Errorf("%q with literals after it, after %q: %v", block, header, err)
			}
		}
	}
}
