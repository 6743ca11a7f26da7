package catalog

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"granary/internal/must"
)

// Commands read, write, scan, prefetch and fail at random, with so little memory that rows are dropped all the time.
func TestCommandsSeeTheirStateWhateverIsKeptInMemory(t *testing.T) {
	const keys = 60
	db := must.Get(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer db.Close()
	random, recent, table := rand.New(rand.NewPCG(1, 2)), NewRecentRows(4<<10), resultRing.Raw()
	stored := map[byte]cbor.RawMessage{}
	for command := range 2000 {
		b := db.NewIndexedBatch()
		tx, want := newTx(b, recent, time.Time{}), maps.Clone(stored)
		touch := func(k byte) {
			if got := table.Encoded(tx.View, Key{k}); !bytes.Equal(got, want[k]) {
				t.Fatalf("command %d reads %x in row %d, want %x", command, got, k, want[k])
			}
			switch k = byte(random.IntN(2)) + k; random.IntN(4) {
			case 0:
				want[k] = Marshal(random.IntN(3))
				table.Put(tx, Key{k}, want[k])
			case 1:
				delete(want, k)
				table.Delete(tx, Key{k})
			}
		}
		for range random.IntN(12) {
			switch random.IntN(12) {
			case 0:
				before, got := maps.Clone(want), map[byte]cbor.RawMessage{}
				for k, row := range table.Scan(tx.View, nil, nil) {
					got[k[0]] = row
					touch(k[0])
				}
				if !maps.EqualFunc(got, before, slices.Equal) {
					t.Fatalf("command %d scans %x, want %x", command, got, before)
				}
			case 1:
				var all [][]byte
				for k := range byte(keys) {
					all = append(all, table.RowKey(Key{k}))
				}
				tx.Prefetch(all)
			default:
				touch(byte(random.IntN(keys)))
			}
		}
		if random.IntN(4) == 0 {
			tx.rollBack()
		} else {
			stored = want
		}
		tx.draft.flush()
		must.Do(b.Commit(pebble.NoSync))
		must.Do(b.Close())
	}
}
