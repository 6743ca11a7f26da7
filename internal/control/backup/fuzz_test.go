package backup

import (
	"testing"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

// A host may give anything for an index.
func FuzzOnlyASealedIndexOpens(f *testing.F) {
	current, retired := KeyOf(rpc.Secret{1}), KeyOf(rpc.Secret{2})
	retired.Retired, retired.LastID = time.Unix(1e9, 0), 7
	sealed := func(id uint64, key Key) []byte {
		return index{Backup: storage.Backup{ID: id}}.seal(func() []Key { return []Key{key} })
	}
	for _, seed := range [][]byte{sealed(7, current), sealed(7, retired), sealed(8, retired), sealed(9, KeyOf(rpc.Secret{3}))} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if x, err := openIndex(func() []Key { return []Key{current, retired} }, text); err == nil && x.ID != 7 {
			t.Fatalf("backup %d was accepted", x.ID)
		}
	})
}
