package pushedblocks

import (
	"testing"

	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/stager/feed"
)

// Pages pass through, but an outline that is dropped between a plan and its pieces costs another search, and a notice costs the overlap.
func TestADefaultGatewayHoldsTheOutlinesAndNoticesOfAFullStep(t *testing.T) {
	const step, defaultRoom = 140e9, (2<<30 - 32<<20) / 16 // see gateway.New
	var record feed.Outline
	for range xet.MaxBundleDecoded / patch.BlockLen {
		record.Blocks = append(record.Blocks, feed.Block{Request: make(patch.Request, 1), Chunks: make([]uint32, 16)})
	}
	s, records := New(nil, nil, defaultRoom), int(step)/xet.MaxBundleDecoded+1
	keyOf := func(i int) feed.Key { return feed.Key{Bundle: xet.Hash{byte(i), byte(i >> 8)}} }
	for i := range records {
		at := int64(i) * xet.MaxBundleDecoded
		s.end(keyOf(i), &search{done: make(chan struct{})}, &record)
		s.Notices.add([]Notice{{Request: patch.Request{{Offset: at, Len: 1}, {Offset: at + 1, Len: 1, Base: "a", BaseOffset: at + 1}}}})
	}
	notices, _ := s.Notices.Latest(0, "")
	if _, hasFirst := s.searches.LookUp(keyOf(0)); !hasFirst || len(notices) != records {
		t.Errorf("of %d records it has %d notices, and the first outline: %t", records, len(notices), hasFirst)
	}
}
