package assemble

import (
	"bytes"
	"runtime"
	"testing"

	"granary/internal/format/recipe"
	"granary/internal/must"
)

func TestPartsThatAreKeptForPeersTakeOneRingOutsideTheHeap(t *testing.T) {
	hub := newBundle(1 << 20)
	data, r := hub.file(recipe.Run{To: hub.table.Chunks()})
	origin, _ := setFor(t, hub, data, r)
	must.Get(origin.FromHub(t.Context(), 0))
	var wire bytes.Buffer
	must.Do(origin.Read(0, &wire))
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before, sets := heap(), make([]*Set, 2*recentParts)
	for i := range sets {
		sets[i], _ = setFor(t, nil, data, r)
		must.Do(sets[i].Put(0, wire.Bytes()))
	}
	if grown := heap() - before; grown > recentParts*wire.Len()/2 {
		t.Errorf("parts of %d bytes have grown the heap by %d", wire.Len(), grown)
	}
	for i, s := range sets[:recentParts] {
		if _, isKept := s.parts[0].appendRecent(nil); isKept {
			t.Fatalf("set %d still has its part in memory", i)
		}
	}
}
