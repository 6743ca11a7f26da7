package pushedblocks

import (
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
)

func TestABlockIsPlacedByItsTermAndRevealsNoOtherChunk(t *testing.T) {
	var blocks pushed.Bundle
	for i := range byte(3) {
		blocks = append(blocks, pushed.Block{Request: patch.Request{{Offset: 777, Len: 30}}, Chunks: []xet.Chunk{{Size: 10}, {Size: 20}}, Coded: []byte{i}})
	}
	got := inTerm(blocks, files.Term{Start: 1, End: 5}, 1000)
	if len(got) != 1 || got[0].Coded[0] != 1 || got[0].Request[0].Offset != 1020 {
		t.Errorf("got %v, want only the second block, at 1020", got)
	}
}
