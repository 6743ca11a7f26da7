package push

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"granary/internal/client/hubcall"
	"granary/internal/must"
)

func TestAPushOfAnAdapterLeavesTheModelsBase(t *testing.T) {
	for _, keepsModel := range []bool{false, true} {
		state := t.TempDir()
		push := func(name string, size int, keep, hasBase bool, wantNoted ...string) {
			t.Helper()
			p := &Pusher{Hub: &hubcall.Client{Type: "model", Repo: "a/b"}, Folder: t.TempDir(), StateDir: state, KeepBase: keep}
			must.Do(os.WriteFile(filepath.Join(p.Folder, name), make([]byte, size*leastPatched), 0o600))
			files := must.Get(p.list(p.Folder))
			if b := p.findBases(t.Context(), files); (b != nil && b.hasEarlier.Load()) != hasBase {
				t.Errorf("%s has a base: %v, want %v", name, !hasBase, hasBase)
			}
			files[0].sha256 = name
			must.Do(p.remember(t.Context(), files))
			var noted []string
			for _, f := range p.lastPush().files() {
				noted = append(noted, f.path)
			}
			if !slices.Equal(noted, wantNoted) {
				t.Errorf("after %s the bases are %v, want %v", name, noted, wantNoted)
			}
			if kept := must.Get(os.ReadDir(p.baseDir())); len(kept) > 2 {
				t.Errorf("after %s there is more than the note and one copy: %v", name, kept)
			}
		}
		push("model-1.bin", 8, keepsModel, false, "model-1.bin")
		push("adapter-1.bin", 1, false, false, "adapter-1.bin", "model-1.bin")
		push("adapter-2.bin", 1, false, true, "adapter-2.bin", "model-1.bin")
		push("model-2.bin", 8, keepsModel, true, "model-2.bin")
		push("model-2.bin", 1, keepsModel, false, "model-2.bin")
	}
}
