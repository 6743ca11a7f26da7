package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestRecentRowsAreRightOrUnknown(t *testing.T) {
	rng, source := rand.New(rand.NewPCG(1, 2)), make([]byte, 2*recentValue)
	var recent RecentRows
	truth, hits := map[string][]byte{}, 0
	for range 100_000 {
		k := fmt.Sprint(rng.IntN(30_000))
		if got, known := recent.get([]byte(k)); known {
			hits++
			if len(got) != len(truth[k]) || (got == nil) != (truth[k] == nil) {
				t.Fatalf("row %s has %d bytes, want %d", k, len(got), len(truth[k]))
			}
		}
		truth[k] = source[:recentValue*3/4+rng.IntN(recentValue/3)]
		if rng.IntN(8) == 0 {
			truth[k] = nil
		}
		recent.keep(map[string][]byte{k: truth[k]})
	}
	kept := 0
	for _, half := range []map[string][]byte{recent.young, recent.old} {
		for _, value := range half {
			kept += len(value)
		}
	}
	if hits < 10_000 || recent.old == nil || kept > 2*recentBytes {
		t.Errorf("%d rows were known, and %d bytes are kept", hits, kept)
	}
}
