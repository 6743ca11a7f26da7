package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/must"
)

// A young store's first table is one record of its MANIFEST, and a later write of the version must not hide its loss.
func TestTheLossOfAStoresFirstWritesIsSeenAfterTheVersionRose(t *testing.T) {
	disk := vfs.NewMem()
	early, late := []byte{0x10}, []byte{0x11}
	for version, key := range [][]byte{early, late} {
		must.Do(disk.MkdirAll("/node", 0o777))
		s := must.Get(openStore(disk, "/node", 0))
		must.Do(s.raiseVersion(version + 1))
		b := s.db.NewBatch()
		put(b, key, true)
		must.Do(s.commit(b))
		must.Do(s.sync())
		s.close()
	}
	for offset := range 140 { // which is more than a MANIFEST with one table has
		fs := vfs.NewMem()
		must.Get(vfs.Clone(disk, fs, "/node", "/node"))
		flip(t, fs, "MANIFEST", func(n int) int { return offset % n })
		s := must.Get(openStore(fs, "/node", 0))
		var hasEarly, hasLate bool
		must.Do(get(s.db, early, &hasEarly))
		must.Do(get(s.db, late, &hasLate))
		s.close()
		if hasLate && !hasEarly {
			t.Fatalf("with byte %d flipped, the store opens with its later write alone", offset)
		}
	}
}
