package pushedblocks

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/must"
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

func TestBlocksOutlastTheMemoryOfTheGatewayThatReceivedAndKeptThem(t *testing.T) {
	control, stores := remotetest.New(t), map[string]*Store{}
	for i := range 4 {
		name, mux := fmt.Sprint("gateway-", i), http.NewServeMux()
		stores[name] = New(control.Client(t, name), nil, 1<<20)
		stores[name].Register(mux)
		must.Do(stores[name].cluster.Join(t.Context(), storage.Node{Name: name, Role: storage.Gateway, URL: control.Serve(t, name, mux).URL}))
	}
	for _, s := range stores {
		must.Do(s.cluster.Refresh(t.Context()))
	}
	k := key{Repo: 1, Bundle: xet.Hash{1}}
	keeper := stores[stores["gateway-0"].holders(k.Bundle)[0].Name]
	keeper.Keep(k.Repo, k.Bundle, []byte("blocks"))
	for range passedAtOnce { // waits for the call
		keeper.passing <- struct{}{}
	}
	keeper.kept.Drop()
	for name, s := range stores {
		s.find(t.Context(), k)
		if got := s.here(k); string(got) != "blocks" {
			t.Errorf("%s finds %q", name, got)
		}
	}
}
