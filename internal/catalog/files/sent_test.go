package files

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/catalog"
	"granary/internal/must"
)

func TestTheMarksOfUploadsThatNeverCommitLastAWeek(t *testing.T) {
	db := must.Get(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer db.Close()
	sent := time.Unix(1_800_000_000, 0)
	for days, stays := range map[int]bool{6: true, 8: false} {
		row := fileRow{Committed: true, Sent: BundleSet{1}, Awaited: awaited{Since: sent}}
		row.expireSent(catalog.NewView(db), sent.AddDate(0, 0, days))
		if row.Sent.Has(0) != stays {
			t.Errorf("after %d days, the marks are %v", days, row.Sent)
		}
	}
}
