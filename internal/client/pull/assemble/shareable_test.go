package assemble

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"granary/internal/format/recipe"
	"granary/internal/must"
)

func TestOnlyBlocksThatStayAlignedAreShareable(t *testing.T) {
	hub := newBundle(10 << 20)
	data, r := hub.file(recipe.Run{To: hub.table.Chunks()})
	base := filepath.Join(t.TempDir(), "base")
	must.Do(os.WriteFile(base, nil, 0o600))
	// shareable offers a local file that has the same bytes, after shift others.
	shareable := func(path string, shift uint32) int64 {
		s, _ := setFor(t, hub, data, r)
		s.Offer(path, recipe.Recipe{Bundles: []recipe.BundleID{{}, {1}}, Terms: slices.Insert(slices.Clone(r.Terms), 0, recipe.Term{Bundle: 1, Len: shift})})
		return s.Shareable()
	}
	// Two parts may each have a piece of the block in which they meet.
	if n, least := shareable(base, 3*Block), int64(len(data)-len(r.Parts)*Block); n < least || n >= int64(len(data)) {
		t.Errorf("%d of %d bytes are shareable after a move by whole blocks", n, len(data))
	}
	if n := shareable(base, 8); n != 0 {
		t.Errorf("%d bytes are shareable after a move by 8 bytes", n)
	}
	if n := shareable(os.DevNull, 0); n != 0 {
		t.Errorf("%d bytes are shareable with another file system", n)
	}
}
