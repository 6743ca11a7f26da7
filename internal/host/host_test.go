package host

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/must"
	"granary/internal/piece"
)

func TestFullHostGetsBackTheRoomOfLostShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		store := must.Get(piece.OpenFolder(piece.NewFolder(dir, piece.Owner{Cluster: "ours", Node: "host-0"}), 1<<20))
		h := Host{store}
		must.Get(store.Put(piece.Put{Name: piece.Name{Gen: 1}, Len: 800 << 10}, bytes.NewReader(make([]byte, 800<<10))))
		must.Do(os.Remove(must.Get(filepath.Glob(dir + "/pieces-v1/0*/*"))[0]))
		go func() { must.Do(h.Run(t.Context())) }()
		time.Sleep(10 * time.Second)
		if used := h.StoredBytes(); used != 0 {
			t.Fatalf("%d bytes are used", used)
		}
	})
}
