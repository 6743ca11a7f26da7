package assemble

import (
	"bytes"
	"io"
	"os"
	"testing"

	"granary/internal/client/pull/parts"
	"granary/internal/format/recipe"
	"granary/internal/must"
)

func TestAPeerFinishesARevisionThatHasBeenReplaced(t *testing.T) {
	hub := newBundle(10 << 20)
	want, r := hub.file(recipe.Run{To: hub.table.Chunks()})
	forgetKept := func() {
		LetGo()
		kept.Lock()
		defer kept.Unlock()
		clear(kept.sets)
	}
	forgetKept() // Other tests may have taken all the places.
	defer forgetKept()
	source, live := setFor(t, hub, want, r)
	must.Get(source.Fill(t.Context(), parts.HubOnly{}))
	must.Do(os.Rename(live.DraftPath(), live.Final))
	must.Do(source.Read(0, io.Discard))
	must.Do(os.Remove(live.Final))
	must.Do(os.WriteFile(live.Final, make([]byte, len(want)), 0o600))

	cold, copied := setFor(t, hub, want, r)
	if _, err := cold.Fill(t.Context(), fromPeer{source}); err != nil || !bytes.Equal(must.Get(os.ReadFile(copied.DraftPath())), want) {
		t.Fatalf("the peer did not get the old file: %v", err)
	}
	recentWires.free()
	if !LetGo() || source.Read(1, io.Discard) == nil || LetGo() {
		t.Error("the old file's room is not given up for good")
	}
}
