package xet

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

type vector struct {
	Name, Shard string
	Files       []struct {
		Input, SHA256 string
		FileHash      string `json:"file_hash"`
		Terms         []struct {
			Xorb, Verification string
			Start, End, Size   uint32
		}
	}
	Xorbs []struct {
		Hash, Body string
		Chunks     []struct {
			Hash string
			Size uint32
		}
	}
}

func testdata(t testing.TB, name string) []byte {
	t.Helper()
	b, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func vectors(t testing.TB) []vector {
	t.Helper()
	var all struct{ Cases []vector }
	if err := json.Unmarshal(testdata(t, "vectors.json"), &all); err != nil || len(all.Cases) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	return all.Cases
}

func mustHash(t testing.TB, s string) Hash {
	t.Helper()
	h, err := ParseHash(s)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func listings(t testing.TB, v vector) (all []Listing) {
	for _, x := range v.Xorbs {
		l := Listing{Bundle: mustHash(t, x.Hash)}
		for _, c := range x.Chunks {
			l.Chunks = append(l.Chunks, Chunk{mustHash(t, c.Hash), c.Size})
		}
		all = append(all, l)
	}
	return all
}

func TestCapturedBundles(t *testing.T) {
	var d Decoder
	for _, v := range vectors(t) {
		for i, l := range listings(t, v) {
			var tree Tree
			for _, c := range l.Chunks {
				tree.Add(c.Hash, int(c.Size))
			}
			if got := tree.BundleHash(); got != l.Bundle {
				t.Errorf("%s: bundle hash %s, want %s", v.Name, got, l.Bundle)
			}
			if v.Xorbs[i].Body == "" {
				continue
			}
			var got []Chunk
			for body := testdata(t, v.Xorbs[i].Body); len(body) > 0; {
				h, err := ParseFrameHeader(body)
				if err != nil {
					t.Fatal(v.Name, err)
				}
				chunk, err := d.Decode(body[:h.Len])
				if err != nil {
					t.Fatal(v.Name, err)
				}
				got, body = append(got, Chunk{ChunkHash(chunk), uint32(len(chunk))}), body[h.Len:]
			}
			if !reflect.DeepEqual(got, l.Chunks) {
				t.Errorf("%s: the decoded chunks differ", v.Name)
			}
		}
	}
}

func TestCapturedFiles(t *testing.T) {
	for _, v := range vectors(t) {
		for _, f := range v.Files {
			if f.Input == "" {
				continue
			}
			data := testdata(t, f.Input)
			if sum := sha256.Sum256(data); hex.EncodeToString(sum[:]) != f.SHA256 {
				t.Fatalf("%s was altered", f.Input)
			}
			var tree Tree
			for len(data) > 0 {
				n := Cut(data)
				tree.Add(ChunkHash(data[:n]), n)
				data = data[n:]
			}
			if got := tree.FileHash().String(); got != f.FileHash {
				t.Errorf("%s: file hash %s, want %s", f.Input, got, f.FileHash)
			}
		}
	}
}

func TestCapturedManifests(t *testing.T) {
	chunks := map[Hash][]Chunk{}
	for _, v := range vectors(t) {
		for _, l := range listings(t, v) {
			chunks[l.Bundle] = l.Chunks
		}
		raw := testdata(t, v.Shard)
		files, err := ReadManifest(bytes.NewReader(raw))
		if err != nil || len(files) != len(v.Files) {
			t.Fatalf("%s: %d files, %v", v.Name, len(files), err)
		}
		sums := map[string]string{}
		for _, f := range v.Files {
			sums[f.FileHash] = f.SHA256
		}
		for _, f := range files {
			var tree Tree
			for _, term := range f.Terms {
				list := chunks[term.Bundle]
				if VerificationHash(int(term.Start), int(term.End), func(i int) Hash { return list[i].Hash }) != term.Verification {
					t.Errorf("%s: wrong verification hash", v.Name)
				}
				for _, c := range list[term.Start:term.End] {
					tree.Add(c.Hash, int(c.Size))
				}
			}
			if tree.FileHash() != f.Hash || hex.EncodeToString(f.SHA256[:]) != sums[f.Hash.String()] {
				t.Errorf("%s: file %s has the wrong hashes", v.Name, f.Hash)
			}
		}
		// The client also sets advisory flags in its listings, so only the files match byte for byte.
		ours, filesLen := AppendManifest(nil, files, listings(t, v)), len(AppendManifest(nil, files, nil))-recordLen
		if len(ours) != len(raw) || !bytes.Equal(ours[:filesLen], raw[:filesLen]) {
			t.Errorf("%s: encoding differs from the client's", v.Name)
		}
		for n := 0; n < len(raw); n += 37 {
			if _, err := ReadManifest(bytes.NewReader(raw[:n])); err == nil {
				t.Fatalf("%s: accepted when cut to %d bytes", v.Name, n)
			}
		}
	}
}
