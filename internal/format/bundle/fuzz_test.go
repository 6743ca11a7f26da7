package bundle

import (
	"bytes"
	"slices"
	"testing"

	"granary/internal/format/xet"
)

// The frames are the words of body. One byte of the stored bundle is damaged, unless flip is zero.
func FuzzCompact(f *testing.F) {
	f.Add([]byte("one two three four five six seven eight nine"), []byte{0x15, 1}, uint16(5), byte(0))
	f.Add([]byte("one two three"), []byte{1}, uint16(5), byte(1))
	f.Fuzz(func(t *testing.T, body, drop []byte, at uint16, flip byte) {
		var table Table
		var kept []byte
		frames := bytes.Fields(body)
		if len(frames) == 0 || len(frames) > xet.MaxBundleChunks {
			return
		}
		for i, frame := range frames {
			table = table.Append(xet.Hash{byte(i)}, frame, frame)
			if !ChunkSet(drop).Has(i) {
				kept = append(kept, frame...)
			}
		}
		stored := append(bytes.Join(frames, nil), table...)
		stored[int(at)%len(stored)] ^= flip
		ref, out, err := Compact(table.Ref(1, xet.Hash{}), stored, drop, 2)
		if err != nil && flip != 0 {
			return
		} else if err != nil || !bytes.Equal(out[:ref.BodyLen], kept) {
			t.Fatalf("got %q, %v", out, err)
		}
		now, cut := Table(out[ref.BodyLen:]), int(at)%(len(kept)+1)
		for i := range frames {
			if now.Dropped().Has(i) != ChunkSet(drop).Has(i) || now.DecodedOffset(i+1) != table.DecodedOffset(i+1) {
				t.Fatalf("the entry of chunk %d is wrong", i)
			}
		}
		edge, err := now.EdgeAt(kept, cut)
		if err != nil || now.CheckRun(0, kept[:cut], Edges{End: edge}) != nil || now.CheckRun(cut, kept[cut:], Edges{Start: edge}) != nil {
			t.Fatalf("the body fails its check when it is cut at %d", cut)
		}
		if rest := slices.Clone(kept[cut:]); len(rest) > 0 {
			rest[0] ^= 1
			if now.CheckRun(cut, rest, Edges{Start: edge}) == nil {
				t.Fatalf("a flip at %d passes", cut)
			}
		}
	})
}
