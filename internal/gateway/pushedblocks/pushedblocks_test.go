package pushedblocks

import (
	"slices"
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

func TestAKeptBodyOutlastsBorrowedOnesAndGivesItsHeadAlone(t *testing.T) {
	var tree xet.Tree
	tree.Add(xet.Hash{}, 4000)
	k := key{Repo: 1, Bundle: tree.BundleHash()}
	body := slices.Concat(pushed.Bundle{{Request: patch.Request{{Len: 4000}}, Chunks: []xet.Chunk{{Size: 4000}}, Coded: make([]byte, 1000)}}.Pieces()...)
	s := New(nil, nil, 10_000)
	s.kept.Keep(k, body)
	for i := range byte(20) {
		s.borrowed.Keep(key{Bundle: xet.Hash{i}}, body)
	}
	k.HeadOnly = true
	head := s.here(k)
	if _, codedLens, err := pushed.ParseHead(head, k.Bundle); err != nil || len(head) != len(body)-1000 || !slices.Equal(codedLens, []int64{1000}) {
		t.Errorf("a head of %d bytes gives the lengths %v (%v)", len(head), codedLens, err)
	}
}
