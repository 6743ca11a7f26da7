package backup

import (
	"cmp"
	"crypto/rand"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/clock"
)

// Apply runs a command on a catalog that no node is serving yet.
func Apply[R any](db *pebble.DB, cmd catalog.Command[R]) (out R, _ error) {
	entry := catalog.Entry{Request: catalog.NewRequest(cmd), After: catalog.NewView(db).Meta().LastCommand, Time: clock.Now().UTC()}
	rand.Read(entry.ID[:])
	b := db.NewIndexedBatch()
	defer b.Close()
	var reply catalog.Reply
	if err := cmp.Or(catalog.Unmarshal(catalog.Machine{}.Apply(b, 0, catalog.Marshal(entry)), &reply), b.Commit(pebble.NoSync)); err != nil {
		return out, err
	}
	return catalog.Result[R](reply)
}
