package bundle

import (
	"slices"
	"testing"

	"granary/internal/format/xet"
)

func TestATableMarksItsPlanesUntilCompactionDropsThem(t *testing.T) {
	var table Table
	var body []byte
	for _, scheme := range []xet.Scheme{xet.BytePlanes, xet.LZ4, xet.BytePlanes} {
		chunk := make([]byte, 2000)
		frame := new(xet.Encoder).Append(nil, chunk, scheme)
		table, body = table.Append(xet.ChunkHash(chunk), frame, chunk), append(body, frame...)
	}
	lz4 := table.Entry(1).FrameLen
	ref, stored := table.Ref(1, xet.Hash{}), slices.Concat(body, table)
	for _, c := range []struct {
		drop     ChunkSet
		version  uint32
		expanded []int
	}{
		{nil, planesVersion, []int{0, 2008, 2008 + lz4, 4016 + lz4}},
		{Chunks(0, 1), planesVersion, []int{0, 0, lz4, 2008 + lz4}},
		{Chunks(2, 3), tableVersion, []int{0, 0, lz4, lz4}},
	} {
		var err error
		if ref, stored, err = Compact(ref, stored, c.drop, ref.Gen+1); err != nil {
			t.Fatal(err)
		}
		table = stored[ref.BodyLen:]
		if got := table.ExpandedOffsets(); !slices.Equal(got, c.expanded) || le.Uint32(table) != c.version || table.DecodedOffset(3) != 6000 {
			t.Errorf("without %08b, version %d has the offsets %v", c.drop, le.Uint32(table), got)
		}
	}
}
