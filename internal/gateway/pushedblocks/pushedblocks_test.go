package pushedblocks

import (
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/format/patch"
	"granary/internal/stager/feed"
)

func TestABlockIsPlacedByItsTermAndRevealsNoOtherChunk(t *testing.T) {
	var record feed.Outline
	for i := range 3 {
		record.Blocks = append(record.Blocks, feed.Block{Request: patch.Request{{Len: 30}}, Chunks: []uint32{10, 20}, InPage: i})
	}
	got := inTerm(&record, files.Term{Start: 1, End: 5}, 1000)
	if len(got) != 1 || got[0].InPage != 1 || got[0].request()[0].Offset != 1020 {
		t.Errorf("got %v, want only the second block, at 1020", got)
	}
}
