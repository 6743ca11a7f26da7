package catalog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/must"
)

// A released replica applies the same log, and has no budget.
func TestNoBudgetBeforeVersion2(t *testing.T) {
	db := must.Get(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer db.Close()
	for version, want := range map[Version]Code{V1: "", V2: TooLarge} {
		b := db.NewIndexedBatch()
		tx := newTx(b, nil, time.Time{})
		tx.Meta().Version = version
		_, err := tx.run(Entry{Request: NewRequest(GetMeta{})}, func(tx *Tx) (any, error) {
			for range CommandBudget {
				tx.Charge(ReadPrice)
			}
			return nil, nil
		})
		must.Do(b.Close())
		if CodeOf(err) != want {
			t.Errorf("version %d gave %v", version, err)
		}
	}
}
