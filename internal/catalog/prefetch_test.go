package catalog

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/must"
)

func TestPrefetchReadsWhatGetWould(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	must.Do(err)
	defer db.Close()
	b := db.NewIndexedBatch()
	defer b.Close()
	var keys [][]byte
	for i := range 200 {
		k := []byte{0x10, byte(i)}
		keys = append(keys, k)
		must.Do(db.Set(append(k, 0), []byte("a longer key"), nil))
		if i%2 == 0 {
			must.Do(db.Set(k, []byte{1, byte(i)}, nil))
		}
		if i%3 == 0 {
			must.Do(b.Set(k, []byte{2, byte(i)}, nil))
		}
		if i%5 == 0 {
			must.Do(b.Delete(k, nil))
		}
		if i == 100 {
			must.Do(db.Flush())
		}
	}
	tx := newTx(b, nil, time.Time{})
	tx.Prefetch(keys)
	for _, k := range keys {
		got := tx.draft.rows[string(k)].now
		if want := NewView(b).read(k); !bytes.Equal(got, want) || (got == nil) != (want == nil) {
			t.Errorf("row %x is %x, want %x", k, got, want)
		}
	}
}
