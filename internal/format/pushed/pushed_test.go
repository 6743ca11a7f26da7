package pushed

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/sha256lanes"
)

var base = strings.Repeat("the weights of the last step ", 20)

func readBase(_ string, into []byte, offset int64) error {
	_, err := strings.NewReader(base).ReadAt(into, offset)
	if err != nil {
		return io.ErrUnexpectedEOF
	}
	return nil
}

// example has two blocks, each of which ends with bytes that have no base.
func example() (b Bundle, hash xet.Hash, frames []byte) {
	var tree xet.Tree
	var encoder xet.Encoder
	for _, offset := range []int64{0, 300} {
		data := []byte(strings.Replace(base[offset:offset+200], "last", "next", 1) + "more")
		block := Block{File: 7, Request: patch.Request{{Offset: offset, Len: 200, Base: "a", BaseOffset: offset}, {Offset: offset + 200, Len: 4}}}
		block.Coded = patch.Encode(nil, block.Request, []byte(base[offset:offset+200]+"\x00\x00\x00\x00"), data)
		for _, chunk := range [][]byte{data[:50], data[50:]} {
			block.Chunks = append(block.Chunks, xet.Chunk{Hash: xet.ChunkHash(chunk), Size: uint32(len(chunk))})
			tree.Add(xet.ChunkHash(chunk), len(chunk))
			frames = encoder.Append(frames, chunk, xet.Uncompressed)
		}
		b = append(b, block)
	}
	return b, tree.BundleHash(), frames
}

func TestABodyGivesTheFramesOfItsBundle(t *testing.T) {
	b, hash, want := example()
	frames, length := must.Get(Parse(bytes.Join(b.Pieces(), nil), hash)).Frames(readBase)
	if got := must.Get(io.ReadAll(frames)); !bytes.Equal(got, want) || length != int64(len(want)) {
		t.Errorf("got %q, said to be %d bytes", got, length)
	}
}

func TestABodyThatIsNotItsBundleIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Block){
		"another chunk":       func(b *Block) { b.Chunks[0].Hash[0]++ },
		"a longer segment":    func(b *Block) { b.Request[1].Len++ },
		"a waypoint too many": func(b *Block) { b.Waypoints = make([]sha256lanes.Waypoint, 1) },
		"a negative offset":   func(b *Block) { b.Request[0].BaseOffset = -1 },
	} {
		b, hash, _ := example()
		spoil(&b[1])
		if _, err := Parse(bytes.Join(b.Pieces(), nil), hash); err == nil {
			t.Errorf("a body with %s was accepted", name)
		}
	}
}

func FuzzParse(f *testing.F) {
	b, hash, _ := example()
	f.Add(bytes.Join(b.Pieces(), nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		if b, err := Parse(body, hash); err == nil {
			frames, length := b.Frames(readBase)
			if n, err := io.Copy(io.Discard, frames); err == nil && n != length {
				t.Errorf("got %d bytes of %d", n, length)
			}
		}
	})
}
