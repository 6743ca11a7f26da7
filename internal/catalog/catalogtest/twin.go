package catalogtest

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
)

// Twin is a second replica that keeps recent rows in memory. It must do just what one does that reads them all from the store.
type Twin struct {
	Batch   *pebble.Batch
	Machine catalog.Machine
}

// NewTwin starts from the state in db. Its memory is so small that rows are dropped from it all the time.
func NewTwin(db *pebble.DB) *Twin {
	return &Twin{db.NewIndexedBatch(), catalog.Machine{Recent: catalog.NewRecentRows(32 << 10)}}
}

// Apply runs an entry on the plain replica's batch and on the twin's, and fails if they differ by a byte.
func (t *Twin) Apply(plain *pebble.Batch, e catalog.Entry) (reply catalog.Reply, _ error) {
	raw, from := catalog.Marshal(e), plain.Len()
	answer := catalog.Machine{}.Apply(plain, 0, raw)
	if !bytes.Equal(answer, t.Machine.Apply(t.Batch, 0, raw)) {
		return reply, errors.New("the replicas answer differently")
	}
	if !bytes.Equal(plain.Repr()[from:], t.Batch.Repr()[from:]) {
		return reply, errors.New("the replicas write differently")
	}
	err := catalog.Unmarshal(answer, &reply)
	return reply, err
}
