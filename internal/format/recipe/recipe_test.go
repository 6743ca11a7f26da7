package recipe

import (
	"bytes"
	"reflect"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

func tableOf(chunks, size int) (t bundle.Table) {
	data := make([]byte, size)
	for i := range chunks {
		t = t.Append(xet.Hash{byte(i), byte(i >> 8)}, data[:1], data)
	}
	return t
}

func TestPartsEndWhenFullOrScattered(t *testing.T) {
	const size = 64 << 10
	table := tableOf(1000, size)
	var scattered Runs
	for i := range 200 {
		scattered = append(scattered, Run{2 * i, 2*i + 1})
	}
	for _, c := range []struct {
		table bundle.Table
		used  Runs
		want  [][2]uint32 // End and Chunks
	}{
		{table, Runs{{10, 100}, {200, 210}}, [][2]uint32{{74 * size, 64}, {210 * size, 36}}},
		{table, Runs{{0, 64}}, [][2]uint32{{64 * size, 64}}},
		{tableOf(1000, 10), scattered, [][2]uint32{{2550, MaxRuns}, {3990, 200 - MaxRuns}}},
	} {
		var got [][2]uint32
		for _, p := range Cut(0, c.table, c.used) {
			got = append(got, [2]uint32{p.End, p.Chunks})
		}
		if !reflect.DeepEqual(got, c.want) {
			t.Errorf("%.40v is cut into %v, want %v", c.used, got, c.want)
		}
	}
}

func TestNoHashIsAProofOfPossession(t *testing.T) {
	table := tableOf(1, 100)
	part, chunk := Cut(0, table, Runs{{0, 1}})[0], table.Hash(0)
	fingerprint, proof := FingerprintOf(chunk, 100), xet.VerificationHash(0, 1, table.Hash)
	for _, secret := range []xet.Hash{chunk, proof} {
		if part.Hash == secret || bytes.Contains(secret[:], fingerprint[4:]) {
			t.Errorf("%x gives away %v", part.Hash, secret)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Recipe{Bundles: make([]BundleID, 2), Terms: []Term{{Bundle: 1, From: 5, Len: 20}, {Len: 7}, {Len: 7}},
		Parts: []Part{{End: 7, Chunks: 1}, {Bundle: 1, End: 15, Chunks: 1}, {Bundle: 1, End: 25, Chunks: 1}}}.Marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		r, _, err := Parse(b)
		if err != nil {
			return
		}
		if again, rest, err := Parse(r.Marshal()); err != nil || len(rest) > 0 || !bytes.Equal(again.Marshal(), r.Marshal()) {
			t.Fatalf("%v does not survive being written: %v", r, err)
		}
		places, err := r.Places()
		if err != nil {
			return
		}
		var at int64
		for _, p := range places {
			if p.Offset != at || p.Len() <= 0 || p.To > int(r.Parts[p.Part].End) {
				t.Fatalf("%v follows offset %d", p, at)
			}
			at += int64(p.Len())
		}
		if at != r.Size() {
			t.Fatalf("the places have %d bytes of %d", at, r.Size())
		}
	})
}

func FuzzParseRuns(f *testing.F) {
	for _, seed := range []string{"0-100,250-300", "5-5", "9-10,0-1", "-1-2", "0-67108865", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		runs, err := ParseRuns(text)
		if err != nil {
			return
		}
		again, err := ParseRuns(runs.String())
		if err != nil || !reflect.DeepEqual(again, runs) || runs.Len() > xet.MaxBundleDecoded || runs.Len() != Merge(again).Len() {
			t.Fatalf("%q gives %v (%v)", text, runs, err)
		}
	})
}

func FuzzParseDigest(f *testing.F) {
	f.Add(DigestOf([]byte("two "), []byte("parts")).Marshal())
	f.Fuzz(func(t *testing.T, wire []byte) {
		if d, err := ParseDigest(wire); err == nil {
			if again, err := ParseDigest(d.Marshal()); err != nil || again != d || d.Len > MaxAnswerLen {
				t.Fatalf("%v does not survive being written: %v", d, err)
			}
		}
	})
}
