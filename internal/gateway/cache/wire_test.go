package cache

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/must"
	"granary/internal/rpc"
)

// A gateway ignores a field whose name it does not know, so a renamed one would fail silently during an upgrade.
func TestRequestsHaveTheFieldNamesOfEarlierReleases(t *testing.T) {
	for request, want := range map[any][]string{
		pagesRequest{}: {"HeldOnly", "Span"},
		loadRequest{}:  {"Span"},
	} {
		var fields map[string]any
		must.Do(cbor.Unmarshal(must.Get(cbor.Marshal(request)), &fields))
		if got := slices.Sorted(maps.Keys(fields)); !slices.Equal(got, want) {
			t.Errorf("a %T has the fields %v", request, got)
		}
	}
}

// Earlier releases also send Holder and AtOnce.
func TestRequestsOfEarlierReleasesAreServed(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(2, 256*mib)
	owner, earlier := nodes[0].self.Peer(), nodes[1]
	s := r.ownedBy(nodes[0], 2*PageLen)

	load := rpc.Method[map[string]any, struct{}](loadMethod)
	must.Get(load.Call(r.ctx, earlier.peers.rpc, owner, map[string]any{"Span": span{s.ref, 0, 2}, "Holder": earlier.self.Peer()}))
	r.wantSent(2 * PageLen)

	body := must.Get(cbor.Marshal(map[string]any{"Span": span{s.ref, 0, 1}, "HeldOnly": true, "AtOnce": true}))
	req := must.Get(http.NewRequestWithContext(r.ctx, http.MethodPost, owner.URL+pagesPath, bytes.NewReader(body)))
	resp := must.Get(earlier.peers.rpc.Do(owner, req))
	defer resp.Body.Close()
	got := make([]byte, PageLen)
	must.Get(readPage(resp.Body, got, func(uint32) {}))
	if !bytes.Equal(got, s.body[:PageLen]) {
		t.Fatal("the page is wrong")
	}
}
