package cache

import (
	"maps"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/must"
)

// A gateway ignores a field whose name it does not know, so a renamed one would fail silently during an upgrade.
func TestRequestsHaveTheFieldNamesOfEarlierReleases(t *testing.T) {
	for request, want := range map[any][]string{
		pagesRequest{}: {"AtOnce", "HeldOnly", "Span"},
		loadRequest{}:  {"Holder", "Span"},
	} {
		var fields map[string]any
		must.Do(cbor.Unmarshal(must.Get(cbor.Marshal(request)), &fields))
		if got := slices.Sorted(maps.Keys(fields)); !slices.Equal(got, want) {
			t.Errorf("a %T has the fields %v", request, got)
		}
	}
}
